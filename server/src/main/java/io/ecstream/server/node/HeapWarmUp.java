package io.ecstream.server.node;

import java.lang.ref.Reference;
import java.lang.ref.SoftReference;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;

/**
 * Commits the whole heap during the rest of the start. Committing even its last 15% under load
 * stalls every allocating thread for 40 to 120 ms at a time (journal/link-stalls.md), and with
 * {@code -Xms} the JVM commits it before it runs any code (journal/start-time.md).
 */
final class HeapWarmUp {
  /** With its header, an array fills 8 MiB. */
  private static final int ARRAY_BYTES = (8 << 20) - 64;

  private static final int THREAD_COUNT = 3;

  private HeapWarmUp() {}

  static void expandHeap() {
    Runtime runtime = Runtime.getRuntime();
    long arrayCount = runtime.maxMemory() / ARRAY_BYTES;
    // Soft references, so that the recovery of the logs cannot run out of memory meanwhile.
    Queue<SoftReference<byte[]>> arrays = new ConcurrentLinkedQueue<>();
    IntStream.range(0, THREAD_COUNT)
        .parallel()
        .forEach(
            threadIndex -> {
              for (long index = threadIndex;
                  index < arrayCount && runtime.maxMemory() - runtime.totalMemory() > ARRAY_BYTES;
                  index += THREAD_COUNT) {
                arrays.add(new SoftReference<>(new byte[ARRAY_BYTES]));
              }
            });
    arrays.forEach(Reference::clear);
    System.gc();
  }
}
