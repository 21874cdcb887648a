package io.ecstream.bench.subscribers;

import io.ecstream.client.ResultColumns;
import java.util.ArrayDeque;
import java.util.Queue;

/** A queue of results, each reduced to its offset, a hash of its other fields, and a time. */
final class ResultDigests {
  private static final int WORDS_PER_RESULT = 3;
  private static final int BLOCK_WORDS = 128 * WORDS_PER_RESULT;
  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

  private final Queue<long[]> blocks = new ArrayDeque<>();
  private long[] lastBlock = {};
  private int writeIndex;
  private int readIndex;
  private long size;

  /** Any change of a single field changes the hash. */
  static long hashResult(ResultColumns results, int row, int streamHash) {
    long hash = mixWord(streamHash, results.getBatch());
    hash = mixWord(hash, results.getModelVersion());
    hash = mixWord(hash, results.getEventId(row));
    hash = mixWord(hash, Double.doubleToLongBits(results.getLabel(row)));
    return mixWord(hash, Double.doubleToRawLongBits(results.getPrediction(row)));
  }

  long getSize() {
    return size;
  }

  void addResult(long offset, long hash, long timeNanos) {
    if (writeIndex == lastBlock.length) {
      lastBlock = new long[BLOCK_WORDS];
      blocks.add(lastBlock);
      writeIndex = 0;
    }
    lastBlock[writeIndex++] = offset;
    lastBlock[writeIndex++] = hash;
    lastBlock[writeIndex++] = timeNanos;
    size++;
  }

  long getFirstOffset() {
    return blocks.element()[readIndex];
  }

  long getFirstHash() {
    return blocks.element()[readIndex + 1];
  }

  long getFirstTimeNanos() {
    return blocks.element()[readIndex + 2];
  }

  void removeFirst() {
    size--;
    readIndex += WORDS_PER_RESULT;
    if (readIndex == BLOCK_WORDS) {
      blocks.remove();
      readIndex = 0;
    }
  }

  private static long mixWord(long hash, long word) {
    return Long.rotateLeft(hash * MULTIPLIER, 31) ^ word;
  }
}
