package io.ecstream.server.results;

import static io.ecstream.server.runtime.Timeouts.PROGRESS_REPORT_INTERVAL_NANOS;
import static io.ecstream.server.runtime.Timeouts.RESULT_COPY_FETCH_TIMEOUT_NANOS;
import static io.ecstream.server.runtime.Timeouts.RESULT_COPY_IDLE_DELAY_NANOS;
import static io.ecstream.server.runtime.Timeouts.RESULT_COPY_RESCAN_INTERVAL_NANOS;

import io.ecstream.config.ClusterConfig;
import io.ecstream.server.holder.NodeServices;
import io.ecstream.server.metadata.MetadataState;
import io.ecstream.server.metadata.members.SinkPairTable;
import io.ecstream.server.metadata.replica.MetadataReplica;
import io.ecstream.server.runtime.Environment;
import io.ecstream.server.runtime.Interval;
import io.ecstream.server.storage.NodeStorage;
import io.ecstream.server.storage.RecordLog.StoredRecord;
import io.ecstream.server.wire.Command;
import io.ecstream.server.wire.CopyReport;
import io.ecstream.server.wire.FetchResults;
import io.ecstream.server.wire.FetchedResults;
import io.ecstream.server.wire.NodeMessage;
import io.ecstream.server.wire.ReportSinkProgress;
import io.ecstream.server.wire.SinkPairState;
import io.ecstream.server.wire.SurveyAnswer;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A source's copy of the retained results of one sink pair. While {@link ResultCopyPolicy} selects
 * a sink, this fetches the results that the sink has synced and reports its own synced offset, so
 * that the checkpoint advances with one sink. It serves the copies to the sinks until they are
 * consumed.
 */
final class PairCopier {
  private static final Logger LOGGER = LoggerFactory.getLogger(PairCopier.class);
  private static final long MAX_UNSYNCED_BYTES = 16 << 20;
  private static final long NO_REQUEST = -1;

  private final Environment environment;
  private final MetadataReplica replica;
  private final int sinkPair;
  private final NodeStorage storage;
  private final ResultStore store;
  private final ResultFetchHandler fetchHandler;
  private final ResultCopyPolicy policy;
  private final FetchTimeout fetchTimeout = new FetchTimeout(RESULT_COPY_FETCH_TIMEOUT_NANOS);
  private final Interval rescanInterval = Interval.ofNanos(RESULT_COPY_RESCAN_INTERVAL_NANOS);
  private final Interval reportInterval = Interval.ofNanos(PROGRESS_REPORT_INTERVAL_NANOS);

  /** The sink whose results are being copied; null while no copy is required. */
  private @Nullable String sinkId;

  /** The offset at which the search for gaps below the checkpoint resumes. */
  private long scanOffset;

  private long requestedOffset = NO_REQUEST;
  private long nextFetchNanos;
  private boolean isReporting;
  private long missingCount;

  PairCopier(
      Environment environment,
      NodeServices services,
      NodeStorage storage,
      int sinkPair,
      List<StoredRecord> recoveredRecords) {
    this.sinkPair = sinkPair;
    this.environment = environment;
    this.storage = storage;
    replica = services.getReplica();
    store =
        new ResultStore(
            storage.resultLog(),
            () -> sinkPair,
            recoveredRecords,
            Math.min(MAX_UNSYNCED_BYTES, environment.getMaxQueueBytes()),
            environment.getMemory(),
            /* writeDelayNanos= */ 0);
    fetchHandler = new ResultFetchHandler(environment.getNetwork(), replica, store);
    policy =
        new ResultCopyPolicy(
            environment.getNodeId(),
            services.getLiveness(),
            services.getCopyReports(),
            environment.getNanoTime());
  }

  /** Returns the offsets from the first gap to the checkpoint, while results are being copied. */
  long getMissingCount() {
    return missingCount;
  }

  void describeCopies(CopyReport.Builder report) {
    report.putSyncedOffsets(sinkPair, store.getSyncedOffset());
  }

  void describeResults(SurveyAnswer.Builder answer) {
    followSkips();
    store.describeResults(
        answer, sinkPair, replica.getState().getOrder().getCheckpoint().getNextOffset());
  }

  void handleRequest(String senderId, FetchResults request) {
    followSkips();
    fetchHandler.handleRequest(senderId, request);
  }

  /** Releases the copies of a pair that the log has removed. */
  void releaseResults(long nowNanos) {
    do {
      store.poll(Long.MAX_VALUE, nowNanos);
    } while (store.hasReleasableEntries());
  }

  void poll(SinkPairState pair, ClusterConfig config, long nowNanos) {
    MetadataState state = replica.getState();
    followSkips();
    store.setOffsetRange(pair.getFirstOffset(), state.getOrder().getNextOffset());
    store.poll(state.getSubscriptions().getRetainedOffset(), nowNanos);
    long checkpointOffset =
        SinkPairTable.limitOffset(pair, state.getOrder().getCheckpoint().getNextOffset());
    if (reportInterval.tryRestart(nowNanos)) {
      boolean isWritable = storage.payloadLog().isWritable() && storage.resultLog().isWritable();
      setSink(
          isWritable
              ? policy.selectSink(state, pair, config, store.getSyncedOffset(), nowNanos)
              : null,
          nowNanos);
      reportProgress(state, checkpointOffset);
    }
    if (sinkId != null
        && nowNanos - nextFetchNanos >= 0
        && store.hasCapacity()
        && !environment.getMemory().isFull()) {
      long endOffset = SinkPairTable.limitOffset(pair, state.getSyncedOffset(sinkId, sinkPair));
      fetchNextGap(sinkId, checkpointOffset, endOffset, nowNanos);
    }
  }

  private void followSkips() {
    store.followSkips(replica.getState().getSkips().getHistory());
  }

  private void setSink(@Nullable String newSinkId, long nowNanos) {
    if (Objects.equals(sinkId, newSinkId)) {
      return;
    }
    if (newSinkId == null) {
      LOGGER.info("Stopped copying the results of {}", sinkId);
    } else {
      LOGGER.info("Copying the retained results of {}, which lack a second copy", newSinkId);
    }
    sinkId = newSinkId;
    scanOffset = store.getCompleteOffset();
    nextFetchNanos = nowNanos;
  }

  /** Gaps from the checkpoint on have priority, because they prevent the release of payload. */
  private void fetchNextGap(
      String supplierId, long checkpointOffset, long endOffset, long nowNanos) {
    long offset = store.findGap(checkpointOffset);
    if (offset >= endOffset) {
      scanOffset = store.findGap(scanOffset);
      if (scanOffset >= endOffset && rescanInterval.tryRestart(nowNanos)) {
        // A copy may have become unreadable, or the sink may have filled a gap that was skipped.
        scanOffset = store.getCompleteOffset();
      }
      offset = scanOffset;
    }
    FetchResults.Builder request =
        FetchResults.newBuilder()
            .setSinkPair(sinkPair)
            .setFirstOffset(offset)
            .setEndOffset(Math.min(endOffset, store.findGapEnd(offset)));
    boolean isSent =
        offset < endOffset
            && environment
                .getNetwork()
                .send(supplierId, NodeMessage.newBuilder().setFetchResults(request).build());
    requestedOffset = isSent ? offset : NO_REQUEST;
    nextFetchNanos =
        nowNanos
            + (isSent
                ? fetchTimeout.recordRequest(offset, nowNanos)
                : RESULT_COPY_IDLE_DELAY_NANOS);
  }

  void handleFetchedResults(FetchedResults fetched) {
    followSkips();
    long nowNanos = environment.getNanoTime();
    fetched.getBatchesList().forEach(batch -> store.addResults(batch, nowNanos));
    fetchTimeout.recordAnswer(fetched, nowNanos);
    if (fetched.getFirstOffset() != requestedOffset) {
      return;
    }
    if (fetched.getBatchesCount() > 0) {
      nextFetchNanos = nowNanos;
    } else if (requestedOffset == scanOffset && fetched.getLostEndOffset() > scanOffset) {
      scanOffset = fetched.getLostEndOffset();
      nextFetchNanos = nowNanos;
    }
  }

  /**
   * Reports 0 while no results are being copied, so that the next source does not count this one.
   */
  private void reportProgress(MetadataState state, long checkpointOffset) {
    missingCount = sinkId == null ? 0 : Math.max(0, checkpointOffset - store.getSyncedOffset());
    long syncedOffset = sinkId == null ? 0 : store.findUnsyncedOffset(checkpointOffset);
    if (!isReporting && syncedOffset != state.getSyncedOffset(environment.getNodeId(), sinkPair)) {
      isReporting = true;
      replica.submitCommand(
          Command.newBuilder()
              .setReportSinkProgress(
                  ReportSinkProgress.newBuilder()
                      .setSinkPair(sinkPair)
                      .setSyncedOffset(syncedOffset)),
          outcome -> isReporting = false);
    }
  }
}
