package io.ecstream.cli.index;

import io.ecstream.files.FileWrites;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * Immutable entries in the order of their bucket, which is the first 40 bits of the key.
 *
 * @param chunks each but the last has {@link #CHUNK_ENTRIES}. Before the JIT compiler has optimized
 *     it, an access to a buffer is far cheaper than one to a memory segment
 */
record SortedRun(List<ByteBuffer> chunks, long entryCount) {
  static final int BUCKET_BITS = 40;

  private static final int CHUNK_ENTRIES = 1 << 19;
  private static final int INTERPOLATION_STEPS = 3;
  private static final int WRITE_BUFFER_BYTES = KeyEntry.BYTES << 15;

  static SortedRun mapFile(Path file, Arena arena) throws IOException {
    try (FileChannel channel = FileChannel.open(file)) {
      if (channel.size() % KeyEntry.BYTES != 0) {
        throw KeyIndex.createDamageException(file);
      }
      return wrapSegment(channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena));
    }
  }

  static SortedRun wrapSegment(MemorySegment content) {
    List<ByteBuffer> chunks = new ArrayList<>();
    long chunkBytes = (long) CHUNK_ENTRIES * KeyEntry.BYTES;
    for (long offset = 0; offset < content.byteSize(); offset += chunkBytes) {
      long length = Math.min(chunkBytes, content.byteSize() - offset);
      chunks.add(content.asSlice(offset, length).asByteBuffer());
    }
    return new SortedRun(chunks, content.byteSize() / KeyEntry.BYTES);
  }

  static long computeBucket(long keyHigh) {
    return keyHigh >>> (Long.SIZE - BUCKET_BITS);
  }

  /**
   * Writes the entries of {@code runs} that satisfy {@code isRetained} as one run, and syncs it.
   */
  static void mergeRuns(List<SortedRun> runs, Predicate<KeyEntry> isRetained, Path file)
      throws IOException {
    long[] indexes = new long[runs.size()];
    long[] buckets = runs.stream().mapToLong(run -> run.readBucket(0)).toArray();
    ByteBuffer buffer = ByteBuffer.allocate(WRITE_BUFFER_BYTES);
    try (FileChannel output =
        FileChannel.open(file, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
      for (long remaining = runs.stream().mapToLong(SortedRun::entryCount).sum();
          remaining > 0;
          remaining--) {
        int next = 0;
        for (int candidate = 1; candidate < buckets.length; candidate++) {
          next = buckets[candidate] < buckets[next] ? candidate : next;
        }
        KeyEntry entry = runs.get(next).readEntry(indexes[next]++);
        buckets[next] = runs.get(next).readBucket(indexes[next]);
        if (isRetained.test(entry)) {
          entry.writeEntry(buffer);
        }
        if (!buffer.hasRemaining() || remaining == 1) {
          for (buffer.flip(); buffer.hasRemaining(); ) {
            FileWrites.runWrite(file, () -> output.write(buffer));
          }
          buffer.clear();
        }
      }
      FileWrites.runWrite(file, () -> output.force(/* metaData= */ true));
    }
  }

  /** Adds the entries with {@code key} to {@code matches}. */
  void findEntries(EventKey key, List<KeyEntry> matches) {
    long bucket = computeBucket(key.high());
    for (long index = findFirstIndex(bucket); readBucket(index) == bucket; index++) {
      KeyEntry entry = readEntry(index);
      if (entry.key().equals(key)) {
        matches.add(entry);
      }
    }
  }

  /**
   * Returns the index of the first entry whose bucket is at least {@code bucket}. Hashes are
   * uniform, so interpolation comes within a few entries. An exponential search covers the rest.
   */
  private long findFirstIndex(long bucket) {
    double entriesPerBucket = Math.scalb((double) entryCount, -BUCKET_BITS);
    long low = (long) (bucket * entriesPerBucket);
    for (int step = 1; step < INTERPOLATION_STEPS && low < entryCount; step++) {
      long distance = (long) ((bucket - readBucket(low)) * entriesPerBucket);
      low = Math.clamp(low + distance, 0, entryCount);
    }
    long high = low;
    for (long step = 1; low > 0 && readBucket(low - 1) >= bucket; step *= 2) {
      high = low - 1;
      low = Math.max(0, low - step);
    }
    for (long step = 1; readBucket(high) < bucket; step *= 2) {
      low = high + 1;
      high = Math.min(entryCount, high + step);
    }
    while (low < high) {
      long middle = (low + high) >>> 1;
      if (readBucket(middle) < bucket) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private KeyEntry readEntry(long index) {
    return KeyEntry.readEntry(getChunk(index), (int) (index % CHUNK_ENTRIES));
  }

  private ByteBuffer getChunk(long index) {
    return chunks.get((int) (index / CHUNK_ENTRIES));
  }

  /** After the last entry, returns a value above every bucket. */
  private long readBucket(long index) {
    return index < entryCount
        ? computeBucket(KeyEntry.readKeyHigh(getChunk(index), (int) (index % CHUNK_ENTRIES)))
        : Long.MAX_VALUE;
  }
}
