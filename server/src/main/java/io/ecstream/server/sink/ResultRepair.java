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
  private final String peerId;
  private final Interval warningInterval = new Interval(30_000);
  private long gapOffset = -1;
  private long gapStartNanos;
  private long nextFetchNanos;
  private boolean hasFetched;
  private long missingCount;

  ResultRepair(Environment environment, ResultStore store, String peerId) {
    this.environment = environment;
    this.store = store;
    this.peerId = peerId;
    Gauge.builder("ecstream.sink.missing.results", () -> missingCount)
        .description("Offsets from this sink's first gap to the end of the computed results")
        .register(environment.getMeterRegistry());
  }

  void handleFetchResults(FetchResults request) {
    store.readResults(
        request.getFirstOffset(),
        request.getEndOffset(),
        batches ->
            sendToPeer(
                NodeMessage.newBuilder()
                    .setFetchedResults(FetchedResults.newBuilder().addAllBatches(batches))));
  }

  void handleFetchedResults(FetchedResults fetched, long nowNanos) {
    fetched.getBatchesList().forEach(batch -> store.addResults(batch, nowNanos));
    hasFetched = fetched.getBatchesCount() > 0;
  }

  /** Fetches the first gap below {@code computedOffset}, which one of the sinks has reached. */
  void poll(long computedOffset, long nowNanos) {
    long offset = store.getCompleteOffset();
    missingCount = Math.max(0, computedOffset - offset);
    if (missingCount == 0) {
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
      FetchResults.Builder request =
          FetchResults.newBuilder().setFirstOffset(offset).setEndOffset(store.findGapEnd(offset));
      sendToPeer(NodeMessage.newBuilder().setFetchResults(request));
    }
    if (nowNanos - gapStartNanos > WARNING_NANOS && warningInterval.tryRestart(nowNanos)) {
      LOGGER.error(
          "The retained result at offset {} is missing here, and {} has not supplied it",
          offset,
          peerId);
    }
  }

  private void sendToPeer(NodeMessage.Builder message) {
    environment.getNetwork().send(peerId, message.build());
  }
}
