package io.ecstream.microbench;

import io.ecstream.core.coding.ErasureCode;
import io.ecstream.core.coding.PieceProducts;
import io.ecstream.core.model.Feature;
import io.ecstream.core.model.Job;
import io.ecstream.core.numeric.LittleEndian;
import io.ecstream.core.numeric.StandardizedColumns;
import io.ecstream.packing.FloatMatrix;
import io.ecstream.packing.FloatMatrixCodec;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A micro-batch of Gaussian rows with every intermediate value of its scoring under 8+2. */
final class SampleBatch {
  static final ErasureCode CODE = ErasureCode.of(8, 2);
  static final int ROW_COUNT = 500;

  final double[] coefficients;
  final ByteBuffer rows;
  final ByteBuffer packedRows;
  final ByteBuffer labels;
  final ByteBuffer sparseLabels;
  final ByteBuffer[] pieces = new ByteBuffer[CODE.getPieceCount()];
  final @Nullable ByteBuffer[] replies = new ByteBuffer[CODE.getPieceCount()];
  final @Nullable ByteBuffer[] repliesWithTwoLost;

  /** Each value is multiplied by 1e12 with the probability {@code outlierShare}. */
  SampleBatch(int featureCount, double outlierShare, RandomGenerator random) {
    coefficients =
        DoubleStream.generate(() -> random.nextGaussian(0, 0.2)).limit(featureCount + 1).toArray();
    rows =
        createView(
            random
                .doubles((long) ROW_COUNT * featureCount)
                .map(draw -> random.nextGaussian() * (draw < outlierShare ? 1e12 : 1)));
    labels = createView(random.ints(ROW_COUNT, 0, 2).asDoubleStream());
    sparseLabels = createView(random.doubles(ROW_COUNT).map(draw -> draw < 0.02 ? 1 : Double.NaN));
    packedRows = FloatMatrixCodec.packMatrix(rows, ROW_COUNT, featureCount).asReadOnlyBuffer();
    int[] firstRows = CODE.computeFirstRows(ROW_COUNT);
    int piece = 0;
    for (ByteBuffer dataPiece :
        new FloatMatrix(packedRows, ROW_COUNT, featureCount).splitRows(firstRows)) {
      pieces[piece] = dataPiece.asReadOnlyBuffer();
      FloatMatrix matrix =
          new FloatMatrix(dataPiece, firstRows[piece + 1] - firstRows[piece], featureCount);
      replies[piece] =
          PieceProducts.computeDataProducts(StandardizedColumns.viewMatrix(matrix), coefficients);
      piece++;
    }
    List<ByteBuffer> parityPieces = CODE.encodeParity(LittleEndian.readColumns(rows, featureCount));
    for (ByteBuffer parityPiece : parityPieces) {
      pieces[piece] = parityPiece.asReadOnlyBuffer();
      replies[piece] = PieceProducts.computeParityProducts(pieces[piece], coefficients);
      piece++;
    }
    repliesWithTwoLost = replies.clone();
    int firstLost = random.nextInt(CODE.getDataPieceCount() - 1);
    Arrays.fill(repliesWithTwoLost, firstLost, firstLost + 2, null);
  }

  /** The scale -1 keeps rows bounded when they are standardized repeatedly. */
  static Job createJob(int featureCount) {
    return Job.withDefaults(
        IntStream.range(0, featureCount)
            .mapToObj(index -> new Feature("x" + index, 0.1, -1))
            .toList());
  }

  private static ByteBuffer createView(DoubleStream values) {
    return LittleEndian.encodeDoubles(values.toArray()).asReadOnlyBuffer();
  }
}
