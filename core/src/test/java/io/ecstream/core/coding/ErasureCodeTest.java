package io.ecstream.core.coding;

import static io.ecstream.core.Fixtures.createView;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.ecstream.core.ExactOracle;
import io.ecstream.core.RowDistribution;
import io.ecstream.core.numeric.LittleEndian;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class ErasureCodeTest {
  private static final ErasureCode CODE = ErasureCode.of(8, 2);

  @ParameterizedTest
  @EnumSource(RowDistribution.class)
  void decodesExactMarginsUnderEveryErasurePattern(RowDistribution distribution) {
    long seed = 0;
    for (int featureCount : new int[] {1, 2, 7, 40, 64, 65}) {
      for (int rowCount : new int[] {0, 1, 7, 8, 9, 37}) {
        verifyEveryPattern(CODE, distribution, rowCount, featureCount, seed++);
      }
    }
    verifyEveryPattern(CODE, distribution, 500, 40, seed);
  }

  /** A pattern decodes only if its minor is nonzero, and 16+4 has a pattern for every minor. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16})
  void decodesEveryPatternOfEveryCode(int dataPieceCount) {
    for (int parityCount = 0; parityCount <= ErasureCode.MAX_PARITY_PIECES; parityCount++) {
      ErasureCode code = ErasureCode.of(dataPieceCount, parityCount);
      int seed = dataPieceCount + parityCount;
      for (RowDistribution distribution : RowDistribution.values()) {
        int[] rowCounts = {1, dataPieceCount - 1, dataPieceCount + 1};
        seed++;
        verifyEveryPattern(code, distribution, rowCounts[seed % rowCounts.length], 5, seed);
      }
    }
  }

  @ParameterizedTest
  @EnumSource(RowDistribution.class)
  void decodesWideRows(RowDistribution distribution) {
    verifyEveryPattern(ErasureCode.of(3, 2), distribution, 4, 4096, 1);
  }

  @ParameterizedTest
  @EnumSource(RowDistribution.class)
  void addsEachRowsAddendBeforeRounding(RowDistribution distribution) {
    SplittableRandom random = new SplittableRandom(1);
    int rowCount = 37;
    double[] rows = distribution.drawRows(random, rowCount, 1);
    double[] addends = distribution.drawRows(random, rowCount, 1);
    double[] coefficients = distribution.drawCoefficients(random, 1);
    double[] extendedRows = new double[2 * rowCount];
    Arrays.setAll(extendedRows, index -> (index % 2 == 0 ? rows : addends)[index / 2]);
    double[] expected =
        ExactOracle.computeMargins(
            extendedRows, new double[] {coefficients[0], 1, coefficients[1]});
    @Nullable ByteBuffer[] replies = computeReplies(CODE, rows, coefficients);
    replies[2] = null;
    replies[7] = null;
    assertThat(CODE.decodeMargins(replies, rowCount, coefficients[1], addends)).isEqualTo(expected);
  }

  @Test
  void keepsEveryBitWhenAllTermsOfAParityRowHaveOneSign() {
    for (int dataCount = 2; dataCount <= ErasureCode.MAX_DATA_PIECES; dataCount++) {
      for (int parityIndex = 0; parityIndex < ErasureCode.MAX_PARITY_PIECES; parityIndex++) {
        double[] rows = new double[dataCount];
        for (int row = 0; row < dataCount; row++) {
          rows[row] =
              Math.copySign(Math.nextDown(2.0), ParityMatrix.getCoefficient(parityIndex, row));
        }
        ErasureCode code = ErasureCode.of(dataCount, parityIndex + 1);
        @Nullable ByteBuffer[] replies = computeReplies(code, rows, new double[] {1, 0});
        Arrays.fill(replies, dataCount, dataCount + parityIndex, null);
        replies[0] = null;
        assertThat(code.decodeMargins(replies, dataCount, 0)).containsExactly(rows);
      }
    }
  }

  @Test
  void givesEachDataPieceARowOfEveryStripeWhileRowsAreLeft() {
    assertThat(IntStream.rangeClosed(0, 8).map(piece -> CODE.getFirstRow(piece, 500)))
        .containsExactly(0, 63, 126, 189, 252, 315, 378, 441, 500);
  }

  @ParameterizedTest
  @CsvSource({"NORMAL, 45", "FEW_VALUES, 18", "RANDOM_BITS, 460"})
  void boundsParityBytesPerRow(RowDistribution distribution, int maxBytesPerRow) {
    ByteBuffer rows = createView(distribution.drawRows(new SplittableRandom(1), 500, 40));
    assertThat(CODE.encodeParity(LittleEndian.readColumns(rows, 40)))
        .hasSize(2)
        .allSatisfy(piece -> assertThat(piece.remaining()).isLessThan(500 * maxBytesPerRow));
  }

  @Test
  void keepsOneOutlierFromWideningItsColumn() {
    double[] rows = RowDistribution.NORMAL.drawRows(new SplittableRandom(1), 500, 40);
    int pieceBytes =
        CODE.encodeParity(LittleEndian.readColumns(createView(rows), 40)).getFirst().remaining();
    rows[0] = 1e200;
    rows[1] = 1e-200;
    assertThat(
            CODE.encodeParity(LittleEndian.readColumns(createView(rows), 40))
                .getFirst()
                .remaining())
        .isLessThan(pieceBytes + 50);
  }

  @Test
  void repliesWithFixedPointIntegers() {
    SplittableRandom random = new SplittableRandom(1);
    double[] rows = RowDistribution.NORMAL.drawRows(random, 500, 40);
    double[] coefficients = RowDistribution.NORMAL.drawCoefficients(random, 40);
    assertThat(computeReplies(CODE, rows, coefficients))
        .allMatch(reply -> reply != null && reply.remaining() < 63 * 18);
  }

  @Test
  void refusesInvalidArguments() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> ErasureCode.of(17, 2))
        .withMessageContaining("17+2");
    assertThatIllegalArgumentException().isThrownBy(() -> ErasureCode.of(8, 5));
    assertThatIllegalArgumentException().isThrownBy(() -> ErasureCode.of(0, 1));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> CODE.encodeParity(LittleEndian.readColumns(createView(1, 2, 3), 2)));
    assertThatIllegalArgumentException()
        .isThrownBy(
            () ->
                CODE.encodeParity(
                    LittleEndian.readColumns(createView(1, Double.POSITIVE_INFINITY), 2)))
        .withMessageContaining("Infinity");
    ByteBuffer parity = CODE.encodeParity(LittleEndian.readColumns(createView(1, 2), 2)).getFirst();
    assertThatIllegalArgumentException()
        .isThrownBy(() -> PieceProducts.computeParityProducts(parity, new double[4]));
    @Nullable ByteBuffer[] replies = computeReplies(CODE, new double[8], new double[2]);
    assertThatIllegalArgumentException().isThrownBy(() -> CODE.decodeMargins(replies, 16, 0));
    Arrays.fill(replies, 0, 3, null);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> CODE.decodeMargins(replies, 8, 0))
        .withMessageContaining("7 replies");
  }

  private static void verifyEveryPattern(
      ErasureCode code, RowDistribution distribution, int rowCount, int featureCount, long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    double[] rows = distribution.drawRows(random, rowCount, featureCount);
    double[] coefficients = distribution.drawCoefficients(random, featureCount);
    double[] expected = ExactOracle.computeMargins(rows, coefficients);
    @Nullable ByteBuffer[] replies = computeReplies(code, rows, coefficients);
    for (int lostMask = 0; lostMask < 1 << replies.length; lostMask++) {
      if (Integer.bitCount(lostMask) > code.getParityPieceCount()) {
        continue;
      }
      @Nullable ByteBuffer[] received = replies.clone();
      for (int piece = 0; piece < received.length; piece++) {
        received[piece] = (lostMask >> piece & 1) == 0 ? replies[piece] : null;
      }
      double[] margins = code.decodeMargins(received, rowCount, coefficients[featureCount]);
      if (!Arrays.equals(margins, expected)) {
        assertThat(margins)
            .as(
                "%s, %s, %d x %d, seed %d, lost mask %x",
                code, distribution, rowCount, featureCount, seed, lostMask)
            .isEqualTo(expected);
      }
    }
  }

  private static @Nullable ByteBuffer[] computeReplies(
      ErasureCode code, double[] rows, double[] coefficients) {
    int featureCount = coefficients.length - 1;
    int rowCount = rows.length / featureCount;
    ByteBuffer[] replies = new ByteBuffer[code.getPieceCount()];
    int piece = 0;
    for (; piece < code.getDataPieceCount(); piece++) {
      int start = code.getFirstRow(piece, rowCount) * featureCount;
      int end = code.getFirstRow(piece + 1, rowCount) * featureCount;
      ByteBuffer pieceRows = createView(Arrays.copyOfRange(rows, start, end));
      replies[piece] =
          createView(
              PieceProducts.computeDataProducts(
                  LittleEndian.readColumns(pieceRows, featureCount), coefficients));
    }
    for (ByteBuffer parity :
        code.encodeParity(LittleEndian.readColumns(createView(rows), featureCount))) {
      replies[piece++] =
          createView(PieceProducts.computeParityProducts(createView(parity), coefficients));
    }
    return replies;
  }
}
