package io.ecstream.server.api;

import io.grpc.Context;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.util.concurrent.FastThreadLocal;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.function.LongSupplier;

/**
 * Tells a connection's client that its bytes keep arriving, while no message completes. The client
 * cannot see what its kernel has delivered, and gRPC reports only whole HTTP/2 frames, each of
 * which can take seconds on a congested link. So this is the first handler of the socket.
 */
final class ProgressReporter extends ChannelInboundHandlerAdapter {
  /** Far below a producer's timeout, and above the transfer time of a message on a fast link. */
  static final long INTERVAL_NANOS = 100_000_000;

  /** Pings are no progress. */
  static final int MIN_REPORTED_BYTES = 1024;

  private static final FastThreadLocal<ProgressReporter> CURRENT = new FastThreadLocal<>();

  private final LongSupplier getNanoTime;
  private final SequencedSet<Runnable> handlers = new LinkedHashSet<>();

  /** Whether bytes have arrived since the end of a message. */
  private boolean isReceiving;

  private long unreportedBytes;
  private long dueNanos;

  ProgressReporter(LongSupplier getNanoTime) {
    this.getNanoTime = getNanoTime;
  }

  /**
   * For a service method, which runs inside the read of its call's headers. A connection without a
   * reporter gets one that never reports.
   */
  static ProgressReporter getCurrent() {
    ProgressReporter reporter = CURRENT.get();
    return reporter == null ? new ProgressReporter(() -> 0) : reporter;
  }

  /**
   * Keeps {@code handler}, which must not block, until the current call ends. Each report goes to
   * the oldest handler only.
   */
  synchronized void addHandler(Runnable handler) {
    handlers.add(handler);
    Context.current().addListener(_ -> removeHandler(handler), Runnable::run);
  }

  synchronized void recordMessageEnd() {
    isReceiving = false;
    unreportedBytes = 0;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    recordBytes(((ByteBuf) message).readableBytes());
    CURRENT.set(this);
    try {
      context.fireChannelRead(message);
    } finally {
      CURRENT.set(null);
    }
    reportIfDue();
  }

  private synchronized void removeHandler(Runnable handler) {
    handlers.remove(handler);
  }

  private synchronized void recordBytes(int byteCount) {
    if (!isReceiving && !handlers.isEmpty()) {
      isReceiving = true;
      dueNanos = getNanoTime.getAsLong() + INTERVAL_NANOS;
    }
    unreportedBytes += isReceiving ? byteCount : 0;
  }

  private synchronized void reportIfDue() {
    if (unreportedBytes < MIN_REPORTED_BYTES || handlers.isEmpty()) {
      return;
    }
    long nowNanos = getNanoTime.getAsLong();
    if (nowNanos - dueNanos >= 0) {
      unreportedBytes = 0;
      dueNanos = nowNanos + INTERVAL_NANOS;
      handlers.getFirst().run();
    }
  }
}
