package io.ecstream.server.metadata.producers;

import io.ecstream.server.metadata.command.BacklogCharge;
import io.ecstream.server.wire.MetadataSnapshot;
import io.ecstream.server.wire.ProducerRange;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Each producer's bytes in the backlog, by which the sources refuse a flood. No command's outcome
 * may depend on them. Events that an earlier release ordered are charged to no producer.
 */
public final class ProducerCharges {
  /** Every node applies each charge, so a micro-batch of more ranges is sampled. */
  private static final int MAX_CHARGES_PER_BATCH = 8;

  private final ChargeQueue payloadCharges;
  private final ChargeQueue resultCharges;

  public ProducerCharges(MetadataSnapshot snapshot) {
    payloadCharges = new ChargeQueue(snapshot.getPayloadChargesList());
    resultCharges = new ChargeQueue(snapshot.getResultChargesList());
  }

  public void writeSnapshot(MetadataSnapshot.Builder snapshot) {
    snapshot
        .addAllPayloadCharges(payloadCharges.listCharges())
        .addAllResultCharges(resultCharges.listCharges());
  }

  /** Returns the sum over all producers. */
  public long getChargedBytes() {
    return payloadCharges.getChargedBytes() + resultCharges.getChargedBytes();
  }

  public long getChargedBytes(String producerId) {
    return payloadCharges.getChargedBytes(producerId) + resultCharges.getChargedBytes(producerId);
  }

  /** Counts the producers that have more than {@code minFraction} of all charged bytes. */
  public long countProducers(double minFraction) {
    double minBytes = minFraction * (double) getChargedBytes();
    return Stream.concat(
            payloadCharges.streamProducerIds(minBytes / 2),
            resultCharges.streamProducerIds(minBytes / 2))
        .filter(producerId -> (double) getChargedBytes(producerId) > minBytes)
        .distinct()
        .count();
  }

  /**
   * Charges each range its results, and its events' part of the charges of the micro-batch and of
   * the record, which has {@code payloadBytes} for {@code rowCount} rows.
   */
  public void chargeBatch(
      long firstOffset, List<ProducerRange> ranges, long payloadBytes, int rowCount) {
    long eventCount = 0;
    for (ProducerRange range : ranges) {
      eventCount += range.getEventCount();
    }
    if (ranges.size() > MAX_CHARGES_PER_BATCH) {
      ranges = sampleRanges(ranges, (int) eventCount, firstOffset);
    }
    long offset = firstOffset;
    for (ProducerRange range : ranges) {
      long recordBytes = BacklogCharge.computeRecordCharge(payloadBytes) * range.getEventCount();
      long batchBytes = BacklogCharge.computeRecordCharge(0) * range.getEventCount();
      payloadCharges.chargeRange(range.getProducerId(), offset, recordBytes / rowCount);
      resultCharges.chargeRange(
          range.getProducerId(), offset, range.getResultBytes() + batchBytes / eventCount);
      offset += range.getEventCount();
    }
  }

  /**
   * Divides the events and result bytes of {@code ranges} into equal parts, and gives each to the
   * producer of one of its events. So a producer's share is right on average, and one charge
   * exceeds its request by at most such a part.
   */
  private static List<ProducerRange> sampleRanges(
      List<ProducerRange> ranges, int eventCount, long firstOffset) {
    long resultBytes = ranges.stream().mapToLong(ProducerRange::getResultBytes).sum();
    // The seed is in the metadata, so all nodes sample the same events.
    RandomGenerator random = new SplittableRandom(firstOffset);
    List<ProducerRange> samples = new ArrayList<>(MAX_CHARGES_PER_BATCH);
    int rangeIndex = -1;
    int rangeEndRow = 0;
    for (int part = 0; part < MAX_CHARGES_PER_BATCH; part++) {
      int startRow = part * eventCount / MAX_CHARGES_PER_BATCH;
      int endRow = (part + 1) * eventCount / MAX_CHARGES_PER_BATCH;
      for (int row = random.nextInt(startRow, endRow); rangeEndRow <= row; ) {
        rangeEndRow += ranges.get(++rangeIndex).getEventCount();
      }
      samples.add(
          ProducerRange.newBuilder()
              .setProducerId(ranges.get(rangeIndex).getProducerId())
              .setEventCount(endRow - startRow)
              .setResultBytes((int) (resultBytes * (endRow - startRow) / eventCount))
              .build());
    }
    return samples;
  }

  /**
   * The backlog holds the payload from {@code checkpointOffset} on, and the results from {@code
   * retainedOffset} on.
   */
  public void releaseCharges(long checkpointOffset, long retainedOffset) {
    payloadCharges.releaseCharges(checkpointOffset);
    resultCharges.releaseCharges(retainedOffset);
  }
}
