package io.ecstream.server.storage;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.ByteBuffer;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;

/**
 * The process's buffers for direct I/O; there are as many as the peak number of concurrent
 * transfers. Each is one huge page where the kernel allows it, so that the device gets one
 * contiguous range instead of one per 4 KiB (journal/record-log.md). Thread-safe.
 */
final class TransferBuffers {
  private static final int BUFFER_BYTES = 2 << 20;

  private static final int MADV_DONTNEED = 4;
  private static final int MADV_HUGEPAGE = 14;
  private static final MethodHandle MADVISE =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("madvise"),
              FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT));
  private static final Deque<ByteBuffer> IDLE_BUFFERS = new ConcurrentLinkedDeque<>();

  private TransferBuffers() {}

  static ByteBuffer acquireBuffer() {
    ByteBuffer buffer = IDLE_BUFFERS.poll();
    return buffer != null ? buffer.clear() : allocateBuffer();
  }

  static void releaseBuffer(ByteBuffer buffer) {
    IDLE_BUFFERS.push(buffer);
  }

  private static ByteBuffer allocateBuffer() {
    MemorySegment memory = Arena.global().allocate(BUFFER_BYTES, BUFFER_BYTES);
    // Allocation has zeroed small pages. Once they are dropped, the next access maps a huge one.
    adviseKernel(memory, MADV_HUGEPAGE);
    adviseKernel(memory, MADV_DONTNEED);
    return memory.asByteBuffer();
  }

  /** Ignores a refusal, which leaves a usable buffer of small pages. */
  private static void adviseKernel(MemorySegment memory, int advice) {
    try {
      MADVISE.invoke(memory, memory.byteSize(), advice);
    } catch (Throwable e) {
      throw new LinkageError("cannot call madvise", e);
    }
  }
}
