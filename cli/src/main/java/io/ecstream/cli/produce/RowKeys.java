package io.ecstream.cli.produce;

import io.ecstream.cli.csv.IdParser;
import io.ecstream.cli.csv.RowIdentity;
import io.ecstream.cli.index.EventKey;
import io.ecstream.cli.index.IdSpellings;
import io.ecstream.cli.index.KeyVariant;
import io.ecstream.cli.index.KeyVariant.Kind;
import io.ecstream.protocol.EventView;
import io.ecstream.protocol.v1.EventColumns;
import java.util.ArrayList;
import java.util.List;

/** Lists the other keys under which the rows of one block may have been sent. */
final class RowKeys {
  /** One of the other layouts, and the hash of each event's fields with its streams and ids. */
  @SuppressWarnings("ArrayRecordComponent")
  private record OtherColumns(Kind kind, int layoutIndex, int columnsHash, long[] fieldsHashes) {}

  private final EventView view;
  private final List<RowIdentity> identities;
  private final IdSpellings spellings;
  private final int columnsHash;
  private final List<OtherColumns> otherColumns = new ArrayList<>();

  /** {@code spellings} are those of the indexed ids. */
  RowKeys(
      InputLayout layout,
      EventColumns events,
      List<RowIdentity> identities,
      IdSpellings spellings) {
    this.identities = identities;
    this.spellings = spellings;
    view = new EventView(events);
    columnsHash = layout.hashKeyColumns();
    for (int index = 0; !identities.isEmpty() && index < layout.getOtherLayouts().size(); index++) {
      InputLayout other = layout.getOtherLayouts().get(index);
      if (other.hasIdColumn() && !other.hasSameKeyColumns(layout)) {
        long[] hashes =
            EventChecksums.hashEvents(layout.selectOtherKeys(events, identities, index, 0));
        Kind kind = other.hasSameIdColumn(layout) ? Kind.OTHER_COLUMNS : Kind.OTHER_ID_COLUMN;
        otherColumns.add(new OtherColumns(kind, index, other.hashKeyColumns(), hashes));
      }
    }
  }

  /** {@code ownKey} and {@code fieldsHash} are those of the event at {@code row}. */
  List<KeyVariant> listVariants(int row, EventKey ownKey, long fieldsHash) {
    if (otherColumns.isEmpty() && spellings.equals(IdSpellings.NONE) && !view.hasTextId(row)) {
      return List.of();
    }
    List<KeyVariant> variants = new ArrayList<>();
    double label = view.getLabel(row);
    for (OtherColumns other : otherColumns) {
      RowIdentity.KeyFields fields = identities.get(row).otherKeys().get(other.layoutIndex());
      String id = fields.eventId();
      EventKey key = id == null ? ownKey : EventKey.hashFields(fields.stream(), id, label);
      if (!key.equals(ownKey)) {
        variants.add(
            new KeyVariant(other.kind(), key, other.fieldsHashes()[row], other.columnsHash()));
      }
    }
    String ownId = view.formatId(row);
    Long value =
        view.hasTextId(row) ? IdParser.findIntegerValue(ownId) : (Long) view.getEventId(row);
    if (value != null) {
      for (String id : spellings.listOtherIds(value, ownId)) {
        EventKey key = EventKey.hashFields(view.getStream(row), id, label);
        variants.add(new KeyVariant(Kind.OTHER_SPELLING, key, fieldsHash, columnsHash));
      }
    }
    return List.copyOf(variants);
  }
}
