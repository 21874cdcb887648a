package io.ecstream.client;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Supplier;

/** Gives each user its own item until the pool is full, and then the least used one. */
final class SharedPool<T> {
  private final Map<T, Integer> userCounts = new LinkedHashMap<>();

  /**
   * Calls {@code createItem} if the pool has fewer than {@code maxItemCount} items. Otherwise it
   * chooses among the oldest {@code maxSharedCount}.
   */
  synchronized T acquireItem(int maxItemCount, int maxSharedCount, Supplier<T> createItem) {
    T item =
        userCounts.size() < maxItemCount
            ? createItem.get()
            : userCounts.entrySet().stream()
                .limit(maxSharedCount)
                .min(Map.Entry.comparingByValue())
                .orElseThrow()
                .getKey();
    userCounts.merge(item, 1, Integer::sum);
    return item;
  }

  /** Returns whether {@code item} has left the pool, so that the caller must close it. */
  synchronized boolean releaseItem(T item) {
    userCounts.merge(item, -1, Integer::sum);
    return userCounts.remove(item, 0);
  }

  synchronized boolean isEmpty() {
    return userCounts.isEmpty();
  }
}
