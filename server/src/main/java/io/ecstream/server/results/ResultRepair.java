package io.ecstream.server.results;

import static io.ecstream.server.runtime.Timeouts.LOST_RESULT_RETRY_INTERVAL_NANOS;
import static io.ecstream.server.runtime.Timeouts.RESULT_FETCH_TIMEOUT_NANOS;
import static io.ecstream.server.runtime.Timeouts.RESULT_REORDER_TIMEOUT_NANOS;

import io.ecstream.server.runtime.Environment;
import io.ecstream.server.runtime.Interval;
import io.ecstream.server.wire.FetchResults;
import io.ecstream.server.wire.FetchedResults;
import io.ecstream.server.wire.NodeMessage;
import io.micrometer.core.instrument.Gauge;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fills the gaps of the result store from the other sink or a source. The first request for a gap
 * goes to the node that last supplied results, and each retry to all of them.
 */
final class ResultRepair {
  private static final Logger LOGGER = LoggerFactory.getLogger(ResultRepair.class);

  private static final long WARNING_DELAY_NANOS = 10_000_000_000L;

  private final Environment environment;
  private final ResultStore store;
  private final LostResults lostResults;

  private final Interval lossRetryInterval = Interval.ofNanos(LOST_RESULT_RETRY_INTERVAL_NANOS);
  private final Interval capacityInterval = Interval.ofMillis(20);
  private final Interval warningInterval = Interval.ofMillis(30_000);
  private final Map<String, FetchTimeout> timeoutsByNode = new HashMap<>();
  private List<String> sourceIds;

  /** The source that last supplied results; null if the other sink did. */
  private @Nullable String supplierId;

  private boolean isGapRequested;
  private long gapOffset = -1;
  private long gapStartNanos;
  private long nextFetchNanos;
  private boolean hasFetched;

  /** Not 0 before the first poll, since the count is unknown. */
  private long missingCount = 1;

  /** Past lost results, where the search for a gap resumes, so that a poll scans few entries. */
  private long scanOffset;

  ResultRepair(
      Environment environment, ResultStore store, LostResults lostResults, List<String> sourceIds) {
    this.environment = environment;
    this.store = store;
    this.lostResults = lostResults;

    this.sourceIds = sourceIds;
    Gauge.builder("ecstream.sink.missing.results", () -> missingCount)
        .description(
            "Offsets from this sink's first gap to the end of the results, or its unsynced ones below the checkpoint")
        .register(environment.getMeterRegistry());
  }

  void replaceSources(List<String> newSourceIds) {
    sourceIds = newSourceIds;
  }

  void handleFetchedResults(String senderId, String peerId, FetchedResults fetched, long nowNanos) {
    fetched.getBatchesList().forEach(batch -> store.addResults(batch, nowNanos));
    getTimeout(senderId).recordAnswer(fetched, nowNanos);
    if (fetched.getBatchesCount() > 0) {
      hasFetched = true;
      supplierId = senderId.equals(peerId) ? null : senderId;
      scanOffset = Math.min(scanOffset, fetched.getFirstOffset());
    } else if (senderId.equals(supplierId)) {
      supplierId = null;
      nextFetchNanos = nowNanos;
    }
    if (senderId.equals(peerId)) {
      lostResults.recordPeerGap(fetched.getFirstOffset(), fetched.getLostEndOffset(), nowNanos);
    } else {
      lostResults.recordSourceGap(senderId, fetched.getFirstOffset(), fetched.getLostEndOffset());
    }
  }

  /**
   * Fetches the gaps below {@code computedOffset}, which one of the sinks has reached, in order.
   *
   * @param checkpointOffset the offset below which results cannot be recomputed
   */
  void poll(
      int sinkPair, String peerId, long computedOffset, long checkpointOffset, long nowNanos) {
    missingCount =
        Math.max(
            0,
            Math.max(
                computedOffset - store.getCompleteOffset(),
                checkpointOffset - store.getSyncedOffset()));
    lostResults.removeClosedGaps();
    if (lossRetryInterval.tryRestart(nowNanos)) {
      lostResults
          .listGapOffsets()
          .forEach(
              lostOffset ->
                  listNodeIds(peerId).forEach(id -> sendRequest(sinkPair, id, lostOffset)));
      scanOffset = 0;
    }
    long offset = lostResults.findFetchableGap(Math.max(scanOffset, store.getCompleteOffset()));
    scanOffset = offset > store.getCompleteOffset() ? offset : 0;
    if (offset >= computedOffset) {
      gapOffset = -1;
      hasFetched = false;
      return;
    }
    if (offset != gapOffset) {
      gapOffset = offset;
      isGapRequested = false;
      gapStartNanos = nowNanos;
      nextFetchNanos = hasFetched ? nowNanos : nowNanos + RESULT_REORDER_TIMEOUT_NANOS;
      hasFetched = false;
    }
    if (nowNanos - nextFetchNanos >= 0
        && (store.hasCapacity()
            || (capacityInterval.tryRestart(nowNanos) && store.hasCapacityBelow(offset)))) {
      nextFetchNanos = nowNanos + RESULT_FETCH_TIMEOUT_NANOS;
      if (isGapRequested) {
        listNodeIds(peerId).forEach(nodeId -> fetchGap(sinkPair, nodeId, offset, nowNanos));
      } else {
        fetchGap(sinkPair, Objects.requireNonNullElse(supplierId, peerId), offset, nowNanos);
      }
      isGapRequested = true;
    }
    if (nowNanos - gapStartNanos > WARNING_DELAY_NANOS && warningInterval.tryRestart(nowNanos)) {
      LOGGER.error(
          "The retained result at offset {} is missing here, and neither {} nor a source has supplied it",
          offset,
          peerId);
    }
  }

  private List<String> listNodeIds(String peerId) {
    return Stream.concat(Stream.of(peerId), sourceIds.stream()).toList();
  }

  private FetchTimeout getTimeout(String nodeId) {
    return timeoutsByNode.computeIfAbsent(
        nodeId, _ -> new FetchTimeout(RESULT_FETCH_TIMEOUT_NANOS));
  }

  private void fetchGap(int sinkPair, String nodeId, long offset, long nowNanos) {
    FetchTimeout timeout = getTimeout(nodeId);
    if (!timeout.isPending(offset, nowNanos) && sendRequest(sinkPair, nodeId, offset)) {
      timeout.recordRequest(offset, nowNanos);
    }
  }

  private boolean sendRequest(int sinkPair, String nodeId, long offset) {
    FetchResults.Builder request =
        FetchResults.newBuilder()
            .setSinkPair(sinkPair)
            .setFirstOffset(offset)
            .setEndOffset(store.findGapEnd(offset));
    return environment
        .getNetwork()
        .send(nodeId, NodeMessage.newBuilder().setFetchResults(request).build());
  }
}
