package io.ecstream.server.source;

import com.google.protobuf.UnsafeByteOperations;
import io.ecstream.server.metadata.replica.MetadataReplica;
import io.ecstream.server.runtime.Environment;
import io.ecstream.server.wire.Command;
import io.ecstream.server.wire.CommitRecord;
import io.ecstream.server.wire.RecordReference;

/**
 * Stores and commits probes while this source has no run and {@link SourceWeights#needsProbe}. A
 * probe is a record of zeros, as large as the other sources' runs, that enters no micro-batch and
 * so delays no event.
 */
final class LatencyProber {
  private final Environment environment;
  private final MetadataReplica replica;
  private final RecordReplicator replicator;
  private final LatencyMeter meter;
  private final SourceWeights weights;
  private int pendingCount;
  private long endNanos;

  LatencyProber(
      Environment environment,
      MetadataReplica replica,
      RecordReplicator replicator,
      LatencyMeter meter,
      SourceWeights weights) {
    this.environment = environment;
    this.replica = replica;
    this.replicator = replicator;
    this.meter = meter;
    this.weights = weights;
    endNanos = environment.getNanoTime();
  }

  void recordRunStart() {
    pendingCount++;
  }

  void recordRunEnd() {
    pendingCount--;
    endNanos = environment.getNanoTime();
  }

  boolean isProbeDue(long nowNanos) {
    return pendingCount == 0 && weights.needsProbe(nowNanos - endNanos);
  }

  void sendProbe() {
    recordRunStart();
    int payloadBytes =
        Math.clamp(weights.getTypicalPayloadBytes(), 1, (int) RunSizer.MIN_FULL_RUN_BYTES);
    replicator.replicateRecord(
        UnsafeByteOperations.unsafeWrap(new byte[payloadBytes]), this::commitProbe);
  }

  /** A commit without ranges lets the holders reclaim the record. */
  private void commitProbe(RecordReference.Builder record) {
    long startNanos = environment.getNanoTime();
    replica.submitCommand(
        Command.newBuilder()
            .setCommitRecord(
                CommitRecord.newBuilder().setRecord(record).setReport(weights.createReport())),
        _ -> {
          recordRunEnd();
          meter.recordCommit(endNanos - startNanos, endNanos);
        });
  }
}
