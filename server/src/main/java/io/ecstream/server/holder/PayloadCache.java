package io.ecstream.server.holder;

import com.google.protobuf.ByteString;
import io.ecstream.server.wire.RecordId;
import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Payloads in memory. A <em>due</em> one awaits its dispatch or training on this node, and stays
 * until then, because under a backlog the oldest is needed first. A <em>spare</em> one is any other
 * copy or has been used, so only a hedge needs it, and the oldest is evicted (journal/runs.md).
 */
final class PayloadCache {
  private static final class Tier {
    final LinkedHashMap<RecordId, ByteString> payloads = new LinkedHashMap<>();
    long byteCount;

    void addPayload(RecordId id, ByteString payload) {
      payloads.put(id, payload);
      byteCount += payload.size();
    }

    void removePayload(RecordId id) {
      ByteString payload = payloads.remove(id);
      byteCount -= payload == null ? 0 : payload.size();
    }
  }

  private final Tier due = new Tier();
  private final Tier spare = new Tier();
  private final long maxBytes;

  /** New records may take half of {@code maxBytes}, and spare ones an eighth. */
  PayloadCache(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  @Nullable ByteString findPayload(RecordId id) {
    return due.payloads.getOrDefault(id, spare.payloads.get(id));
  }

  boolean canAddNewRecord() {
    return due.byteCount < maxBytes / 2;
  }

  boolean canReadAhead() {
    return due.byteCount < maxBytes * 3 / 4;
  }

  void addPayload(RecordId id, ByteString payload, boolean isDue) {
    removePayload(id);
    (isDue ? due : spare).addPayload(id, payload);
    while (spare.byteCount > maxBytes / 8 && spare.payloads.size() > 1) {
      spare.removePayload(spare.payloads.firstEntry().getKey());
    }
  }

  void removePayload(RecordId id) {
    due.removePayload(id);
    spare.removePayload(id);
  }
}
