package io.ecstream.server.transport;

import io.ecstream.config.certificates.Identity;
import io.ecstream.server.runtime.Checksums;
import io.ecstream.server.wire.Handshake;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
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
 * before they verify and make the same checks, so both can report a mismatch.
 *
 * <p>A handshake is preceded by its length, in 4 big-endian bytes, and has its checksum in a field.
 * That layout is the same in every release, so that a version mismatch can be reported.
 */
final class HandshakeHandler extends ByteToMessageDecoder {
  /** Raising it prevents a rolling upgrade. Messages change with the cluster version instead. */
  static final int PROTOCOL_VERSION = 5;

  static final int MAX_HANDSHAKE_BYTES = 1024;

  /** Takes over a connection whose peer belongs to this cluster and is authenticated. */
  interface Completion {
    void acceptPeer(Handshake peerHandshake) throws HandshakeException;
  }

  private final Handshake localHandshake;

  /** Read from the certificate file, because a resumed TLS session has no local certificate. */
  private final Optional<Identity> localIdentity;

  private final int timeoutMillis;
  private final Completion completion;
  private @Nullable Future<?> timer;

  HandshakeHandler(
      Handshake localHandshake,
      Optional<Identity> localIdentity,
      int timeoutMillis,
      Completion completion) {
    this.localHandshake = localHandshake;
    this.localIdentity = localIdentity;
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
    byte[] body = addChecksum(localHandshake).toByteArray();
    context.writeAndFlush(context.alloc().directBuffer().writeInt(body.length).writeBytes(body));
  }

  static Handshake addChecksum(Handshake handshake) {
    Handshake.Builder builder = handshake.toBuilder().clearChecksum();
    return builder.setChecksum(Checksums.computeCrc32c(builder.build().toByteString())).build();
  }

  @Override
  protected void handlerRemoved0(ChannelHandlerContext context) {
    if (timer != null) {
      timer.cancel(false);
    }
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output)
      throws IOException {
    if (input.readableBytes() < Integer.BYTES || !context.channel().isOpen()) {
      return;
    }
    int length = input.getInt(input.readerIndex());
    FrameDecoder.requireLength(length, MAX_HANDSHAKE_BYTES);
    if (input.readableBytes() >= Integer.BYTES + length) {
      ByteBuf body = input.skipBytes(Integer.BYTES).readSlice(length);
      completeHandshake(context, Handshake.parseFrom(ByteBufUtil.getBytes(body)));
    }
  }

  private void completeHandshake(ChannelHandlerContext context, Handshake peer)
      throws HandshakeException {
    context.channel().attr(ConnectionErrorHandler.PEER_ID).setIfAbsent(peer.getSenderId());
    checkField(peer, "protocol version", peer.getProtocolVersion(), PROTOCOL_VERSION);
    verifyChecksum(peer);
    checkField(peer, "cluster_id", peer.getClusterId(), localHandshake.getClusterId());

    checkCertificates(context.channel(), peer.getSenderId());
    checkReceiver(peer);
    completion.acceptPeer(peer);
    context.pipeline().remove(this);
  }

  private static void verifyChecksum(Handshake peer) {
    int expectedChecksum = addChecksum(peer).getChecksum();
    if (peer.getChecksum() != expectedChecksum) {
      throw FrameDecoder.createCorruptionError("CRC-32C", peer.getChecksum(), expectedChecksum);
    }
  }

  private void checkReceiver(Handshake peer) throws HandshakeException {
    String receiverId = peer.getReceiverId();
    if (!receiverId.isEmpty() && !receiverId.equals(localHandshake.getSenderId())) {
      throw new HandshakeException(
          "node '%s' expects node '%s' at the address of this node, '%s'; check the addresses in cluster.yaml"
              .formatted(peer.getSenderId(), receiverId, localHandshake.getSenderId()));
    }
  }

  private static void checkField(Handshake peer, String name, Object actual, Object expected)
      throws HandshakeException {
    if (!actual.equals(expected)) {
      throw new HandshakeException(
          "node '%s' has %s %s, but this node has %s; run all nodes with the same release and cluster.yaml"
              .formatted(peer.getSenderId(), name, actual, expected));
    }
  }

  private void checkCertificates(Channel channel, String peerId) throws HandshakeException {
    SslHandler tls = channel.pipeline().get(SslHandler.class);
    if (tls == null) {
      return;
    }
    checkCertificate("the peer", peerId, Identity.fromSession(tls.engine().getSession()));
    checkCertificate("this node", localHandshake.getSenderId(), localIdentity);
  }

  private static void checkCertificate(String owner, String nodeId, Optional<Identity> identity)
      throws HandshakeException {
    if (!identity.equals(Optional.of(Identity.forNode(nodeId)))) {
      throw new HandshakeException(
          "%s claims to be node '%s', but its certificate is that of %s; give each node its own certificate"
              .formatted(owner, nodeId, identity.map(Identity::toString).orElse("no identity")));
    }
  }
}
