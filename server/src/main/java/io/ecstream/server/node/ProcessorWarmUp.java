package io.ecstream.server.node;

import com.google.protobuf.ByteString;
import io.ecstream.config.ClusterConfig;
import io.ecstream.core.model.Feature;
import io.ecstream.core.model.Job;
import io.ecstream.core.model.Learner;
import io.ecstream.core.numeric.LittleEndian;
import io.ecstream.core.numeric.VectorWarmUp;
import io.ecstream.packing.FloatMatrix;
import io.ecstream.server.payload.Rows;
import io.ecstream.server.processor.ProcessorRole;
import io.ecstream.server.runtime.MemoryAccount;
import io.ecstream.server.runtime.Network;
import io.ecstream.server.runtime.NodeExecutors;
import io.ecstream.server.runtime.ProcessEnvironment;
import io.ecstream.server.runtime.Role;
import io.ecstream.server.transport.InMemoryConnection;
import io.ecstream.server.wire.NodeMessage;
import io.ecstream.server.wire.PackedRows;
import io.ecstream.server.wire.Pieces;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;

/**
 * Loads and compiles a processor's message path, with a temporary role and no socket. Otherwise the
 * first piece waits for class loading (journal/transport.md).
 */
final class ProcessorWarmUp implements Network {
  /** Above the 200 invocations after which the JIT compiles a method. */
  private static final int ROUND_COUNT = 300;

  private static final int MAX_ROW_COUNT = 32;
  private static final int MAX_VALUE_COUNT = 2048;
  private static final String NODE_ID = "warm-up";

  private final InMemoryConnection connection;
  private final Role role;

  private ProcessorWarmUp(NodeExecutors executors) {
    role =
        new ProcessorRole(
            new ProcessEnvironment(
                NODE_ID,
                executors,
                this,
                new SimpleMeterRegistry(),
                MemoryAccount.createForProcess()));
    connection = new InMemoryConnection(message -> role.handleMessage(NODE_ID, message));
  }

  static void warmUpMessagePath(ClusterConfig config, NodeExecutors executors) {
    VectorWarmUp.awaitCompilation();
    ProcessorWarmUp warmUp = new ProcessorWarmUp(executors);
    int featureCount = config.job().getFeatureCount();
    PackedRows rows = createRows(config.job());
    ByteString rowParameters = ByteString.copyFrom(new Learner(config.job()).getRowParameters());
    for (int round = 0; round < ROUND_COUNT; round++) {
      warmUp.send(NODE_ID, createPieces(round, rows, rowParameters, featureCount));

      warmUp.connection.deliverMessages();
      warmUp.role.poll();
    }
  }

  @Override
  public boolean send(String nodeId, NodeMessage message) {
    return connection.offerMessage(message);
  }

  @Override
  public boolean isConnected(String nodeId) {
    return true;
  }

  /** Returns rows with decimal, full-precision and missing values, to reach each decoder. */
  private static PackedRows createRows(Job job) {
    int featureCount = job.getFeatureCount();
    int rowCount = Math.clamp(MAX_VALUE_COUNT / featureCount, 1, MAX_ROW_COUNT);
    double[] values = new double[rowCount * featureCount];
    for (int index = 0; index < values.length; index++) {
      Feature feature = job.features().get(index % featureCount);
      double value = index / (index % featureCount % 2 == 0 ? 1000.0 : 997.0);
      boolean isValid = Double.isFinite((value - feature.offset()) / feature.scale());
      values[index] = isValid && index % 7 != 0 ? value : Double.NaN;
    }
    FloatMatrix features =
        new FloatMatrix(LittleEndian.encodeDoubles(values), rowCount, featureCount);
    return new Rows(features, false, encodeZeros(rowCount), ByteString.EMPTY).packRows();
  }

  private static NodeMessage createPieces(
      int batch, PackedRows rows, ByteString rowParameters, int featureCount) {
    return NodeMessage.newBuilder()
        .setPieces(
            Pieces.newBuilder()
                .addSinkIds(NODE_ID)
                .addBatches(batch)
                .addCoefficients(encodeZeros(featureCount + 1))
                .setRowParameters(rowParameters)
                .setDispatchId(batch)
                .addContents(rows.getFeatures())
                .addRowCounts(rows.getRowCount())
                .addIsStandardized(false)
                .addLabels(rows.getLabels())
                .addSampleWeights(rows.getSampleWeights()))
        .build();
  }

  private static ByteString encodeZeros(int valueCount) {
    return ByteString.copyFrom(new byte[valueCount * Double.BYTES]);
  }
}
