package io.ecstream.client;

import io.grpc.CallOptions;
import io.grpc.ClientStreamTracer;
import io.grpc.Metadata;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/** When one unary call has last sent or received a part of a message. For the I/O thread. */
final class TransferProgress {
  private final LongSupplier getBulkWriteCount;
  private final AtomicLong receivedBytes = new AtomicLong();
  private long previousCount;
  private boolean hasProgress;
  private long progressNanos;

  /** {@code getBulkWriteCount} reads the {@link SendMonitor} of the call's connection. */
  TransferProgress(LongSupplier getBulkWriteCount) {
    this.getBulkWriteCount = getBulkWriteCount;
    previousCount = getBulkWriteCount.getAsLong();
  }

  CallOptions createCallOptions() {
    ClientStreamTracer tracer =
        new ClientStreamTracer() {
          @Override
          public void inboundWireSize(long byteCount) {
            receivedBytes.addAndGet(byteCount);
          }
        };
    return CallOptions.DEFAULT.withStreamTracerFactory(
        new ClientStreamTracer.Factory() {
          @Override
          public ClientStreamTracer newClientStreamTracer(
              ClientStreamTracer.StreamInfo info, Metadata headers) {
            return tracer;
          }
        });
  }

  /** Returns whether there was progress since the previous call of this method. */
  boolean pollProgress() {
    long count = getBulkWriteCount.getAsLong() + receivedBytes.get();
    if (count == previousCount) {
      return false;
    }
    previousCount = count;
    hasProgress = true;
    progressNanos = System.nanoTime();
    return true;
  }

  boolean hasProgressWithin(Duration duration) {
    return hasProgress
        && Duration.ofNanos(System.nanoTime() - progressNanos).compareTo(duration) <= 0;
  }
}
