package io.ecstream.server.monitoring;

import io.ecstream.server.security.NodeCertificates;
import io.ecstream.server.security.TlsContexts;
import io.ecstream.server.transport.ConnectionEvictor;
import io.ecstream.server.transport.EventLoops;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpServerKeepAliveHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.timeout.ReadTimeoutHandler;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The read-only HTTP server of a node. */
public final class MonitoringServer {
  private static final int IDLE_TIMEOUT_SECONDS = 120;

  private MonitoringServer() {}

  /**
   * Serves {@code endpoints}, keyed by path, until {@code group} shuts down.
   *
   * @param certificates null for plaintext. With them, a client that has no certificate gets only
   *     the status of {@code /health} and {@code /live}.
   */
  public static void start(
      EventLoopGroup group,
      String address,
      @Nullable NodeCertificates certificates,
      AccessPolicy policy,
      Map<String, HttpEndpoint> endpoints) {
    Supplier<SslContext> tls =
        certificates == null
            ? null
            : certificates.addContext(TlsContexts::createOptionalAuthServerContext);
    ConnectionEvictor evictor = new ConnectionEvictor();
    EventLoops.bindListener(
        group,
        address,
        new ChannelInitializer<>() {
          @Override
          protected void initChannel(Channel channel) {
            evictor.addConnection(channel);
            if (certificates != null && tls != null) {
              channel.pipeline().addLast(tls.get().newHandler(channel.alloc()));
              certificates.watchClientConnection(channel);
            }
            channel
                .pipeline()
                .addLast(
                    new ReadTimeoutHandler(IDLE_TIMEOUT_SECONDS),
                    new HttpServerCodec(),
                    new HttpServerKeepAliveHandler(),
                    new RequestHandler(endpoints, policy));
          }
        });
  }
}
