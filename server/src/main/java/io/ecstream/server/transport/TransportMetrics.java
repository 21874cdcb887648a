package io.ecstream.server.transport;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.concurrent.atomic.LongAdder;

/** Counters of the traffic between nodes. Bytes are those of message frames, before TLS. */
final class TransportMetrics {
  final LongAdder sentBytes;
  final LongAdder receivedBytes;
  final LongAdder droppedBytes;
  final LongAdder connectionErrors;
  final LongAdder corruptFrames;

  TransportMetrics(MeterRegistry registry) {
    sentBytes = registerCounter(registry, "sent.bytes", "Bytes written to other nodes");
    receivedBytes = registerCounter(registry, "received.bytes", "Bytes read from other nodes");
    droppedBytes =
        registerCounter(
            registry, "dropped.bytes", "Bytes not sent: no connection, or a full send queue");
    connectionErrors =
        registerCounter(registry, "errors", "Connections that were refused or closed on an error");
    corruptFrames = registerCounter(registry, "corrupt.frames", "Frames that failed verification");
  }

  private static LongAdder registerCounter(
      MeterRegistry registry, String name, String description) {
    LongAdder counter = new LongAdder();
    FunctionCounter.builder("ecstream.transport." + name, counter, LongAdder::sum)
        .description(description)
        .register(registry);
    return counter;
  }
}
