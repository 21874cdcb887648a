package io.ecstream.server.source;

import io.ecstream.server.metadata.MetadataState;
import io.ecstream.server.metadata.producers.ProducerCharges;
import io.ecstream.server.runtime.Interval;
import java.util.HashMap;
import java.util.Map;

/**
 * What each producer occupies: its uncommitted bytes at this source, and its share of the backlog.
 * That is in the metadata, so a producer gains nothing by a move to another source or a restart.
 */
final class BacklogShares {
  /** A producer with a smaller fraction of the backlog does not count for the mean share. */
  private static final double MIN_COUNTED_FRACTION = 1e-3;

  private final Map<String, Long> uncommittedBytesByProducer = new HashMap<>();
  private final Interval countInterval = Interval.ofMillis(20);

  /** Those of the last applied proposal. The first is the one that opens this source's session. */
  private ProducerCharges charges = new MetadataState().getProducerCharges();

  private long producerCount;
  private boolean isCountOutdated;
  private long uncommittedBytes;

  void recordProposal(MetadataState.AppliedProposal proposal) {
    charges = proposal.producerCharges();
  }

  /**
   * {@code byteCount} is positive when this source accepts a request, and negative at its answer.
   */
  void addUncommittedBytes(String producerId, long byteCount) {
    uncommittedBytesByProducer.merge(producerId, byteCount, Long::sum);
    uncommittedBytesByProducer.remove(producerId, 0L);
    uncommittedBytes += byteCount;
  }

  long getUncommittedBytes() {
    return uncommittedBytes;
  }

  long getUncommittedBytes(String producerId) {
    return uncommittedBytesByProducer.getOrDefault(producerId, 0L);
  }

  long getBacklogBytes(String producerId) {
    return charges.getChargedBytes(producerId);
  }

  /** Returns whether the producer has less than half of the mean share. */
  boolean isQuiet(String producerId) {
    if (isCountOutdated) {
      isCountOutdated = false;
      producerCount = charges.countProducers(MIN_COUNTED_FRACTION);
    }
    return 2 * getBacklogBytes(producerId) * producerCount < Math.max(1, charges.getChargedBytes());
  }

  void poll(long nowNanos) {
    isCountOutdated |= countInterval.tryRestart(nowNanos);
  }
}
