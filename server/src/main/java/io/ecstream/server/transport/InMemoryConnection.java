package io.ecstream.server.transport;

import io.ecstream.server.runtime.Network;
import io.ecstream.server.wire.NodeMessage;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.function.Consumer;

/** The framing and queues of a connection, looped back on the calling thread, for a warm-up. */
public final class InMemoryConnection {
  private final EmbeddedChannel channel;
  private final SendQueue sendQueue;

  public InMemoryConnection(Consumer<NodeMessage> messageHandler) {
    TransportMetrics metrics = new TransportMetrics(new SimpleMeterRegistry());
    LinkType type = LinkType.PROCESSOR;
    FrameDecoder decoder = new FrameDecoder();
    decoder.expectMessages(Network.MAX_MESSAGE_BYTES);
    channel =
        new EmbeddedChannel(
            decoder,
            new MessageReceiver(Runnable::run, messageHandler, type.maxReceiveQueueBytes, metrics));
    sendQueue = new SendQueue(channel, type.maxSendQueueBytes, metrics);
  }

  public boolean offerMessage(NodeMessage message) {
    return sendQueue.offerMessage(message);
  }

  /** Passes every queued message to the handler, including those that the handler offers. */
  public void deliverMessages() {
    channel.runPendingTasks();
    Object bytes;
    while ((bytes = channel.readOutbound()) != null) {
      channel.writeInbound(bytes);
    }
  }

  public void close() {
    channel.finishAndReleaseAll();
  }
}
