package io.ecstream.server.processor;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.ecstream.core.coding.PieceProducts;
import io.ecstream.core.model.Feature;
import io.ecstream.core.model.Learner;
import io.ecstream.core.model.RowParameters;
import io.ecstream.core.numeric.StandardizedColumns;
import io.ecstream.protocol.ByteStrings;
import io.ecstream.server.payload.Rows;
import io.ecstream.server.wire.PieceReplies;
import io.ecstream.server.wire.PieceReply;
import io.ecstream.server.wire.Pieces;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Computes the reply to a piece. Keeps what it derives from the latest {@link RowParameters}. */
final class PieceMultiplier {
  private static final class Parameters {
    final ByteBuffer bytes;
    final Learner learner;
    final double[] offsets;
    final double[] scales;

    Parameters(ByteString encoded) {
      // A view would retain the whole message.
      bytes = ByteBuffer.wrap(encoded.toByteArray());
      learner = RowParameters.createLearner(bytes);
      List<Feature> features = learner.getJob().features();
      offsets = features.stream().mapToDouble(Feature::offset).toArray();
      scales = features.stream().mapToDouble(Feature::scale).toArray();
    }
  }

  private @Nullable Parameters latestParameters;

  /** Appends the reply to piece {@code index}, which is of micro-batch {@code batch}. */
  void addReply(
      Pieces pieces, int index, long batch, double[] coefficients, PieceReplies.Builder replies) {
    ByteBuffer products =
        pieces.getRowCountsCount() == 0
            ? PieceProducts.computeParityProducts(
                ByteStrings.viewArray(pieces.getContents(index)), coefficients)
            : PieceProducts.computeDataProducts(readColumns(pieces, index), coefficients);
    PieceReply.Builder reply = PieceReply.newBuilder().setBatch(batch);
    if (pieces.getLabelsCount() > 0) {
      reply.setGradient(computeGradient(pieces, index, coefficients));
    }
    replies.addReplies(reply.setProducts(UnsafeByteOperations.unsafeWrap(products)).build());
  }

  private StandardizedColumns readColumns(Pieces pieces, int index) {
    Parameters parameters = getParameters(pieces);
    int featureCount = parameters.offsets.length;
    return pieces.getIsStandardized(index)
        ? Rows.unpackPiece(pieces, index, featureCount).readStandardizedColumns(parameters.learner)
        : new StandardizedColumns(
            ByteStrings.viewArray(pieces.getContents(index)),
            pieces.getRowCounts(index),
            featureCount,
            parameters.offsets,
            parameters.scales);
  }

  private ByteString computeGradient(Pieces pieces, int index, double[] coefficients) {
    if (pieces.getLabels(index).isEmpty()) {
      return ByteString.EMPTY;
    }
    Learner learner = getParameters(pieces).learner;
    return UnsafeByteOperations.unsafeWrap(
        Rows.unpackPiece(pieces, index, learner.getFeatureCount())
            .computeGradient(learner, coefficients)
            .toBytes());
  }

  private Parameters getParameters(Pieces pieces) {
    ByteString rowParameters = pieces.getRowParameters();
    // ByteBuffer.equals is vectorized, and ByteString.equals is not.
    ByteBuffer bytes = rowParameters.asReadOnlyByteBuffer();
    if (latestParameters == null || !latestParameters.bytes.equals(bytes)) {
      latestParameters = new Parameters(rowParameters);
    }
    return latestParameters;
  }
}
