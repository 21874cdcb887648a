package io.ecstream.client;

import io.grpc.CallOptions;
import io.grpc.ClientStreamTracer;
import io.grpc.Metadata;
import java.util.concurrent.atomic.AtomicBoolean;

/** Follows the bytes of the incomplete response of one streaming call. Thread-safe. */
final class ResponseProgress extends ClientStreamTracer {
  private final AtomicBoolean hasNewBytes = new AtomicBoolean();

  CallOptions createCallOptions() {
    return CallOptions.DEFAULT.withStreamTracerFactory(
        new Factory() {
          @Override
          public ClientStreamTracer newClientStreamTracer(StreamInfo info, Metadata headers) {
            return ResponseProgress.this;
          }
        });
  }

  /** Returns whether that response has grown since the previous call of this method. */
  boolean pollProgress() {
    return hasNewBytes.getAndSet(false);
  }

  @Override
  public void inboundWireSize(long byteCount) {
    hasNewBytes.lazySet(true);
  }

  @Override
  public void inboundMessageRead(int sequenceNumber, long wireBytes, long uncompressedBytes) {
    hasNewBytes.lazySet(false);
  }
}
