package io.ecstream.server.transport;

import io.ecstream.server.security.Identity;
import io.ecstream.server.wire.Handshake;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Sends this node's handshake, verifies that of the peer, and then removes itself. Both sides send
 * before they verify, so both can log a mismatch.
 */
final class HandshakeHandler extends ChannelInboundHandlerAdapter {
  static final int PROTOCOL_VERSION = 1;
  static final int MAX_HANDSHAKE_BYTES = 1024;

  /** Takes over a connection whose peer belongs to this cluster and is authenticated. */
  interface Completion {
    void acceptPeer(Handshake peerHandshake) throws HandshakeException;
  }

  private final Handshake localHandshake;
  private final int timeoutMillis;
  private final Completion completion;
  private @Nullable Future<?> timer;

  HandshakeHandler(Handshake localHandshake, int timeoutMillis, Completion completion) {
    this.localHandshake = localHandshake;
    this.timeoutMillis = timeoutMillis;
    this.completion = completion;
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // A failed write ends in a close or the timeout.
  public void handlerAdded(ChannelHandlerContext context) {
    timer =
        context
            .executor()
            .schedule(
                () ->
                    context.fireExceptionCaught(
                        new SocketTimeoutException("no handshake within " + timeoutMillis + " ms")),
                timeoutMillis,
                TimeUnit.MILLISECONDS);
    FrameEncoder.writeFrames(context.channel(), List.of(localHandshake));
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    if (timer != null) {
      timer.cancel(false);
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object frame) throws IOException {
    Handshake peer = Handshake.parseFrom((byte[]) frame);
    checkField(peer, "protocol version", peer.getProtocolVersion(), PROTOCOL_VERSION);
    checkField(peer, "cluster_id", peer.getClusterId(), localHandshake.getClusterId());
    checkField(
        peer, "job fingerprint", peer.getJobFingerprint(), localHandshake.getJobFingerprint());
    checkCertificate(context.channel(), peer.getSenderId());
    completion.acceptPeer(peer);
    context.pipeline().remove(this);
  }

  private static void checkField(Handshake peer, String name, Object actual, Object expected)
      throws HandshakeException {
    if (!actual.equals(expected)) {
      throw new HandshakeException(
          "node '%s' has %s %s, but this node has %s; run all nodes with the same release and cluster.yaml"
              .formatted(peer.getSenderId(), name, actual, expected));
    }
  }

  private static void checkCertificate(Channel channel, String peerId) throws HandshakeException {
    SslHandler tls = channel.pipeline().get(SslHandler.class);
    if (tls == null) {
      return;
    }
    Optional<Identity> identity = Identity.fromSession(tls.engine().getSession());
    if (!identity.equals(Optional.of(Identity.forNode(peerId)))) {
      throw new HandshakeException(
          "the peer claims to be node '%s', but its certificate is that of %s; give each node its own certificate"
              .formatted(peerId, identity.map(Identity::toString).orElse("no identity")));
    }
  }
}
