package io.ecstream.cli.produce;

import com.google.protobuf.ByteString;
import io.ecstream.cli.csv.RowIdentity;
import io.ecstream.core.numeric.LittleEndian;
import io.ecstream.protocol.EventView;
import io.ecstream.protocol.v1.EventColumns;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * Running hashes of the keys of an input, under each set of stream, id and label columns that it
 * can be read with. So a cursor is compared under its own columns, whichever ones the reader has.
 */
final class KeyDigests {
  private final InputLayout layout;

  /** These maps and this set have {@code layout} and its other layouts. */
  private final Map<InputLayout, PrefixDigest> idDigests = new HashMap<>();

  private final Map<InputLayout, LabelPresenceDigest> labelDigests = new HashMap<>();
  private final Set<InputLayout> layoutsLackingLabels = new HashSet<>();

  /** The caller adds the events of {@code layout} to {@code digest}. */
  KeyDigests(InputLayout layout, PrefixDigest digest) {
    this.layout = layout;
    idDigests.put(layout, digest);
    labelDigests.put(layout, new LabelPresenceDigest());
    for (InputLayout other : layout.getOtherLayouts()) {
      idDigests.put(other, other.hasSameKeyColumns(layout) ? digest : new PrefixDigest());
      labelDigests.put(other, new LabelPresenceDigest());
    }
  }

  /** The first of {@code events} has the index {@code firstIndex}. */
  void addEvents(EventColumns events, List<RowIdentity> rows, long firstIndex) {
    getLabelDigest(layout).addEvents(events);
    List<InputLayout> others = layout.getOtherLayouts();
    if (others.isEmpty()) {
      return;
    }
    EventView view = new EventView(events);
    int currentIndex = others.indexOf(layout.getCurrentLayout());
    for (int row = 0; row < rows.size(); row++) {
      List<RowIdentity.KeyFields> keys = rows.get(row).otherKeys();
      boolean hasLabel = !Double.isNaN(view.getLabel(row));
      boolean hasCurrentLabel = currentIndex < 0 ? hasLabel : keys.get(currentIndex).hasLabel();
      if (hasCurrentLabel && !hasLabel) {
        layoutsLackingLabels.add(layout);
      }
      for (int index = 0; index < others.size(); index++) {
        getLabelDigest(others.get(index)).addRow(keys.get(index).hasLabel());
        if (hasCurrentLabel && !keys.get(index).hasLabel()) {
          layoutsLackingLabels.add(others.get(index));
        }
      }
    }
    for (int index = 0; index < others.size(); index++) {
      if (others.get(index).hasIdColumn() && !others.get(index).hasSameKeyColumns(layout)) {
        ByteBuffer labels = LittleEndian.allocateBytes(rows.size() * Double.BYTES);
        for (RowIdentity row : rows) {
          labels.putDouble(row.otherKeys().get(index).label());
        }
        EventColumns relabelled =
            events.toBuilder().setLabels(ByteString.copyFrom(labels.flip())).build();
        Objects.requireNonNull(idDigests.get(others.get(index)))
            .addEvents(layout.selectOtherKeys(relabelled, rows, index, firstIndex));
      }
    }
  }

  long getLabelPresenceHash() {
    return getLabelDigest(layout).getHash();
  }

  /** Returns whether an event has no label, although its row has one under the current columns. */
  boolean lacksCurrentLabel() {
    return layoutsLackingLabels.contains(layout);
  }

  /**
   * Returns whether {@code cursor} is known to have the streams and ids of the events. Those of an
   * earlier job's columns may not be unique, so they count only if the values are equal too.
   */
  boolean matchesIds(InputCursor cursor, boolean hasSameAddedFeatures) {
    InputLayout sent = layout.findSentLayout(cursor);
    ByteString idsHash = cursor.idsHash();
    // A column that the input lacks may have been renamed.
    return idDigests.entrySet().stream()
        .filter(entry -> entry.getKey().hasIdColumn())
        .filter(entry -> !sent.hasIdColumn() || entry.getKey().hasSameIdColumn(sent))
        .filter(
            entry ->
                entry.getKey().hasSameKeyColumns(layout.getCurrentLayout())
                    || (hasSameAddedFeatures
                        && entry.getValue().computeHash().equals(cursor.prefixHash())))
        .anyMatch(entry -> entry.getValue().computeIdsHash().equals(idsHash));
  }

  /** Returns whether an event is known to have gained or lost a label since {@code cursor}. */
  boolean hasOtherLabelledRows(InputCursor cursor) {
    InputLayout sent = layout.findSentLayout(cursor);
    InputLayout compared = sent.hasLabelColumn() ? sent : layout.getCurrentLayout();
    Long sentHash = cursor.labelPresenceHash();
    return layoutsLackingLabels.contains(compared)
        || (sentHash != null && sentHash != getLabelDigest(compared).getHash());
  }

  private LabelPresenceDigest getLabelDigest(InputLayout key) {
    return Objects.requireNonNull(labelDigests.get(key));
  }
}
