package io.ecstream.server.transport;

import java.nio.ByteBuffer;

/**
 * One direct buffer per thread, through which all of the thread's connections pass their bytes. It
 * stays in the core's cache, and an idle connection holds no memory.
 */
final class ThreadBuffers {
  /** The most bytes of one system call. The buffers of a thread fit a core's cache together. */
  static final int TRANSFER_BYTES = 256 << 10;

  private final ThreadLocal<ByteBuffer> buffers;

  ThreadBuffers(int bufferBytes) {
    buffers = ThreadLocal.withInitial(() -> ByteBuffer.allocateDirect(bufferBytes));
  }

  /** Returns the calling thread's buffer, cleared. */
  ByteBuffer getBuffer() {
    return buffers.get().clear();
  }
}
