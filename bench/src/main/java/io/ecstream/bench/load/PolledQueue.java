package io.ecstream.bench.load;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;

/**
 * A bounded queue between two threads. The consumer polls, so the producer never has to wake it.
 */
public final class PolledQueue<T> {
  private static final long POLL_INTERVAL_MILLIS = 5;

  private final BlockingQueue<T> items;
  private volatile boolean isComplete;

  public PolledQueue(int capacity) {
    items = new ArrayBlockingQueue<>(capacity);
  }

  /** Handles one item, and may block. */
  public interface ItemHandler<T> {
    void handleItem(T item) throws InterruptedException;
  }

  /** Blocks while the queue is full. */
  public void addItem(T item) throws InterruptedException {
    items.put(item);
  }

  /** Declares that no item follows. */
  public void markComplete() {
    isComplete = true;
  }

  /** Passes every item to {@code handler}, until the queue is complete and empty. */
  public void consumeItems(ItemHandler<T> handler) throws InterruptedException {
    List<T> pending = new ArrayList<>();
    while (!isComplete || !items.isEmpty()) {
      if (items.drainTo(pending, 256) == 0) {
        Thread.sleep(POLL_INTERVAL_MILLIS);
      }
      for (T item : pending) {
        handler.handleItem(item);
      }
      pending.clear();
    }
  }
}
