package io.ecstream.server.metadata;

import io.ecstream.server.wire.MetadataSnapshot;
import io.ecstream.server.wire.ProducerCharge;
import io.ecstream.server.wire.ProducerRange;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Each producer's share of the backlog, by which the sources refuse a flood. No command's outcome
 * may depend on it.
 *
 * <p>A charge covers successive requests of one producer, and ends with the release of its first
 * event. So released events never count, and a share is at most one charge too low.
 */
public final class ProducerCharges {
  /** At this count, the small charges are dropped. */
  static final int MAX_CHARGE_COUNT = 8192;

  /** A charge takes further requests while it is below this fraction of all charges. */
  private static final int CHARGE_SIZE_DIVISOR = 256;

  private static final class Share {
    long chargedBytes;
    ProducerCharge.Builder lastCharge;

    Share(ProducerCharge.Builder firstCharge) {
      lastCharge = firstCharge;
    }
  }

  /** By ascending first_offset. */
  private final Deque<ProducerCharge.Builder> charges = new ArrayDeque<>();

  private final Map<String, Share> sharesByProducer = new HashMap<>();
  private long chargedBytes;
  private long chargedEventCount;

  ProducerCharges(MetadataSnapshot snapshot) {
    snapshot.getProducerChargesList().forEach(charge -> appendCharge(charge.toBuilder()));
  }

  void writeSnapshot(MetadataSnapshot.Builder snapshot) {
    charges.forEach(snapshot::addProducerCharges);
  }

  /**
   * Returns the fraction of the backlog that the events of {@code producerId} occupy.
   *
   * @param retainedEventCount includes the events without a charge, as from an earlier release
   */
  public double getBacklogFraction(String producerId, long retainedEventCount) {
    Share share = sharesByProducer.get(producerId);
    return share == null ? 0 : computeFraction(share, retainedEventCount);
  }

  /** Counts the producers whose {@link #getBacklogFraction} exceeds {@code minFraction}. */
  public long countProducers(double minFraction, long retainedEventCount) {
    return sharesByProducer.values().stream()
        .filter(share -> computeFraction(share, retainedEventCount) > minFraction)
        .count();
  }

  /** Charges each range its results, and its events' part of the charge of the micro-batch. */
  void chargeBatch(long firstOffset, List<ProducerRange> ranges) {
    long eventCount = ranges.stream().mapToLong(ProducerRange::getEventCount).sum();
    long offset = firstOffset;
    for (ProducerRange range : ranges) {
      long batchBytes = BacklogCharge.computeRecordCharge(0) * range.getEventCount();
      chargeRange(range, offset, range.getResultBytes() + Math.ceilDiv(batchBytes, eventCount));
      offset += range.getEventCount();
    }
  }

  /** The backlog holds the events from {@code startOffset} on. */
  @SuppressWarnings("ReferenceEquality") // A share refers to an element of the queue.
  void releaseCharges(long startOffset) {
    while (!charges.isEmpty() && charges.getFirst().getFirstOffset() < startOffset) {
      ProducerCharge.Builder charge = charges.removeFirst();
      Share share = Objects.requireNonNull(sharesByProducer.get(charge.getProducerId()));
      addToTotals(share, -charge.getChargedBytes(), -charge.getEventCount());
      if (share.lastCharge == charge) {
        sharesByProducer.remove(charge.getProducerId());
      }
    }
  }

  private double computeFraction(Share share, long retainedEventCount) {
    double chargedFraction =
        (double) chargedEventCount / (double) Math.max(chargedEventCount, retainedEventCount);
    return chargedFraction * (double) share.chargedBytes / (double) chargedBytes;
  }

  private void chargeRange(ProducerRange range, long firstOffset, long rangeBytes) {
    Share share = sharesByProducer.get(range.getProducerId());
    if (share != null && share.lastCharge.getChargedBytes() < chargedBytes / CHARGE_SIZE_DIVISOR) {
      share
          .lastCharge
          .setChargedBytes(share.lastCharge.getChargedBytes() + rangeBytes)
          .setEventCount(share.lastCharge.getEventCount() + range.getEventCount());
      addToTotals(share, rangeBytes, range.getEventCount());
      return;
    }
    if (charges.size() >= MAX_CHARGE_COUNT) {
      dropSmallCharges();
    }
    appendCharge(
        ProducerCharge.newBuilder()
            .setProducerId(range.getProducerId())
            .setFirstOffset(firstOffset)
            .setEventCount(range.getEventCount())
            .setChargedBytes(rangeBytes));
  }

  /** Fewer than half of the charges can exceed twice the mean size. */
  private void dropSmallCharges() {
    long maxDroppedBytes = 2 * chargedBytes / charges.size();
    List<ProducerCharge.Builder> remaining =
        charges.stream().filter(charge -> charge.getChargedBytes() > maxDroppedBytes).toList();
    charges.clear();
    sharesByProducer.clear();
    chargedBytes = 0;
    chargedEventCount = 0;
    remaining.forEach(this::appendCharge);
  }

  private void appendCharge(ProducerCharge.Builder charge) {
    charges.addLast(charge);
    Share share = sharesByProducer.computeIfAbsent(charge.getProducerId(), _ -> new Share(charge));
    share.lastCharge = charge;
    addToTotals(share, charge.getChargedBytes(), charge.getEventCount());
  }

  private void addToTotals(Share share, long byteCount, long eventCount) {
    share.chargedBytes += byteCount;
    chargedBytes += byteCount;
    chargedEventCount += eventCount;
  }
}
