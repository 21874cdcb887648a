package io.ecstream.bench.subscribers;

import io.ecstream.bench.measure.LatencyDistribution;
import io.ecstream.verify.check.Invariant;
import io.ecstream.verify.check.Violations;
import java.util.List;
import java.util.stream.Stream;

/**
 * Checks that each subscriber receives exactly its expected results, in order, and times them.
 * Either side may come first. One thread calls it; any may read {@link #getSettledCount}.
 */
final class DeliveryChecker {
  private record Queues(ResultDigests expected, ResultDigests received) {}

  private final SubscriberSpec spec;
  private final Violations violations;
  private final List<Queues> queues;
  private final LatencyDistribution latencies = new LatencyDistribution();
  private long maxLatencyNanos;
  private long maxLatencySendNanos;
  private long checkedCount;
  private long wrongCount;
  private long missingCount;
  private volatile long settledCount;

  DeliveryChecker(SubscriberSpec spec, Violations violations) {
    this.spec = spec;
    this.violations = violations;
    queues =
        Stream.generate(() -> new Queues(new ResultDigests(), new ResultDigests()))
            .limit(spec.count())
            .toList();
  }

  /** A result with a negative {@code sendNanos}, of the warm-up, is not timed. */
  void expectResult(int subscriber, long offset, long hash, long sendNanos) {
    queues.get(subscriber).expected().addResult(offset, hash, sendNanos);
    compareResults(subscriber);
  }

  void receiveResult(int subscriber, long offset, long hash, long receiptNanos) {
    queues.get(subscriber).received().addResult(offset, hash, receiptNanos);
    compareResults(subscriber);
  }

  /** Makes the progress so far visible to {@link #getSettledCount}. */
  void publishProgress() {
    settledCount = checkedCount + missingCount;
  }

  /** Reports every result that is left on either side. */
  void finishChecks() {
    for (int subscriber = 0; subscriber < queues.size(); subscriber++) {
      Queues pair = queues.get(subscriber);
      if (pair.expected().getSize() > 0) {
        reportMissing(subscriber, pair.expected().getFirstOffset(), pair.expected().getSize());
      }
      if (pair.received().getSize() > 0) {
        reportUnexpected(subscriber, pair.received().getFirstOffset(), pair.received().getSize());
      }
    }
    latencies.recordInfiniteLatency(0, missingCount);
  }

  /** Returns the number of expected results that have been received, or passed over. */
  long getSettledCount() {
    return settledCount;
  }

  long getCheckedCount() {
    return checkedCount;
  }

  long getWrongCount() {
    return wrongCount;
  }

  long getMissingCount() {
    return missingCount;
  }

  LatencyDistribution getLatencies() {
    return latencies;
  }

  /** Returns the scheduled send time of the result with the highest latency. */
  long getMaxLatencySendNanos() {
    return maxLatencySendNanos;
  }

  private void compareResults(int subscriber) {
    ResultDigests expected = queues.get(subscriber).expected();
    ResultDigests received = queues.get(subscriber).received();
    while (expected.getSize() > 0 && received.getSize() > 0) {
      long offset = expected.getFirstOffset();
      if (received.getFirstOffset() < offset) {
        reportUnexpected(subscriber, received.getFirstOffset(), 1);
        received.removeFirst();
        continue;
      }
      if (received.getFirstOffset() > offset) {
        reportMissing(subscriber, offset, 1);
      } else {
        checkFirstResult(subscriber, expected, received);
        received.removeFirst();
      }
      expected.removeFirst();
    }
  }

  private void checkFirstResult(int subscriber, ResultDigests expected, ResultDigests received) {
    checkedCount++;
    if (received.getFirstHash() != expected.getFirstHash()) {
      wrongCount++;
      violations.addViolation(
          Invariant.SINKS_SERVE_SAME_BYTES,
          "subscriber %d has another result at offset %d than the one without a filter"
              .formatted(subscriber, expected.getFirstOffset()));
    }
    long sendNanos = expected.getFirstTimeNanos();
    if (sendNanos >= 0 && !spec.isSlow(subscriber)) {
      long latencyNanos = received.getFirstTimeNanos() - sendNanos;
      latencies.recordLatency(latencyNanos, 1);
      if (latencyNanos > maxLatencyNanos) {
        maxLatencyNanos = latencyNanos;
        maxLatencySendNanos = sendNanos;
      }
    }
  }

  private void reportMissing(int subscriber, long offset, long resultCount) {
    missingCount += resultCount;
    violations.addViolation(
        Invariant.ACKNOWLEDGED_EVENTS_HAVE_RESULTS,
        "subscriber %d lacks the result at offset %d".formatted(subscriber, offset));
  }

  private void reportUnexpected(int subscriber, long offset, long resultCount) {
    wrongCount += resultCount;
    violations.addViolation(
        Invariant.EVENTS_HAVE_ONE_RESULT,
        "subscriber %d received offset %d twice, out of order, or for another stream"
            .formatted(subscriber, offset));
  }
}
