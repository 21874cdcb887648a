package io.ecstream.server.transport;

import io.ecstream.protocol.CertificateValidity;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.CorruptedFrameException;
import io.netty.handler.codec.DecoderException;
import io.netty.util.AttributeKey;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Closes a connection on any error, and logs at most one line per exception class in 10 s. */
@ChannelHandler.Sharable
final class ConnectionErrorHandler extends ChannelInboundHandlerAdapter {
  /** Set once the peer is known. */
  static final AttributeKey<String> PEER_ID = AttributeKey.valueOf("ecstream.peerId");

  /** The description of the first error, set before the connection is closed. */
  static final AttributeKey<String> ERROR = AttributeKey.valueOf("ecstream.error");

  private static final Logger LOGGER = LoggerFactory.getLogger(ConnectionErrorHandler.class);
  private static final long LOG_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final Map<Class<?>, Long> lastLogNanos = new ConcurrentHashMap<>();
  private final TransportMetrics metrics;

  ConnectionErrorHandler(TransportMetrics metrics) {
    this.metrics = metrics;
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored")
  public void exceptionCaught(ChannelHandlerContext context, Throwable exception) {
    recordError(context.channel(), exception);
    // From the head of the pipeline: TLS would keep the socket open to flush a close_notify.
    context.pipeline().firstContext().close();
  }

  /** Counts and logs an error, after which the caller closes {@code channel}. Thread-safe. */
  void recordError(Channel channel, Throwable exception) {
    Throwable cause = exception.getCause();
    Throwable error = exception instanceof DecoderException && cause != null ? cause : exception;
    String description =
        error instanceof HandshakeException
            ? error.getMessage()
            : CertificateValidity.findHandshakeError(error).orElseGet(error::toString);
    channel.attr(ERROR).setIfAbsent(description);
    if (error instanceof CorruptedFrameException) {
      metrics.corruptFrames.increment();
    }
    metrics.connectionErrors.increment();
    if (tryStartLogInterval(error.getClass())) {
      String peerId = channel.attr(PEER_ID).get();
      LOGGER.warn(
          "Closing the connection with {} at {}: {}",
          peerId == null ? "a peer" : peerId,
          channel.remoteAddress(),
          description);
    }
  }

  private boolean tryStartLogInterval(Class<?> errorClass) {
    long nowNanos = System.nanoTime();
    Long previousNanos = lastLogNanos.putIfAbsent(errorClass, nowNanos);
    return previousNanos == null
        || (nowNanos - previousNanos >= LOG_INTERVAL_NANOS
            && lastLogNanos.replace(errorClass, previousNanos, nowNanos));
  }
}
