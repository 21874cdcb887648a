package io.ecstream.server.metadata.producers;

import io.ecstream.server.wire.ProducerCharge;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * The bytes that each producer has in one part of the backlog, which is released in offset order.
 *
 * <p>A charge covers successive requests of one producer, and ends with the release of its first
 * event. So released events never count, and a share is at most one charge too low.
 */
final class ChargeQueue {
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

  ChargeQueue(List<ProducerCharge> storedCharges) {
    storedCharges.forEach(charge -> appendCharge(charge.toBuilder()));
  }

  List<ProducerCharge> listCharges() {
    return charges.stream().map(ProducerCharge.Builder::build).toList();
  }

  /** Returns the producers whose share exceeds {@code minBytes}. */
  Stream<String> streamProducerIds(double minBytes) {
    return sharesByProducer.entrySet().stream()
        .filter(entry -> (double) entry.getValue().chargedBytes > minBytes)
        .map(Map.Entry::getKey);
  }

  long getChargedBytes() {
    return chargedBytes;
  }

  long getChargedBytes(String producerId) {
    Share share = sharesByProducer.get(producerId);
    return share == null ? 0 : share.chargedBytes;
  }

  /** Drops the charges that begin below {@code startOffset}. */
  @SuppressWarnings("ReferenceEquality") // A share refers to an element of the queue.
  void releaseCharges(long startOffset) {
    while (!charges.isEmpty() && charges.getFirst().getFirstOffset() < startOffset) {
      ProducerCharge.Builder charge = charges.removeFirst();
      Share share = Objects.requireNonNull(sharesByProducer.get(charge.getProducerId()));
      addToTotals(share, -charge.getChargedBytes());
      if (share.lastCharge == charge) {
        sharesByProducer.remove(charge.getProducerId());
      }
    }
  }

  void chargeRange(String producerId, long firstOffset, long rangeBytes) {
    Share share = sharesByProducer.get(producerId);
    if (share != null && share.lastCharge.getChargedBytes() < chargedBytes / CHARGE_SIZE_DIVISOR) {
      share.lastCharge.setChargedBytes(share.lastCharge.getChargedBytes() + rangeBytes);
      addToTotals(share, rangeBytes);
      return;
    }
    if (charges.size() >= MAX_CHARGE_COUNT) {
      dropSmallCharges();
    }
    appendCharge(
        ProducerCharge.newBuilder()
            .setProducerId(producerId)
            .setFirstOffset(firstOffset)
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
    remaining.forEach(this::appendCharge);
  }

  private void appendCharge(ProducerCharge.Builder charge) {
    charges.addLast(charge);
    Share share = sharesByProducer.computeIfAbsent(charge.getProducerId(), _ -> new Share(charge));
    share.lastCharge = charge;
    addToTotals(share, charge.getChargedBytes());
  }

  private void addToTotals(Share share, long byteCount) {
    share.chargedBytes += byteCount;
    chargedBytes += byteCount;
  }
}
