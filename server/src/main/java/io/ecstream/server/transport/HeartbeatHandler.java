package io.ecstream.server.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.net.SocketTimeoutException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/**
 * Sends heartbeats and closes a connection on which nothing arrives. After a partition TCP would
 * wait out its retransmission backoff, whereas a new connection works at once.
 *
 * <p>Unlike Netty's IdleStateHandler it counts timer ticks instead of elapsed time, so a pause of
 * this process, or of its reading, is not taken for a failure of the peer.
 */
final class HeartbeatHandler extends ChannelInboundHandlerAdapter {
  private static final int INTERVAL_MILLIS = 100;
  private static final int MAX_INACTIVE_TICK_COUNT = 5;

  private int inactiveTickCount;
  private boolean isHeartbeatPending;

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    Channel channel = context.channel();
    Future<?> timer =
        context
            .executor()
            .scheduleWithFixedDelay(
                () -> handleTick(channel), INTERVAL_MILLIS, INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    channel.closeFuture().addListener(closed -> timer.cancel(false));
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object bytes) {
    inactiveTickCount = 0;
    context.fireChannelRead(bytes);
  }

  private void handleTick(Channel channel) {
    inactiveTickCount = channel.config().isAutoRead() ? inactiveTickCount + 1 : 0;
    if (inactiveTickCount > MAX_INACTIVE_TICK_COUNT) {
      channel
          .pipeline()
          .fireExceptionCaught(
              new SocketTimeoutException(
                  "nothing received for " + MAX_INACTIVE_TICK_COUNT * INTERVAL_MILLIS + " ms"));
    } else if (!isHeartbeatPending) {
      isHeartbeatPending = true;
      FrameEncoder.writeHeartbeat(channel).addListener(write -> isHeartbeatPending = false);
    }
  }
}
