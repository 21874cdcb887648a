package io.ecstream.server.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import java.util.concurrent.TimeUnit;

/** Lets a connection that was replaced for its certificates deliver the messages in transit. */
@SuppressWarnings("FutureReturnValueIgnored")
final class ConnectionDrain {
  private static final int DRAIN_SECONDS = 2;

  private ConnectionDrain() {}

  /** Closes {@code replaced} earlier if {@code replacement} closes, since the peer may use it. */
  static void closeAfterDrain(Channel replaced, Channel replacement) {
    replacement.eventLoop().schedule(() -> replaced.close(), DRAIN_SECONDS, TimeUnit.SECONDS);
    ChannelFutureListener listener = _ -> replaced.close();
    replacement.closeFuture().addListener(listener);
    replaced.closeFuture().addListener(_ -> replacement.closeFuture().removeListener(listener));
  }
}
