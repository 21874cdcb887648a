package io.ecstream.server.node;

import java.lang.ref.Reference;
import java.lang.ref.SoftReference;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;

/**
 * Expands the heap during the rest of the start. Expansion under load stalls the allocating
 * threads, and with {@code -Xms} the JVM expands it before it runs any code
 * (journal/start-time.md).
 */
final class HeapWarmUp {
  /** With its header, an array fills 32 MiB. */
  private static final int ARRAY_BYTES = (32 << 20) - 64;

  private static final double HEAP_SHARE = 0.85;
  private static final int THREAD_COUNT = 3;

  private HeapWarmUp() {}

  static void expandHeap() {
    long arrayCount = (long) (HEAP_SHARE * Runtime.getRuntime().maxMemory() / ARRAY_BYTES);
    // Soft references, so that the recovery of the logs cannot run out of memory meanwhile.
    Queue<SoftReference<byte[]>> arrays = new ConcurrentLinkedQueue<>();
    IntStream.range(0, THREAD_COUNT)
        .parallel()
        .forEach(
            threadIndex -> {
              for (long index = threadIndex; index < arrayCount; index += THREAD_COUNT) {
                arrays.add(new SoftReference<>(new byte[ARRAY_BYTES]));
              }
            });
    arrays.forEach(Reference::clear);
    System.gc();
  }
}
