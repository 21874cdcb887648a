package io.ecstream.cli.produce;

import com.google.common.primitives.Longs;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** The event count of an input, and the hashes of its first and last events, in input order. */
record InputRange(long eventCount, List<Long> firstHashes, List<Long> lastHashes) {
  static final InputRange EMPTY = new InputRange(0, List.of(), List.of());

  /** The length of each list, unless {@code eventCount} is lower. Part of the stored format. */
  private static final int HASH_COUNT = 4;

  /** Returns this range extended by the events with {@code hashes}. */
  InputRange addEvents(long[] hashes) {
    List<Long> added = Longs.asList(hashes);
    List<Long> first = new ArrayList<>(firstHashes);
    first.addAll(added.subList(0, Math.min(added.size(), HASH_COUNT - first.size())));
    List<Long> last = new ArrayList<>(lastHashes);
    last.addAll(selectLastHashes(added));
    return new InputRange(eventCount + hashes.length, first, selectLastHashes(last));
  }

  static InputRange readFields(DataInput input) throws IOException {
    long eventCount = input.readLong();
    return new InputRange(eventCount, readHashes(input, eventCount), readHashes(input, eventCount));
  }

  /** Pads both lists with zeros, so that every range has the same size. */
  void writeFields(DataOutput output) throws IOException {
    output.writeLong(eventCount);
    for (List<Long> hashes : List.of(firstHashes, lastHashes)) {
      for (int index = 0; index < HASH_COUNT; index++) {
        output.writeLong(index < hashes.size() ? hashes.get(index) : 0);
      }
    }
  }

  private static List<Long> readHashes(DataInput input, long eventCount) throws IOException {
    List<Long> hashes = new ArrayList<>();
    while (hashes.size() < HASH_COUNT) {
      hashes.add(input.readLong());
    }
    return hashes.subList(0, Math.clamp(eventCount, 0, HASH_COUNT));
  }

  private static List<Long> selectLastHashes(List<Long> hashes) {
    return hashes.subList(Math.max(0, hashes.size() - HASH_COUNT), hashes.size());
  }
}
