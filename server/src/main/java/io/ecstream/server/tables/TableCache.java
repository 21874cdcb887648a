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
  static final long MAX_EARLIER_BYTES = 32 << 20;

  /**
   * A cached version.
   *
   * @param firstBatch the position of the update chain when it last reached {@code table}
   * @param byteCount about the memory that the eviction of {@code table} frees
   */
  private record Entry(WeightTable table, long firstBatch, long byteCount) {}

  /** Oldest first. */
  private final SequencedMap<Long, Entry> entriesById = new LinkedHashMap<>();

  private long byteCount;
  private @Nullable WeightTable latest;
  private long chainBatch;

  /** Not among the entries, whose order is that of the versions: the import may be refused. */
  private @Nullable WeightTable imported;

  @Nullable WeightTable findTable(long id) {
    Entry entry = entriesById.get(id);
    if (entry != null) {
      return entry.table();
    }
    return imported != null && imported.getReference().id() == id ? imported : null;
  }

  /** Returns the memory beside the arrays of the latest version. */
  long getByteCount() {
    return byteCount + (imported == null ? 0 : imported.boundArrayBytes() / 2);
  }

  /** Returns the version that the update chain has reached. */
  @Nullable WeightTable findLatest() {
    return latest;
  }

  /** The update chain has reached the model that scores {@code batch}. */
  void setChainBatch(long batch) {
    chainBatch = batch;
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
    Entry last = entriesById.isEmpty() ? null : entriesById.lastEntry().getValue();
    if (last != null && !last.table().sharesArraysWith(table)) {
      // After a rollback, a reset or a load, the earlier arrays stay until this version is evicted.
      WeightTable previous = last.table();
      removeEntry(previous);
      appendEntry(
          new Entry(
              previous,
              last.firstBatch(),
              previous.estimateAddedBytes() + previous.boundArrayBytes()));
    }
    appendEntry(new Entry(table, chainBatch, table.estimateAddedBytes()));
  }

  /**
   * Keeps {@code checkpointTable}, which is null while no weight is set, and the versions of the
   * micro-batches in flight from {@code checkpointBatch} on. Later checkpoints will name those.
   */
  void evictTables(@Nullable TableReference checkpointTable, long checkpointBatch) {
    while (byteCount > MAX_EARLIER_BYTES && entriesById.size() > 1) {
      Entry oldest = entriesById.firstEntry().getValue();
      // A version is beyond chainBatch if the sink has returned to recompute results.
      boolean isInFlight =
          oldest.firstBatch() > checkpointBatch && oldest.firstBatch() <= chainBatch;
      if (isInFlight || oldest.table().getReference().equals(checkpointTable)) {
        return;
      }
      removeEntry(oldest.table());
    }
  }

  private void appendEntry(Entry entry) {
    entriesById.putLast(entry.table().getReference().id(), entry);
    byteCount += entry.byteCount();
  }

  private void removeEntry(WeightTable table) {
    Entry removed = entriesById.remove(table.getReference().id());
    byteCount -= removed == null ? 0 : removed.byteCount();
  }
}
