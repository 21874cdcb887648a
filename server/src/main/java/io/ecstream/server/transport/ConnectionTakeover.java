package io.ecstream.server.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.handler.ssl.SslHandler;
import java.io.ByteArrayOutputStream;

/**
 * Moves the socket of a channel from Netty's event loop to a {@link Connection}, with the bytes
 * that Netty has read ahead. It then stays in the pipeline, and lets the connection close the
 * socket, because only that knows when no thread uses the file descriptor.
 */
@SuppressWarnings("FutureReturnValueIgnored")
final class ConnectionTakeover extends ChannelDuplexHandler {
  private final Connection connection;
  private final ByteArrayOutputStream readBytes = new ByteArrayOutputStream();
  private boolean isTakenOver;

  /** Must follow the {@link HandshakeHandler}, and be added while that completes. */
  ConnectionTakeover(Connection connection) {
    this.connection = connection;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    Channel channel = context.channel();
    channel.config().setAutoRead(false);
    channel.deregister().addListener(_ -> startConnection(channel));
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf bytes = (ByteBuf) message;
    readBytes.writeBytes(ByteBufUtil.getBytes(bytes));
    bytes.release();
  }

  @Override
  public void close(ChannelHandlerContext context, ChannelPromise promise) {
    if (isTakenOver) {
      context.channel().closeFuture().addListener(_ -> promise.trySuccess());
      connection.close();
    } else {
      context.close(promise);
    }
  }

  private void startConnection(Channel channel) {
    if (!channel.isOpen()) {
      return;
    }
    byte[] plaintext = takeReadBytes();
    SslHandler tlsHandler = channel.pipeline().get(SslHandler.class);
    TlsRecords tls = null;
    if (tlsHandler != null) {
      tls = new TlsRecords(tlsHandler.engine());
      // The handler passes on the bytes that it has not decrypted.
      channel.pipeline().remove(tlsHandler);
    }
    isTakenOver = true;
    connection.start(tls, plaintext, takeReadBytes());
  }

  private byte[] takeReadBytes() {
    byte[] bytes = readBytes.toByteArray();
    readBytes.reset();
    return bytes;
  }
}
