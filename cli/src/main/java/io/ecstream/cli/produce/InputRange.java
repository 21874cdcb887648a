package io.ecstream.cli.produce;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * The event count of an input, and the hashes of its first and last events, in input order.
 *
 * @param sampleHashes those of a sample of the events after the first ones, with distinct features
 */
record InputRange(
    long eventCount, List<Long> firstHashes, List<Long> lastHashes, List<Long> sampleHashes) {
  /** The number of first and of last hashes, unless {@code eventCount} is lower. Stored format. */
  static final int HASH_COUNT = 4;

  /** The maximum size of the sample. Part of the stored format. */
  static final int SAMPLE_SIZE = 8;

  /** Returns this range with only the bits of {@code mask} in each hash. */
  InputRange maskHashes(long mask) {
    return new InputRange(
        eventCount,
        maskList(firstHashes, mask),
        maskList(lastHashes, mask),
        maskList(sampleHashes, mask));
  }

  /** Format version 13 has no sample. */
  static InputRange readFields(DataInput input, boolean hasSample) throws IOException {
    long eventCount = input.readLong();
    return new InputRange(
        eventCount,
        readHashes(input, HASH_COUNT, eventCount),
        readHashes(input, HASH_COUNT, eventCount),
        hasSample ? readHashes(input, SAMPLE_SIZE, input.readUnsignedByte()) : List.of());
  }

  /** Pads the lists with zeros, so that every range has the same size. */
  void writeFields(DataOutput output) throws IOException {
    output.writeLong(eventCount);
    writeHashes(output, HASH_COUNT, firstHashes);
    writeHashes(output, HASH_COUNT, lastHashes);
    output.writeByte(sampleHashes.size());
    writeHashes(output, SAMPLE_SIZE, sampleHashes);
  }

  private static void writeHashes(DataOutput output, int paddedCount, List<Long> hashes)
      throws IOException {
    for (int index = 0; index < paddedCount; index++) {
      output.writeLong(index < hashes.size() ? hashes.get(index) : 0);
    }
  }

  private static List<Long> readHashes(DataInput input, int paddedCount, long count)
      throws IOException {
    List<Long> hashes = new ArrayList<>();
    while (hashes.size() < paddedCount) {
      hashes.add(input.readLong());
    }
    return hashes.subList(0, Math.clamp(count, 0, paddedCount));
  }

  private static List<Long> maskList(List<Long> hashes, long mask) {
    return hashes.stream().map(hash -> hash & mask).toList();
  }
}
