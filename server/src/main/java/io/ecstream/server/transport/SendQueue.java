package io.ecstream.server.transport;

import io.ecstream.server.wire.NodeMessage;
import java.io.IOException;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The bounded outbound queue of one connection. Any thread offers messages, and none waits for
 * another. Whoever finds the queue idle <em>claims</em> it, and has it written:
 *
 * <ul>
 *   <li>The connection's loop, or its writer, writes at the end of the iteration, so messages share
 *       a system call.
 *   <li>Another loop, such as the role thread with a record, passes the work to that loop.
 *   <li>Any other thread, such as a worker with pieces, writes at once, while its data is cached.
 * </ul>
 *
 * Messages are serialized in passes, and a pass starts when the socket has taken the previous one,
 * so a slow peer holds little direct memory. The claim lasts until then.
 */
final class SendQueue {
  private static final int TARGET_PASS_BYTES = 512 << 10;

  /** From this size on, sharing a system call saves less than the wait for it costs. */
  private static final int MAX_DEFERRED_BYTES = 8 << 10;

  private final Connection connection;
  private final IoLoop loop;
  private final SocketWriter socket;
  private final QueueLimit limit;
  private final TransportMetrics metrics;
  private final Queue<NodeMessage> messages = new ConcurrentLinkedQueue<>();
  private final AtomicLong queuedBytes = new AtomicLong();

  /** The connection holds the first claim, until {@link #startWriting}. */
  private final AtomicBoolean isClaimed = new AtomicBoolean(true);

  private volatile boolean isHeartbeatDue;
  private ByteSink output;
  private volatile boolean isClosed;

  /** The bytes of the frames that the socket has not taken completely. */
  private long passBytes;

  /**
   * Whether the loop will write at the end of its iteration. It claims the queue only then, so that
   * a stalled role blocks no heartbeat. For the loop's thread.
   */
  private boolean isDeferred;

  SendQueue(
      Connection connection,
      IoLoop loop,
      SocketWriter socket,
      QueueLimit limit,
      TransportMetrics metrics) {
    this.connection = connection;
    this.loop = loop;
    this.socket = socket;
    this.output = socket;
    this.limit = limit;
    this.metrics = metrics;
  }

  long getQueuedBytes() {
    return queuedBytes.get();
  }

  /** Queues {@code message}, of any size, unless the queue is already at its bound. */
  boolean offerMessage(NodeMessage message) {
    int frameBytes = FrameEncoder.getFrameBytes(message);
    long previousBytes = queuedBytes.getAndAdd(frameBytes);
    if (limit.isFull(previousBytes)) {
      queuedBytes.addAndGet(-frameBytes);
      return false;
    }
    limit.budget().addBytes(frameBytes);
    messages.add(message);
    if (isClosed) {
      releaseMessages();
    }
    if (loop.isCurrentThread()) {
      if (previousBytes + frameBytes > MAX_DEFERRED_BYTES && !loop.hasWriter()) {
        writeIfIdle();
      } else if (!isDeferred) {
        isDeferred = true;
        loop.deferWrite(this);
      }
    } else if (tryClaim()) {
      if (IoLoop.isOnAnyLoop()) {
        loop.execute(this::writePass);
      } else {
        writePass();
      }
    }
    return true;
  }

  void offerHeartbeat() {
    isHeartbeatDue = true;
    writeIfIdle();
  }

  /** Encrypts all messages. Call it before {@link #startWriting}. */
  synchronized void enableTls(TlsRecords tls) {
    output = plaintext -> tls.encryptBytes(plaintext, socket);
  }

  void startWriting() {
    writePass();
  }

  /** For the loop's thread. */
  void endDeferral() {
    isDeferred = false;
  }

  void writeQueuedMessages() {
    if (!messages.isEmpty()) {
      writeIfIdle();
    }
  }

  /** Continues the pass for which {@link Connection#awaitWritability} was called. */
  void resumePass() {
    writePass();
  }

  /** Drops all messages. After it has returned, no thread uses the socket or the TLS session. */
  synchronized void close() {
    if (isClosed) {
      return;
    }
    isClosed = true;
    socket.discardPendingBytes();
    limit.budget().addBytes(-passBytes);
    passBytes = 0;
    releaseMessages();
    metrics.droppedBytes.add(queuedBytes.get());
  }

  private void releaseMessages() {
    for (NodeMessage message; (message = messages.poll()) != null; ) {
      limit.budget().addBytes(-FrameEncoder.getFrameBytes(message));
    }
  }

  private void writeIfIdle() {
    if (tryClaim()) {
      writePass();
    }
  }

  private boolean tryClaim() {
    return !isClaimed.get() && isClaimed.compareAndSet(false, true);
  }

  /** Requires the claim, and releases it or passes it to the loop. */
  private synchronized void writePass() {
    if (isClosed) {
      return;
    }
    try {
      if (socket.hasPendingBytes()) {
        socket.writePendingBytes();
      } else {
        encodeMessages();
      }
    } catch (IOException e) {
      // Like the end of the input, this only shows that the peer has closed the connection.
      connection.close();
      return;
    } catch (RuntimeException | OutOfMemoryError failure) {
      // Part of a frame may have been written, so the connection is unusable.
      connection.closeOnError(failure);
      return;
    }
    if (socket.hasPendingBytes()) {
      connection.awaitWritability();
      return;
    }
    queuedBytes.addAndGet(-passBytes);
    limit.budget().addBytes(-passBytes);
    metrics.sentBytes.add(passBytes);
    passBytes = 0;
    isClaimed.set(false);
    if (!messages.isEmpty() && tryClaim()) {
      loop.execute(this::writePass);
    }
  }

  private void encodeMessages() throws IOException {
    FrameEncoder encoder = FrameEncoder.startEncoding(output);
    NodeMessage message;
    while (passBytes < TARGET_PASS_BYTES && (message = messages.poll()) != null) {
      passBytes += FrameEncoder.getFrameBytes(message);
      encoder.writeFrame(message);
    }
    if (isHeartbeatDue) {
      isHeartbeatDue = false;
      if (passBytes == 0) {
        encoder.writeHeartbeat();
      }
    }
    encoder.flush();
  }
}
