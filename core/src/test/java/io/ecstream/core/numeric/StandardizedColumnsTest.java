package io.ecstream.core.numeric;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.core.ExactOracle;
import io.ecstream.core.coding.ErasureCode;
import io.ecstream.core.coding.PieceProducts;
import io.ecstream.packing.ColumnReader;
import io.ecstream.packing.FloatMatrix;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The last columns of a matrix lack room for a vector load, so they cover the scalar loops. */
class StandardizedColumnsTest {
  private static final int COLUMN_COUNT = 6;
  private static final int SEED_COUNT = 300;
  private static final ErasureCode CODE = ErasureCode.of(4, 2);

  /** Packed rows of every code width, with offsets at, beside and far from their values. */
  private static final class Sample {
    final double[] offsets = new double[COLUMN_COUNT];
    final double[] scales = new double[COLUMN_COUNT];
    final double[] expectedRows;
    final FloatMatrix matrix;

    Sample(int rowCount, SplittableRandom random) {
      double[] rows = new double[rowCount * COLUMN_COUNT];
      expectedRows = new double[rows.length];
      for (int column = 0; column < COLUMN_COUNT; column++) {
        double[] values = drawColumn(rowCount, random);
        offsets[column] = drawOffset(values[random.nextInt(rowCount)], random);
        scales[column] = drawScale(random);
        for (int row = 0; row < rowCount; row++) {
          double expected = (values[row] - offsets[column]) / scales[column];
          rows[row * COLUMN_COUNT + column] = values[row];
          expectedRows[row * COLUMN_COUNT + column] = Double.isNaN(expected) ? 0 : expected;
        }
      }
      matrix =
          new FloatMatrix(LittleEndian.encodeDoubles(rows), rowCount, COLUMN_COUNT).packColumns();
    }

    StandardizedColumns readColumns(FloatMatrix part) {
      return new StandardizedColumns(part, offsets, scales);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 8, 63, 65, 500})
  void readsTheBitsOfTheFormulaWithinTheReturnedBounds(int rowCount) {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      Sample sample = new Sample(rowCount, new SplittableRandom(seed));
      StandardizedColumns columns = sample.readColumns(sample.matrix);
      double[] values = new double[rowCount + ColumnReader.PADDING];
      double[] actualRows = new double[sample.expectedRows.length];
      for (int column = 0; column < COLUMN_COUNT; column++) {
        ValueRange bounds = columns.readBoundedColumn(values);
        ValueRange range = ValueRange.measureValues(values, rowCount);
        assertThat(bounds.maxMagnitude()).isGreaterThanOrEqualTo(range.maxMagnitude());
        assertThat(bounds.lowestBitExponent()).isLessThanOrEqualTo(range.lowestBitExponent());
        for (int row = 0; row < rowCount; row++) {
          actualRows[row * COLUMN_COUNT + column] = values[row];
        }
      }
      assertThat(actualRows).as("seed %d", seed).isEqualTo(sample.expectedRows);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {9, 61, 250})
  void decodesExactMarginsOfPackedPiecesWithTwoErasures(int rowCount) {
    int[] firstRows = CODE.computeFirstRows(rowCount);
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      Sample sample = new Sample(rowCount, random);
      double[] coefficients = new double[COLUMN_COUNT + 1];
      Arrays.setAll(
          coefficients, _ -> Math.scalb(random.nextInt(-3, 4) / 7.0, -random.nextInt(20)));
      List<ByteBuffer> dataPieces = sample.matrix.splitRows(firstRows);
      List<ByteBuffer> parityPieces = CODE.encodeParity(sample.readColumns(sample.matrix));
      @Nullable ByteBuffer[] replies = new ByteBuffer[CODE.getPieceCount()];
      for (int index = 0; index < 2; index++) {
        int piece = (seed + index) % dataPieces.size();
        FloatMatrix part =
            new FloatMatrix(
                dataPieces.get(piece), firstRows[piece + 1] - firstRows[piece], COLUMN_COUNT);
        replies[piece] = PieceProducts.computeDataProducts(sample.readColumns(part), coefficients);
        replies[dataPieces.size() + index] =
            PieceProducts.computeParityProducts(parityPieces.get(index), coefficients);
      }
      assertThat(CODE.decodeMargins(replies, rowCount, coefficients[COLUMN_COUNT]))
          .as("seed %d", seed)
          .isEqualTo(ExactOracle.computeMargins(sample.expectedRows, coefficients));
    }
  }

  private static double[] drawColumn(int rowCount, SplittableRandom random) {
    double divisor = random.nextInt(6) == 0 ? 7 : Math.pow(10, random.nextInt(5));
    long range = 1L << random.nextInt(random.nextBoolean() ? 6 : 53);
    long base = random.nextBoolean() ? -range / 2 : random.nextLong() >> random.nextInt(12, 64);
    double[] specialValues = {Double.NaN, -0.0, Math.PI, 1e-9 / 3};
    int specialCount = random.nextInt(specialValues.length + 1);
    double[] values = new double[rowCount];
    Arrays.setAll(
        values,
        _ ->
            specialCount > 0 && random.nextInt(8) == 0
                ? specialValues[random.nextInt(specialCount)]
                : (double) (base + random.nextLong(range)) / divisor);
    return values;
  }

  private static double drawOffset(double value, SplittableRandom random) {
    double[] offsets = {0, value, Math.nextUp(value), value + random.nextGaussian(), -3e15};
    double offset = offsets[random.nextInt(offsets.length)];
    return Double.isNaN(offset) ? Double.MIN_VALUE : offset;
  }

  private static double drawScale(SplittableRandom random) {
    return switch (random.nextInt(24)) {
      case 0 -> 3e-200;
      case 1 -> -3e300;
      case 2, 3, 4 -> 1;
      default -> Math.scalb(random.nextDouble(-2, 2), random.nextInt(30));
    };
  }
}
