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

  /** Oldest first. */
  private final SequencedMap<Long, WeightTable> tablesById = new LinkedHashMap<>();

  private long byteCount;
  private @Nullable WeightTable latest;

  @Nullable WeightTable findTable(long id) {
    return tablesById.get(id);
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

  /** Keeps {@code table} at least until the next {@link #evictTables}. */
  void addTable(WeightTable table) {
    WeightTable replaced = tablesById.putLast(table.getReference().id(), table);
    byteCount +=
        table.estimateAddedBytes() - (replaced == null ? 0 : replaced.estimateAddedBytes());
  }

  /** {@code checkpointTable} is that of the sink's checkpoint, if it has one. */
  void evictTables(@Nullable TableReference checkpointTable) {
    while (byteCount > MAX_EARLIER_BYTES && tablesById.size() > 1) {
      WeightTable oldest = tablesById.firstEntry().getValue();
      if (oldest.getReference().equals(checkpointTable)) {
        return;
      }
      tablesById.pollFirstEntry();
      byteCount -= oldest.estimateAddedBytes();
    }
  }
}
