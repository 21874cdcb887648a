package io.ecstream.server.transport;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnsafeByteOperations;
import io.ecstream.server.wire.NodeMessage;
import java.util.concurrent.Executor;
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
  private final int maxQueuedBytes;
  private final TransportMetrics metrics;
  private final AtomicLong queuedBytes = new AtomicLong();
  private Runnable spaceListener = () -> {};

  MessageReceiver(
      IoLoop loop,
      Executor roleExecutor,
      Consumer<NodeMessage> messageHandler,
      int maxQueuedBytes,
      TransportMetrics metrics) {
    this.loop = loop;
    this.roleExecutor = roleExecutor;
    this.messageHandler = messageHandler;
    this.maxQueuedBytes = maxQueuedBytes;
    this.metrics = metrics;
  }

  /** {@code spaceListener} runs on the loop after {@link #isFull} has become false. */
  void setSpaceListener(Runnable spaceListener) {
    this.spaceListener = spaceListener;
  }

  boolean isFull() {
    return queuedBytes.get() >= maxQueuedBytes;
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
    long previousBytes = queuedBytes.getAndAdd(-byteCount);
    if (previousBytes >= maxQueuedBytes && previousBytes - byteCount < maxQueuedBytes) {
      loop.execute(spaceListener);
    }
  }
}
