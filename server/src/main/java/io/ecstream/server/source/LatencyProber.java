package io.ecstream.server.source;

import com.google.protobuf.UnsafeByteOperations;
import io.ecstream.server.metadata.MetadataReplica;
import io.ecstream.server.runtime.Environment;
import io.ecstream.server.wire.Command;
import io.ecstream.server.wire.CommitRecord;

/**
 * Times this source's runs. While it has none and {@link SourceWeights#needsProbe}, it stores and
 * commits probes: records of zeros, as large as the other sources' runs, that enter no micro-batch
 * and so delay no event.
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

  /** Returns the action to run when the outcome of the run that starts now is known. */
  Runnable startTiming() {
    long startNanos = environment.getNanoTime();
    pendingCount++;
    return () -> {
      pendingCount--;
      endNanos = environment.getNanoTime();
      meter.recordRun(endNanos - startNanos, endNanos);
    };
  }

  boolean isProbeDue(long nowNanos) {
    return pendingCount == 0 && weights.needsProbe(nowNanos - endNanos);
  }

  /** A commit without ranges lets the holders reclaim the record. */
  void sendProbe() {
    Runnable completion = startTiming();
    int payloadBytes =
        Math.clamp(weights.getTypicalPayloadBytes(), 1, (int) RunSizer.MIN_FULL_RUN_BYTES);
    replicator.replicateRecord(
        UnsafeByteOperations.unsafeWrap(new byte[payloadBytes]),
        record ->
            replica.submitCommand(
                Command.newBuilder()
                    .setCommitRecord(
                        CommitRecord.newBuilder()
                            .setRecord(record)
                            .setReport(weights.createReport())),
                _ -> completion.run()));
  }
}
