package io.ecstream.server.holder;

import static io.ecstream.server.runtime.Timeouts.PAYLOAD_FETCH_TIMEOUT_NANOS;
import static io.ecstream.server.runtime.Timeouts.REPAIR_WRITE_TIMEOUT_NANOS;

import io.ecstream.server.runtime.Environment;
import io.ecstream.server.runtime.Interval;
import io.ecstream.server.storage.RecordLog;
import io.ecstream.server.wire.FetchRecord;
import io.ecstream.server.wire.NodeMessage;
import io.ecstream.server.wire.RecordId;
import io.ecstream.server.wire.RecordReference;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Fetches from the other holder the committed records that this node should hold but lacks. */
final class PayloadRepair {
  private static final Logger LOGGER = LoggerFactory.getLogger(PayloadRepair.class);
  private static final int MAX_REQUESTED_COUNT = 16;

  private record Request(RecordReference record, long sentNanos) {}

  private final Environment environment;
  private final RecordLog log;
  private final LinkedHashMap<RecordId, RecordReference> queue = new LinkedHashMap<>();
  private final LinkedHashMap<RecordId, Request> requests = new LinkedHashMap<>();

  /** Records that have arrived, and whose append has not completed. */
  private final Set<RecordId> syncingIds = new HashSet<>();

  private final Interval warningInterval = Interval.ofMillis(10_000);
  private long arrivalNanos;

  /** Since when a write has been due without any succeeding; null if none is due. */
  private @Nullable Long writeStartNanos;

  PayloadRepair(Environment environment, RecordLog log) {
    this.environment = environment;
    this.log = log;
    arrivalNanos = environment.getNanoTime();
  }

  int getMissingCount() {
    return queue.size() + requests.size() + syncingIds.size();
  }

  /** Returns whether records are missing, and the disk is full, fails or hangs. */
  boolean isBlocked(long nowNanos) {
    return writeStartNanos != null && nowNanos - writeStartNanos > REPAIR_WRITE_TIMEOUT_NANOS;
  }

  /** Starts the repair of {@code record}, or updates its holders if the repair has started. */
  void addRecord(RecordReference record) {
    syncingIds.remove(record.getId());
    Request request = requests.get(record.getId());
    if (request == null) {
      queue.put(record.getId(), record);
    } else {
      requests.put(record.getId(), new Request(record, request.sentNanos()));
    }
  }

  /** Stops requesting a record whose append has started. It counts as missing until its sync. */
  void markSyncing(RecordId id) {
    removeRecord(id);
    syncingIds.add(id);
    arrivalNanos = environment.getNanoTime();
    writeStartNanos = Objects.requireNonNullElse(writeStartNanos, arrivalNanos);
  }

  void markSynced(RecordId id) {
    if (syncingIds.contains(id)) {
      writeStartNanos = null;
    }
    removeRecord(id);
  }

  void removeRecord(RecordId id) {
    queue.remove(id);
    requests.remove(id);
    syncingIds.remove(id);
  }

  void poll(long nowNanos) {
    if (getMissingCount() == 0) {
      writeStartNanos = null;
      return;
    }
    boolean isWritable = log.isWritable();
    if (!isWritable || !syncingIds.isEmpty()) {
      writeStartNanos = Objects.requireNonNullElse(writeStartNanos, nowNanos);
    }
    expireRequests(nowNanos);
    // A blocked disk is probed with one record per timeout.
    boolean isBlocked = isBlocked(nowNanos);
    if (isWritable && (!isBlocked || nowNanos - arrivalNanos > PAYLOAD_FETCH_TIMEOUT_NANOS)) {
      sendRequests(isBlocked ? 1 - syncingIds.size() : MAX_REQUESTED_COUNT, nowNanos);
    }
  }

  /** On a slow link, the answers queue behind each other, so each arrival restarts the timeout. */
  private void expireRequests(long nowNanos) {
    while (!requests.isEmpty()
        && nowNanos - arrivalNanos > PAYLOAD_FETCH_TIMEOUT_NANOS
        && nowNanos - requests.firstEntry().getValue().sentNanos() > PAYLOAD_FETCH_TIMEOUT_NANOS) {
      RecordReference record = requests.pollFirstEntry().getValue().record();
      addRecord(record);
      if (warningInterval.tryRestart(nowNanos)) {
        LOGGER.warn(
            "{} retained payload records are missing here, and the holders {} have not supplied them yet",
            getMissingCount(),
            record.getHolderIdsList());
      }
    }
  }

  private void sendRequests(int maxRequestedCount, long nowNanos) {
    while (requests.size() < maxRequestedCount && !queue.isEmpty()) {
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
