package io.ecstream.server.api;

import io.grpc.Metadata;
import io.grpc.ServerStreamTracer;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;

/** Counts the bytes of the gRPC messages from and to clients, without framing and before TLS. */
public final class ApiTrafficMetrics extends ServerStreamTracer.Factory {
  private final Counter receivedBytes;
  private final Counter sentBytes;

  public ApiTrafficMetrics(MeterRegistry registry) {
    receivedBytes =
        Counter.builder("ecstream.api.received.bytes")
            .description("Bytes read from clients")
            .register(registry);
    sentBytes =
        Counter.builder("ecstream.api.sent.bytes")
            .description("Bytes written to clients")
            .register(registry);
  }

  @Override
  public ServerStreamTracer newServerStreamTracer(String fullMethodName, Metadata headers) {
    return new ServerStreamTracer() {
      @Override
      public void inboundWireSize(long bytes) {
        receivedBytes.increment((double) bytes);
      }

      @Override
      public void outboundWireSize(long bytes) {
        sentBytes.increment((double) bytes);
      }
    };
  }
}
