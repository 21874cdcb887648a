package io.ecstream.server.transport;

import io.ecstream.server.runtime.Network;
import io.ecstream.server.wire.NodeMessage;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;

/** The framing of a connection, looped back on the calling thread, for a warm-up. */
public final class InMemoryConnection {
  private final Queue<NodeMessage> messages = new ArrayDeque<>();
  private final FrameDecoder decoder;

  public InMemoryConnection(Consumer<NodeMessage> messageHandler) {
    decoder =
        new FrameDecoder(
            Network.MAX_MESSAGE_BYTES,
            null,
            body -> messageHandler.accept(MessageReceiver.parseMessage(body)));
  }

  public boolean offerMessage(NodeMessage message) {
    return messages.add(message);
  }

  /** Passes every queued message to the handler, including those that the handler offers. */
  public void deliverMessages() {
    try {
      for (NodeMessage message; (message = messages.poll()) != null; ) {
        FrameEncoder encoder = FrameEncoder.startEncoding(decoder);
        encoder.writeFrame(message);
        encoder.flush();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
