package io.ecstream.server.holder;

import static io.ecstream.server.runtime.Timeouts.PAYLOAD_FETCH_TIMEOUT_NANOS;

import io.ecstream.server.runtime.Environment;
import io.ecstream.server.runtime.Interval;
import io.ecstream.server.wire.FetchRecord;
import io.ecstream.server.wire.NodeMessage;
import io.ecstream.server.wire.RecordId;
import io.ecstream.server.wire.RecordReference;
import io.micrometer.core.instrument.Gauge;
import java.util.LinkedHashMap;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Fetches from the other holder the committed records that this node should hold but lacks. */
final class PayloadRepair {
  private static final Logger LOGGER = LoggerFactory.getLogger(PayloadRepair.class);
  private static final int MAX_REQUESTED_COUNT = 16;

  private record Request(RecordReference record, long sentNanos) {}

  private final Environment environment;
  private final LinkedHashMap<RecordId, RecordReference> queue = new LinkedHashMap<>();
  private final LinkedHashMap<RecordId, Request> requests = new LinkedHashMap<>();
  private final Interval warningInterval = Interval.ofMillis(10_000);

  PayloadRepair(Environment environment) {
    this.environment = environment;
    Gauge.builder("ecstream.holder.missing.records", () -> queue.size() + requests.size())
        .description("Retained records of which this node must regain its copy")
        .register(environment.getMeterRegistry());
  }

  /** Starts the repair of {@code record}, or updates its holders if the repair has started. */
  void addRecord(RecordReference record) {
    Request request = requests.get(record.getId());
    if (request == null) {
      queue.put(record.getId(), record);
    } else {
      requests.put(record.getId(), new Request(record, request.sentNanos()));
    }
  }

  void removeRecord(RecordId id) {
    queue.remove(id);
    requests.remove(id);
  }

  void poll(long nowNanos) {
    while (!requests.isEmpty()
        && nowNanos - requests.firstEntry().getValue().sentNanos() > PAYLOAD_FETCH_TIMEOUT_NANOS) {
      RecordReference record = requests.pollFirstEntry().getValue().record();
      addRecord(record);
      if (warningInterval.tryRestart(nowNanos)) {
        LOGGER.warn(
            "{} retained payload records are missing here, and the holders {} have not supplied them yet",
            queue.size() + requests.size(),
            record.getHolderIdsList());
      }
    }
    while (requests.size() < MAX_REQUESTED_COUNT && !queue.isEmpty()) {
      Map.Entry<RecordId, RecordReference> next = queue.pollFirstEntry();
      requests.put(next.getKey(), new Request(next.getValue(), nowNanos));
      NodeMessage message =
          NodeMessage.newBuilder()
              .setFetchRecord(FetchRecord.newBuilder().setId(next.getKey()))
              .build();
      for (String holderId : next.getValue().getHolderIdsList()) {
        if (!holderId.equals(environment.getNodeId())) {
          environment.getNetwork().send(holderId, message);
        }
      }
    }
  }
}
