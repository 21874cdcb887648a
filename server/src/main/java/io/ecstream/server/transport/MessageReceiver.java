package io.ecstream.server.transport;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnsafeByteOperations;
import io.ecstream.server.wire.NodeMessage;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * Parses the frames of one connection on its loop. If that loop is the role thread, the role
 * handles each message at once. Otherwise the messages are queued for it, and the connection stops
 * reading while too many bytes wait, so TCP flow control slows the sender.
 */
final class MessageReceiver implements FrameDecoder.BodyHandler {
  /** The approximate heap size of a parsed message and its task, beyond the frame. */
  private static final int MESSAGE_OVERHEAD_BYTES = 256;

  private final IoLoop loop;
  private final Executor roleExecutor;
  private final Consumer<NodeMessage> messageHandler;
  private final QueueLimit limit;
  private final TransportMetrics metrics;
  private final AtomicLong queuedBytes = new AtomicLong();
  private final AtomicBoolean isPaused = new AtomicBoolean();
  private Runnable spaceListener = () -> {};

  MessageReceiver(
      IoLoop loop,
      Executor roleExecutor,
      Consumer<NodeMessage> messageHandler,
      QueueLimit limit,
      TransportMetrics metrics) {
    this.loop = loop;
    this.roleExecutor = roleExecutor;
    this.messageHandler = messageHandler;
    this.limit = limit;
    this.metrics = metrics;
  }

  /** {@code spaceListener} runs on the loop after {@link #isFull} has become false. */
  void setSpaceListener(Runnable spaceListener) {
    this.spaceListener = spaceListener;
  }

  boolean isFull() {
    if (!limit.isFull(queuedBytes.get())) {
      return false;
    }
    isPaused.set(true);
    // The role thread may have released the last bytes before it could see the flag.
    return limit.isFull(queuedBytes.get());
  }

  @Override
  public void handleBody(byte[] body) throws InvalidProtocolBufferException {
    NodeMessage message = parseMessage(body);
    metrics.receivedBytes.add(FrameDecoder.OVERHEAD_BYTES + body.length);
    if (roleExecutor.equals(loop)) {
      loop.recordMessage();
      messageHandler.accept(message);
      return;
    }
    int heapBytes = body.length + MESSAGE_OVERHEAD_BYTES;
    queuedBytes.addAndGet(heapBytes);
    limit.budget().addBytes(heapBytes);
    roleExecutor.execute(
        () -> {
          messageHandler.accept(message);
          releaseBytes(heapBytes);
        });
  }

  /** The {@code bytes} fields of the result are views of {@code body}. */
  static NodeMessage parseMessage(byte[] body) throws InvalidProtocolBufferException {
    CodedInputStream input = UnsafeByteOperations.unsafeWrap(body).newCodedInput();
    input.enableAliasing(true);
    return NodeMessage.parser().parseFrom(input);
  }

  private void releaseBytes(int byteCount) {
    limit.budget().addBytes(-byteCount);
    long remainingBytes = queuedBytes.addAndGet(-byteCount);
    if (isPaused.get() && !limit.isFull(remainingBytes) && isPaused.getAndSet(false)) {
      loop.execute(spaceListener);
    }
  }
}
