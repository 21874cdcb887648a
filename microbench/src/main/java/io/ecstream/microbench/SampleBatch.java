package io.ecstream.microbench;

import com.google.protobuf.ByteString;
import io.ecstream.core.coding.ErasureCode;
import io.ecstream.core.coding.PieceProducts;
import io.ecstream.core.model.Feature;
import io.ecstream.core.model.Learner;
import io.ecstream.core.numeric.StandardizedColumns;
import io.ecstream.packing.FloatMatrix;
import io.ecstream.protocol.EventPacker;
import io.ecstream.protocol.v1.EventColumns;
import io.ecstream.verify.workload.SyntheticData;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A labelled micro-batch with every intermediate value of its scoring under 8+2. */
final class SampleBatch {
  static final ErasureCode CODE = ErasureCode.of(8, 2);
  static final int ROW_COUNT = 500;
  static final int[] FIRST_ROWS = CODE.computeFirstRows(ROW_COUNT);

  /** In a node, other fields of a message follow each buffer in its array. */
  private static final int TRAILING_BYTES = 128;

  final double[] coefficients;
  final EventColumns events;
  final @Nullable ByteBuffer[] replies = new ByteBuffer[CODE.getPieceCount()];
  final @Nullable ByteBuffer[] repliesWithTwoLost;

  private final double[] offsets;
  private final double[] scales;
  private final ByteBuffer packedRows;
  private final List<ByteBuffer> pieces;

  SampleBatch(SyntheticData data, Learner learner, SplittableRandom random) {
    List<Feature> features = learner.getJob().features();
    offsets = features.stream().mapToDouble(Feature::offset).toArray();
    scales = features.stream().mapToDouble(Feature::scale).toArray();
    coefficients =
        DoubleStream.generate(() -> random.nextGaussian(0, 0.2))
            .limit(features.size() + 1L)
            .toArray();
    events =
        data.createRows(learner.getJob(), random.nextLong(), ROW_COUNT).toBuilder()
            .setEventIds(ByteString.copyFrom(new byte[ROW_COUNT * Long.BYTES]))
            .build();
    packedRows = copyToMessage(EventPacker.packEvents(events).getFeatures().asReadOnlyByteBuffer());
    pieces =
        Stream.concat(
                viewMatrix().splitRows(FIRST_ROWS).stream(),
                CODE.encodeParity(learner.standardizeColumns(viewMatrix())).stream())
            .map(SampleBatch::copyToMessage)
            .toList();
    Arrays.setAll(replies, piece -> copyToMessage(computeReply(piece)));
    repliesWithTwoLost = replies.clone();
    int firstLost = random.nextInt(CODE.getDataPieceCount() - 1);
    Arrays.fill(repliesWithTwoLost, firstLost, firstLost + 2, null);
  }

  FloatMatrix viewMatrix() {
    return new FloatMatrix(packedRows, ROW_COUNT, offsets.length);
  }

  ByteBuffer computeReply(int piece) {
    if (piece >= CODE.getDataPieceCount()) {
      return PieceProducts.computeParityProducts(pieces.get(piece), coefficients);
    }
    int rowCount = FIRST_ROWS[piece + 1] - FIRST_ROWS[piece];
    return PieceProducts.computeDataProducts(
        new StandardizedColumns(pieces.get(piece), rowCount, offsets.length, offsets, scales),
        coefficients);
  }

  private static ByteBuffer copyToMessage(ByteBuffer bytes) {
    return ByteBuffer.allocate(bytes.remaining() + TRAILING_BYTES).put(bytes).flip();
  }
}
