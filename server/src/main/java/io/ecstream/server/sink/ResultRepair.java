package io.ecstream.server.sink;

import io.ecstream.server.runtime.Environment;
import io.ecstream.server.runtime.Interval;
import io.ecstream.server.wire.FetchResults;
import io.ecstream.server.wire.FetchedResults;
import io.ecstream.server.wire.NodeMessage;
import io.micrometer.core.instrument.Gauge;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Fills the gaps of the result store from the other sink, and serves that sink's requests. */
final class ResultRepair {
  private static final Logger LOGGER = LoggerFactory.getLogger(ResultRepair.class);

  /** Shipments overtake each other, so a new gap usually closes by itself. */
  private static final long REORDER_NANOS = 10_000_000;

  private static final long FETCH_TIMEOUT_NANOS = 100_000_000;
  private static final long WARNING_NANOS = 10_000_000_000L;

  private final Environment environment;
  private final ResultStore store;
  private final LostResults lostResults;
  private final String peerId;
  private final Interval lossRetryInterval = new Interval(250);
  private final Interval warningInterval = new Interval(30_000);
  private long gapOffset = -1;
  private long gapStartNanos;
  private long nextFetchNanos;
  private boolean hasFetched;
  private long missingCount;

  /** Past lost results, where the search for a gap resumes, so that a poll scans few entries. */
  private long scanOffset;

  ResultRepair(Environment environment, ResultStore store, LostResults lostResults, String peerId) {
    this.environment = environment;
    this.store = store;
    this.lostResults = lostResults;
    this.peerId = peerId;
    Gauge.builder("ecstream.sink.missing.results", () -> missingCount)
        .description("Offsets from this sink's first gap to the end of the computed results")
        .register(environment.getMeterRegistry());
  }

  /** Answers the peer. The input of the results below {@code checkpointOffset} is released. */
  void handleFetchResults(FetchResults request, long checkpointOffset) {
    long offset = request.getFirstOffset();
    store.readResults(
        offset,
        request.getEndOffset(),
        batches -> {
          FetchedResults.Builder fetched =
              FetchedResults.newBuilder().setFirstOffset(offset).addAllBatches(batches);
          if (store.isOffsetMissing(offset)) {
            fetched.setLostEndOffset(Math.min(store.findGapEnd(offset), checkpointOffset));
          }
          sendToPeer(
              NodeMessage.newBuilder()
                  .setFetchedResults(ResultChecksums.addChecksum(fetched.build())));
        });
  }

  void handleFetchedResults(FetchedResults fetched, long nowNanos) {
    fetched.getBatchesList().forEach(batch -> store.addResults(batch, nowNanos));
    hasFetched = fetched.getBatchesCount() > 0;
    lostResults.recordPeerGap(fetched.getFirstOffset(), fetched.getLostEndOffset(), nowNanos);
  }

  /**
   * Fetches the gaps below {@code computedOffset}, which one of the sinks has reached, in order.
   */
  void poll(long computedOffset, long nowNanos) {
    missingCount = Math.max(0, computedOffset - store.getCompleteOffset());
    lostResults.removeClosedGaps();
    if (lossRetryInterval.tryRestart(nowNanos)) {
      lostResults.listGapOffsets().forEach(this::fetchGap);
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
      gapStartNanos = nowNanos;
      nextFetchNanos = hasFetched ? nowNanos : nowNanos + REORDER_NANOS;
      hasFetched = false;
    }
    if (nowNanos - nextFetchNanos >= 0 && store.hasCapacity()) {
      nextFetchNanos = nowNanos + FETCH_TIMEOUT_NANOS;
      fetchGap(offset);
    }
    if (nowNanos - gapStartNanos > WARNING_NANOS && warningInterval.tryRestart(nowNanos)) {
      LOGGER.error(
          "The retained result at offset {} is missing here, and {} has not supplied it",
          offset,
          peerId);
    }
  }

  private void fetchGap(long offset) {
    FetchResults.Builder request =
        FetchResults.newBuilder().setFirstOffset(offset).setEndOffset(store.findGapEnd(offset));
    sendToPeer(NodeMessage.newBuilder().setFetchResults(request));
  }

  private void sendToPeer(NodeMessage.Builder message) {
    environment.getNetwork().send(peerId, message.build());
  }
}
