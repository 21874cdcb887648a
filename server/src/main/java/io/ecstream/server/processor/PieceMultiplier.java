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
import io.ecstream.server.wire.PackedRows;
import io.ecstream.server.wire.Piece;
import io.ecstream.server.wire.PieceReply;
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

  PieceReply computeReply(Piece piece, ByteString rowParameters, double[] coefficients) {
    PieceReply.Builder reply = PieceReply.newBuilder().setBatch(piece.getBatch());
    ByteBuffer products;
    if (piece.hasParity()) {
      products =
          PieceProducts.computeParityProducts(
              ByteStrings.viewArray(piece.getParity()), coefficients);
    } else {
      Parameters parameters = decodeParameters(rowParameters);
      PackedRows rows = piece.getRows();
      products = PieceProducts.computeDataProducts(readColumns(rows, parameters), coefficients);
      if (!rows.getLabels().isEmpty()) {
        reply.setGradient(computeGradient(rows, parameters.learner, coefficients));
      }
    }
    return reply.setProducts(UnsafeByteOperations.unsafeWrap(products)).build();
  }

  private static StandardizedColumns readColumns(PackedRows rows, Parameters parameters) {
    int featureCount = parameters.offsets.length;
    return rows.getIsStandardized()
        ? Rows.unpackRows(rows, featureCount).readStandardizedColumns(parameters.learner)
        : new StandardizedColumns(
            ByteStrings.viewArray(rows.getFeatures()),
            rows.getRowCount(),
            featureCount,
            parameters.offsets,
            parameters.scales);
  }

  private static ByteString computeGradient(
      PackedRows rows, Learner learner, double[] coefficients) {
    return UnsafeByteOperations.unsafeWrap(
        Rows.unpackRows(rows, learner.getFeatureCount())
            .computeGradient(learner, coefficients)
            .toBytes());
  }

  private Parameters decodeParameters(ByteString rowParameters) {
    // ByteBuffer.equals is vectorized, and ByteString.equals is not.
    ByteBuffer bytes = rowParameters.asReadOnlyByteBuffer();
    if (latestParameters == null || !latestParameters.bytes.equals(bytes)) {
      latestParameters = new Parameters(rowParameters);
    }
    return latestParameters;
  }
}
