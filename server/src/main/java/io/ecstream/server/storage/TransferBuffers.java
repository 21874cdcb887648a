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
 * A pool of buffers for direct I/O, which grows to the peak number of concurrent transfers. Its
 * memory is huge pages where the kernel allows it, so that the device gets one contiguous range
 * instead of one per 4 KiB (journal/record-log.md). Thread-safe.
 */
final class TransferBuffers {
  private static final int HUGE_PAGE_BYTES = 2 << 20;

  /** Touched at start, because a virtual machine may need 10 ms for a page's first access. */
  private static final int INITIAL_PAGE_COUNT = 8;

  private static final int MADV_DONTNEED = 4;
  private static final int MADV_HUGEPAGE = 14;
  private static final MethodHandle MADVISE =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("madvise"),
              FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT));

  static final TransferBuffers FOR_WRITES = new TransferBuffers(HUGE_PAGE_BYTES);

  /** Smaller, because many reads run at once. */
  static final int READ_BUFFER_BYTES = 256 << 10;

  static final TransferBuffers FOR_READS = new TransferBuffers(READ_BUFFER_BYTES);

  private final int bufferBytes;
  private final Deque<ByteBuffer> idleBuffers = new ConcurrentLinkedDeque<>();

  private TransferBuffers(int bufferBytes) {
    this.bufferBytes = bufferBytes;
    for (int index = 0; index < INITIAL_PAGE_COUNT; index++) {
      addPage();
    }
  }

  ByteBuffer acquireBuffer() {
    ByteBuffer buffer;
    while ((buffer = idleBuffers.poll()) == null) {
      addPage();
    }
    return buffer.clear();
  }

  void releaseBuffer(ByteBuffer buffer) {
    idleBuffers.push(buffer);
  }

  private void addPage() {
    MemorySegment page = Arena.global().allocate(HUGE_PAGE_BYTES, HUGE_PAGE_BYTES);
    // Allocation has zeroed small pages. Once they are dropped, the next access maps a huge one.
    adviseKernel(page, MADV_HUGEPAGE);
    adviseKernel(page, MADV_DONTNEED);
    page.fill((byte) 0);
    for (int offset = 0; offset < HUGE_PAGE_BYTES; offset += bufferBytes) {
      releaseBuffer(page.asSlice(offset, bufferBytes).asByteBuffer());
    }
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
