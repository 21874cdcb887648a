package io.ecstream.server.tables;

import io.ecstream.core.model.TableReference;
import io.ecstream.core.model.WeightTable;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The recent versions of the table in a sink's memory, by id. It has every version from that of the
 * sink's checkpoint on, and some earlier ones, which a sink that is behind may need.
 */
final class TableCache {
  private static final long MAX_EARLIER_BYTES = 32 << 20;

  /** {@code byteCount} is about the memory that the eviction of {@code table} frees. */
  private record Entry(WeightTable table, long byteCount) {}

  /** Oldest first. */
  private final SequencedMap<Long, Entry> entriesById = new LinkedHashMap<>();

  private long byteCount;
  private @Nullable WeightTable latest;

  /** Not among the entries, whose order is that of the versions: the import may be refused. */
  private @Nullable WeightTable imported;

  @Nullable WeightTable findTable(long id) {
    Entry entry = entriesById.get(id);
    if (entry != null) {
      return entry.table();
    }
    return imported != null && imported.getReference().id() == id ? imported : null;
  }

  /** Returns the version that the update chain has reached. */
  @Nullable WeightTable findLatest() {
    return latest;
  }

  @SuppressWarnings("ReferenceEquality") // Runs for every micro-batch.
  void recordLatest(@Nullable WeightTable table) {
    if (table != null && table != latest) {
      addTable(table);
    }
    latest = table;
  }

  /** Keeps {@code table} until the update chain reaches it, or until the next import. */
  void addImport(WeightTable table) {
    imported = table;
  }

  private void addTable(WeightTable table) {
    if (imported != null && imported.getReference().equals(table.getReference())) {
      imported = null;
    }
    removeEntry(table);
    WeightTable previous =
        entriesById.isEmpty() ? table : entriesById.lastEntry().getValue().table();
    if (!previous.sharesArraysWith(table)) {
      // After a rollback, a reset or a load, the earlier arrays stay until this version is evicted.
      removeEntry(previous);
      appendEntry(previous, previous.estimateAddedBytes() + previous.boundArrayBytes());
    }
    appendEntry(table, table.estimateAddedBytes());
  }

  /** {@code checkpointTable} is that of the sink's checkpoint, if it has one. */
  void evictTables(@Nullable TableReference checkpointTable) {
    while (byteCount > MAX_EARLIER_BYTES && entriesById.size() > 1) {
      WeightTable oldest = entriesById.firstEntry().getValue().table();
      if (oldest.getReference().equals(checkpointTable)) {
        return;
      }
      removeEntry(oldest);
    }
  }

  private void appendEntry(WeightTable table, long chargedBytes) {
    entriesById.putLast(table.getReference().id(), new Entry(table, chargedBytes));
    byteCount += chargedBytes;
  }

  private void removeEntry(WeightTable table) {
    Entry removed = entriesById.remove(table.getReference().id());
    byteCount -= removed == null ? 0 : removed.byteCount();
  }
}
