package io.ecstream.server.transport;

import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.Socket;
import io.netty.handler.codec.DecoderException;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * A socket after its handshake. One {@link IoLoop} reads it, and its {@link SendQueue} writes it.
 * Methods are for the loop's thread, unless they say otherwise.
 */
final class Connection {
  /** Bounds the time for which one busy connection delays the others of its loop. */
  private static final int MAX_READS_PER_ITERATION = 4;

  private static final ThreadBuffers READ_BUFFERS = new ThreadBuffers(ThreadBuffers.TRANSFER_BYTES);

  private final EpollSocketChannel channel;
  private final Socket socket;
  private final IoLoop loop;
  private final FrameDecoder decoder;
  private final MessageReceiver receiver;
  private final ConnectionErrorHandler errorHandler;
  private final SendQueue sendQueue;
  private @Nullable TlsRecords tls;
  private @Nullable IoRegistration registration;
  private boolean isReading;
  private boolean awaitsWritability;
  private boolean isClosed;
  private final AtomicLong readCount = new AtomicLong();

  Connection(
      EpollSocketChannel channel,
      IoLoop loop,
      FrameDecoder decoder,
      MessageReceiver receiver,
      QueueLimit sendLimit,
      TransportMetrics metrics,
      ConnectionErrorHandler errorHandler) {
    this.channel = channel;
    this.socket = (Socket) channel.fd();
    this.loop = loop;
    this.decoder = decoder;
    this.receiver = receiver;
    this.errorHandler = errorHandler;
    sendQueue = new SendQueue(this, loop, new SocketWriter(socket), sendLimit, metrics);
    receiver.setSpaceListener(this::resumeReading);
  }

  /** Thread-safe. The queue accepts messages before {@link #start}. */
  SendQueue getSendQueue() {
    return sendQueue;
  }

  /**
   * Takes over the socket, which Netty has stopped using. Thread-safe.
   *
   * @param plaintext what Netty has read beyond the handshake
   * @param ciphertext what it has read after that, and not decrypted
   */
  void start(@Nullable TlsRecords tls, byte[] plaintext, byte[] ciphertext) {
    loop.execute(
        () -> {
          this.tls = tls;
          if (tls != null) {
            sendQueue.enableTls(tls);
          }
          registration = loop.registerSocket(socket, this);
          resumeReading();
          sendQueue.startWriting();
          try {
            decoder.consumeBytes(ByteBuffer.wrap(plaintext));
            if (ciphertext.length > 0) {
              decodeInput(ByteBuffer.wrap(ciphertext));
            }
          } catch (IOException | DecoderException e) {
            closeOnError(e);
          }
        });
  }

  void handleReadiness(EpollIoOps operations) {
    // An error or hang-up is reported without EPOLLIN or EPOLLOUT too; the system call names it.
    boolean isOnlyReadable = operations.equals(EpollIoOps.EPOLLIN);
    if (awaitsWritability && !isOnlyReadable) {
      awaitsWritability = false;
      updateRegistration();
      sendQueue.resumePass();
    }
    if (!operations.equals(EpollIoOps.EPOLLOUT)) {
      readInput();
    }
  }

  /** Calls {@link SendQueue#resumePass} when the socket takes bytes again. Thread-safe. */
  void awaitWritability() {
    runOnLoop(
        () -> {
          awaitsWritability = true;
          updateRegistration();
        });
  }

  /** Returns the number of reads that returned bytes. Thread-safe. */
  long getReadCount() {
    return readCount.get();
  }

  /**
   * Closes the connection unless the loop, which may have been stalled, finds input after read
   * {@code lastReadCount}, or has stopped reading. Thread-safe.
   */
  void closeIfInactive(long lastReadCount, int inactiveMillis) {
    loop.execute(
        () -> {
          if (isReading) {
            readInput();
            if (readCount.get() == lastReadCount) {
              closeOnError(
                  new SocketTimeoutException("nothing received for " + inactiveMillis + " ms"));
            }
          }
        });
  }

  /** Thread-safe. */
  void closeOnError(Throwable error) {
    runOnLoop(
        () -> {
          if (!isClosed) {
            errorHandler.recordError(channel, error);
            close();
          }
        });
  }

  /** Closes the socket, and then the channel, whose listeners learn of it. Thread-safe. */
  void close() {
    runOnLoop(this::releaseResources);
  }

  private void runOnLoop(Runnable task) {
    if (loop.isCurrentThread()) {
      task.run();
    } else {
      loop.execute(task);
    }
  }

  private void readInput() {
    try {
      for (int count = 0; count < MAX_READS_PER_ITERATION && !isClosed; count++) {
        ByteBuffer buffer = READ_BUFFERS.getBuffer();
        int byteCount = socket.recv(buffer, 0, buffer.capacity());
        if (byteCount < 0) {
          close();
        } else if (byteCount > 0) {
          readCount.incrementAndGet();
          decodeInput(buffer.limit(byteCount));
        }
        if (receiver.isFull()) {
          isReading = false;
          updateRegistration();
          return;
        }
        if (byteCount < buffer.capacity()) {
          return;
        }
      }
    } catch (IOException | DecoderException e) {
      closeOnError(e);
    }
  }

  private void decodeInput(ByteBuffer bytes) throws IOException {
    if (tls == null) {
      decoder.consumeBytes(bytes);
    } else {
      tls.decryptBytes(bytes, decoder);
    }
  }

  private void resumeReading() {
    isReading = true;
    updateRegistration();
  }

  private void updateRegistration() {
    if (registration != null && !isClosed) {
      // NONE would remove the socket from epoll for good.
      EpollIoOps operations = isReading ? EpollIoOps.EPOLLIN : EpollIoOps.EPOLLERR;
      registration.submit(awaitsWritability ? operations.with(EpollIoOps.EPOLLOUT) : operations);
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private void releaseResources() {
    if (isClosed) {
      return;
    }
    isClosed = true;
    if (registration != null) {
      registration.cancel();
    }
    sendQueue.close();
    decoder.discardFrame();
    if (tls != null) {
      tls.releaseEngine();
    }
    try {
      socket.close();
    } catch (IOException e) {
      errorHandler.recordError(channel, e);
    }
    // Past the handler that would pass the call back to this object.
    channel.pipeline().context(ConnectionTakeover.class).close();
  }
}
