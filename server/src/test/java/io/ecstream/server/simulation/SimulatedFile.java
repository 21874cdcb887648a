package io.ecstream.server.simulation;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/** The content of a file as immutable sectors, with the synced version of each unsynced sector. */
final class SimulatedFile {
  static final int SECTOR_BYTES = 512;
  private static final ByteString ZERO_SECTOR = ByteString.copyFrom(new byte[SECTOR_BYTES]);

  private final List<ByteString> sectors = new ArrayList<>();
  private final Map<Integer, ByteString> syncedSectorsByIndex = new TreeMap<>();
  private final BitSet unreadableSectors = new BitSet();
  private int syncedSectorCount;

  int getSize() {
    return sectors.size() * SECTOR_BYTES;
  }

  /** Writes whole sectors. */
  void write(int position, ByteString bytes) {
    for (int start = 0; start < bytes.size(); start += SECTOR_BYTES) {
      int index = (position + start) / SECTOR_BYTES;
      if (index == sectors.size()) {
        sectors.add(ZERO_SECTOR);
      }
      syncedSectorsByIndex.putIfAbsent(
          index, sectors.set(index, bytes.substring(start, start + SECTOR_BYTES)));
    }
  }

  ByteString read(int position, int byteCount) throws IOException {
    int firstIndex = position / SECTOR_BYTES;
    int endIndex = Math.ceilDiv(position + byteCount, SECTOR_BYTES);
    if (!unreadableSectors.get(firstIndex, endIndex).isEmpty()) {
      throw new IOException("Input/output error");
    }
    int start = position % SECTOR_BYTES;
    ByteString rope = ByteString.copyFrom(sectors.subList(firstIndex, endIndex));
    return ByteString.copyFrom(rope.substring(start, start + byteCount).toByteArray());
  }

  void sync() {
    syncedSectorsByIndex.clear();
    syncedSectorCount = sectors.size();
  }

  /** Leaves each unsynced sector new, old or random, and perhaps undoes a growth of the file. */
  void tearUnsyncedWrites(RandomGenerator random) {
    double lossProbability = random.nextInt(5) / 4.0;
    syncedSectorsByIndex.forEach(
        (index, syncedSector) -> {
          if (random.nextDouble() < lossProbability) {
            byte[] noise = new byte[SECTOR_BYTES];
            random.nextBytes(noise);
            sectors.set(index, random.nextInt(4) == 0 ? ByteString.copyFrom(noise) : syncedSector);
          }
        });
    if (random.nextDouble() < lossProbability) {
      sectors.subList(syncedSectorCount, sectors.size()).clear();
    }
    sync();
  }

  /** Fails every later read of the sector at {@code position}, even after a write to it. */
  void markSectorUnreadable(int position) {
    unreadableSectors.set(position / SECTOR_BYTES);
  }

  void flipBit(int bitIndex) {
    int index = bitIndex / Byte.SIZE / SECTOR_BYTES;
    byte[] bytes = sectors.get(index).toByteArray();
    bytes[bitIndex / Byte.SIZE % SECTOR_BYTES] ^= (byte) (1 << (bitIndex % Byte.SIZE));
    sectors.set(index, ByteString.copyFrom(bytes));
  }

  /** Returns a file with only the synced content of this one. */
  SimulatedFile copySyncedContent() {
    SimulatedFile copy = new SimulatedFile();
    for (int index = 0; index < syncedSectorCount; index++) {
      copy.sectors.add(syncedSectorsByIndex.getOrDefault(index, sectors.get(index)));
    }
    copy.sync();
    return copy;
  }
}
