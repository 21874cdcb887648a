package io.ecstream.server.source;

import com.google.protobuf.ByteString;
import io.ecstream.protocol.Columns;
import io.ecstream.protocol.v1.EventColumns;
import io.ecstream.server.runtime.Protobufs;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;

/** Packs whole requests into payloads of at most one micro-batch. */
final class MicroBatcher {
  private static final long LINGER_NANOS = 1_000_000;

  private final int eventLimit;
  private final BiConsumer<List<AdmittedRequest>, ByteString> output;
  private final List<AdmittedRequest> requests = new ArrayList<>();
  private final List<ByteString> payloads = new ArrayList<>();
  private int eventCount;

  MicroBatcher(int eventLimit, BiConsumer<List<AdmittedRequest>, ByteString> output) {
    this.eventLimit = eventLimit;
    this.output = output;
  }

  void addRequest(AdmittedRequest request, ByteString payload) {
    if (eventCount + request.range().getEventCount() > eventLimit) {
      sealBatch();
    }
    requests.add(request);
    payloads.add(payload);
    eventCount += request.range().getEventCount();
    if (eventCount == eventLimit) {
      sealBatch();
    }
  }

  /** Seals a partial micro-batch once it has lingered, or at once if nothing else is in flight. */
  void poll(long nowNanos, boolean isWriterIdle) {
    if (!requests.isEmpty()
        && (isWriterIdle || nowNanos - requests.getFirst().arrivalNanos() >= LINGER_NANOS)) {
      sealBatch();
    }
  }

  private void sealBatch() {
    ByteString payload = payloads.size() == 1 ? payloads.getFirst() : concatenatePayloads();
    output.accept(List.copyOf(requests), payload);
    requests.clear();
    payloads.clear();
    eventCount = 0;
  }

  private ByteString concatenatePayloads() {
    return Columns.concatenateEvents(
            payloads.stream()
                .map(payload -> Protobufs.parseMessage(EventColumns.parser(), payload))
                .toList())
        .toByteString();
  }
}
