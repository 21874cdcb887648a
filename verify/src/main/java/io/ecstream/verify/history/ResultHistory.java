package io.ecstream.verify.history;

import io.ecstream.protocol.v1.ResultBatch;
import io.ecstream.verify.workload.EventIds;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.zip.CRC32C;

/** What the main subscriber received: each micro-batch's checksum and events. Thread-safe. */
public final class ResultHistory {
  private final Map<Long, Long> checksumByOffset = new HashMap<>();

  /** Per producer, the micro-batch of each run of events, by the run's last sequence number. */
  private final Map<Integer, NavigableMap<Long, Long>> batchesByProducer = new HashMap<>();

  private long nextOffset;

  public synchronized void addBatch(ResultBatch batch, long[] eventIds) {
    checksumByOffset.put(batch.getFirstOffset(), computeChecksum(batch));
    for (int row = 0; row < eventIds.length; row++) {
      if (row + 1 == eventIds.length || eventIds[row + 1] != eventIds[row] + 1) {
        getBatches(EventIds.getProducer(eventIds[row]))
            .put(EventIds.getSequence(eventIds[row]), batch.getBatch());
      }
    }
    nextOffset = batch.getFirstOffset() + eventIds.length;
  }

  public synchronized long getNextOffset() {
    return nextOffset;
  }

  /** Returns whether the subscriber received exactly these bytes at this offset. */
  public synchronized boolean containsBatch(ResultBatch batch) {
    return Long.valueOf(computeChecksum(batch))
        .equals(checksumByOffset.get(batch.getFirstOffset()));
  }

  /** Returns the sequence number that follows the last result of {@code producer}. */
  public synchronized long getResultCount(int producer) {
    NavigableMap<Long, Long> batches = getBatches(producer);
    return batches.isEmpty() ? 0 : batches.lastKey() + 1;
  }

  public synchronized OptionalLong findBatch(int producer, long sequence) {
    Map.Entry<Long, Long> run = getBatches(producer).ceilingEntry(sequence);
    return run == null ? OptionalLong.empty() : OptionalLong.of(run.getValue());
  }

  private NavigableMap<Long, Long> getBatches(int producer) {
    return batchesByProducer.computeIfAbsent(producer, _ -> new TreeMap<>());
  }

  private static long computeChecksum(ResultBatch batch) {
    CRC32C checksum = new CRC32C();
    checksum.update(batch.toByteArray());
    return ((long) batch.getSerializedSize() << Integer.SIZE) | checksum.getValue();
  }
}
