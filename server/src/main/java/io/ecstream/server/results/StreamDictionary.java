package io.ecstream.server.results;

import io.ecstream.packing.IndexedTextEncoder;
import io.ecstream.protocol.EventPacker;
import io.ecstream.protocol.v1.ResultBatch;
import io.ecstream.server.runtime.MemoryBudget;

/**
 * The stream names that one call has sent. Without room in the budget, the call sends the names in
 * every micro-batch. Thread-safe.
 */
final class StreamDictionary {
  /** A new dictionary that had to be freed again at once would only cost time. */
  private static final int MIN_FREE_BYTES = 2176 << 10;

  private final MemoryBudget budget;
  private final IndexedTextEncoder encoder = new IndexedTextEncoder();
  private boolean isReleased;

  StreamDictionary(MemoryBudget budget) {
    this.budget = budget;
  }

  synchronized ResultBatch indexStreams(ResultBatch batch) {
    long previousBytes = encoder.getHeapBytes();
    if (isReleased || (previousBytes == 0 && budget.getFreeBytes() < MIN_FREE_BYTES)) {
      return batch;
    }
    ResultBatch indexed = EventPacker.indexStreams(batch, encoder);
    budget.addBytes(encoder.getHeapBytes() - previousBytes);
    if (budget.getFreeBytes() < 0) {
      clearDictionary();
    }
    return indexed;
  }

  /** Call when the call has ended. A worker may still encode for it. */
  synchronized void releaseMemory() {
    isReleased = true;
    clearDictionary();
  }

  private void clearDictionary() {
    budget.addBytes(-encoder.getHeapBytes());
    encoder.clearDictionary();
  }
}
