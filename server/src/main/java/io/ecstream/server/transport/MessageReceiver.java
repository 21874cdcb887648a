package io.ecstream.server.transport;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnsafeByteOperations;
import io.ecstream.server.wire.NodeMessage;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * Parses the frames of one connection on the I/O thread and hands the messages to the role thread.
 * It stops reading while too many bytes wait there, so TCP flow control slows the sender.
 */
final class MessageReceiver extends ChannelInboundHandlerAdapter {
  /** The approximate heap size of a parsed message and its task, beyond the frame. */
  private static final int MESSAGE_OVERHEAD_BYTES = 256;

  private final Executor roleExecutor;
  private final Consumer<NodeMessage> messageHandler;
  private final int maxQueuedBytes;
  private final TransportMetrics metrics;
  private final AtomicLong queuedBytes = new AtomicLong();

  MessageReceiver(
      Executor roleExecutor,
      Consumer<NodeMessage> messageHandler,
      int maxQueuedBytes,
      TransportMetrics metrics) {
    this.roleExecutor = roleExecutor;
    this.messageHandler = messageHandler;
    this.maxQueuedBytes = maxQueuedBytes;
    this.metrics = metrics;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object input)
      throws InvalidProtocolBufferException {
    byte[] frame = (byte[]) input;
    NodeMessage message = parseMessage(frame);
    metrics.receivedBytes.add(FrameDecoder.OVERHEAD_BYTES + frame.length);
    Channel channel = context.channel();
    int heapBytes = frame.length + MESSAGE_OVERHEAD_BYTES;
    if (queuedBytes.addAndGet(heapBytes) >= maxQueuedBytes) {
      updateAutoRead(channel);
    }
    roleExecutor.execute(
        () -> {
          messageHandler.accept(message);
          releaseBytes(channel, heapBytes);
        });
  }

  /** The {@code bytes} fields of the result are views of {@code frame}. */
  static NodeMessage parseMessage(byte[] frame) throws InvalidProtocolBufferException {
    CodedInputStream input = UnsafeByteOperations.unsafeWrap(frame).newCodedInput();
    input.enableAliasing(true);
    return NodeMessage.parser().parseFrom(input);
  }

  private void releaseBytes(Channel channel, int byteCount) {
    long previousBytes = queuedBytes.getAndAdd(-byteCount);
    if (previousBytes >= maxQueuedBytes && previousBytes - byteCount < maxQueuedBytes) {
      channel.eventLoop().execute(() -> updateAutoRead(channel));
    }
  }

  private void updateAutoRead(Channel channel) {
    channel.config().setAutoRead(queuedBytes.get() < maxQueuedBytes);
  }
}
