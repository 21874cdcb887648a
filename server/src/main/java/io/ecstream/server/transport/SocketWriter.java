package io.ecstream.server.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.unix.Socket;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Queue;

/** Writes to a non-blocking socket, and keeps a copy of what that refuses. Not thread-safe. */
final class SocketWriter implements ByteSink {
  private final Socket socket;
  private final Queue<ByteBuf> pendingBuffers = new ArrayDeque<>(1);

  SocketWriter(Socket socket) {
    this.socket = socket;
  }

  @Override
  public void consumeBytes(ByteBuffer bytes) throws IOException {
    if (pendingBuffers.isEmpty()) {
      bytes.position(bytes.position() + socket.send(bytes, bytes.position(), bytes.limit()));
    }
    if (bytes.hasRemaining()) {
      pendingBuffers.add(
          ByteBufAllocator.DEFAULT.directBuffer(bytes.remaining()).writeBytes(bytes));
    }
  }

  boolean hasPendingBytes() {
    return !pendingBuffers.isEmpty();
  }

  /** Writes the refused bytes, as far as the socket takes them. */
  void writePendingBytes() throws IOException {
    for (ByteBuf buffer; (buffer = pendingBuffers.peek()) != null; ) {
      ByteBuffer bytes = buffer.nioBuffer();
      if (buffer.skipBytes(socket.send(bytes, bytes.position(), bytes.limit())).isReadable()) {
        return;
      }
      pendingBuffers.remove().release();
    }
  }

  void discardPendingBytes() {
    pendingBuffers.forEach(ByteBuf::release);
    pendingBuffers.clear();
  }
}
