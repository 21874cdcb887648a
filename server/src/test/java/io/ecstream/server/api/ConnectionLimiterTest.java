package io.ecstream.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Closer;
import io.ecstream.server.runtime.MemoryAccount;
import io.ecstream.server.transport.EventLoops;
import io.ecstream.testing.ExpectedFailure;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.ServerChannel;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class ConnectionLimiterTest {
  /** Below the smallest default of net.core.somaxconn. */
  private static final int CONNECTION_COUNT = 100;

  @Test
  @ExpectedFailure("one connection is accepted per iteration, so new clients time out in the queue")
  void aBusyThreadAcceptsAllWaitingConnectionsAtOnce() throws Exception {
    EventLoopGroup group = EventLoops.createGroup("test", 1);
    CompletableFuture<Void> pause = new CompletableFuture<>();
    CompletableFuture<Void> resumption = new CompletableFuture<>();
    AcceptCounter counter = new AcceptCounter();
    ServerChannel listener =
        new ConnectionLimiter(
                MemoryAccount.createForProcess(), /* reservedIndexBytes= */ 0, Runnable::run)
            .createListener();
    listener.pipeline().addLast(counter);
    try (Closer sockets = Closer.create()) {
      group.register(listener).sync();
      listener.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0)).sync();
      group.execute(
          () -> {
            pause.complete(null);
            resumption.join();
          });
      pause.get();
      for (int count = 0; count < CONNECTION_COUNT; count++) {
        sockets.register(new Socket()).connect(listener.localAddress());
      }

      resumption.complete(null);

      // The kernel may still be completing the last handshakes.
      assertThat(counter.firstBatchCount.get()).isGreaterThan(CONNECTION_COUNT / 2);
    } finally {
      resumption.complete(null);
      group.shutdownGracefully(0, 0, TimeUnit.SECONDS).sync();
    }
  }

  private static final class AcceptCounter extends ChannelInboundHandlerAdapter {
    final CompletableFuture<Integer> firstBatchCount = new CompletableFuture<>();
    private int acceptedCount;

    @Override
    public void channelRead(ChannelHandlerContext context, Object accepted) {
      acceptedCount++;
      ((Channel) accepted).unsafe().closeForcibly();
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
      firstBatchCount.complete(acceptedCount);
    }
  }
}
