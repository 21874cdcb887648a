package io.ecstream.server.holder;

import com.google.protobuf.ByteString;
import io.ecstream.server.runtime.MemoryBudget;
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
  private final MemoryBudget budget;

  /** New records may take half of the limit of {@code budget}, and spare ones an eighth. */
  PayloadCache(MemoryBudget budget) {
    this.budget = budget;
  }

  @Nullable ByteString findPayload(RecordId id) {
    return due.payloads.getOrDefault(id, spare.payloads.get(id));
  }

  boolean canAddNewRecord() {
    return due.byteCount < budget.getLimitBytes() / 2;
  }

  boolean canReadAhead() {
    return due.byteCount < budget.getLimitBytes() * 3 / 4;
  }

  void addPayload(RecordId id, ByteString payload, boolean isDue) {
    removePayload(id);
    (isDue ? due : spare).addPayload(id, payload);
    while (spare.byteCount > budget.getLimitBytes() / 8 && spare.payloads.size() > 1) {
      spare.removePayload(spare.payloads.firstEntry().getKey());
    }
    budget.setBytes(due.byteCount + spare.byteCount);
  }

  void removePayload(RecordId id) {
    due.removePayload(id);
    spare.removePayload(id);
    budget.setBytes(due.byteCount + spare.byteCount);
  }
}
