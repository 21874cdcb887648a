package io.ecstream.cli.csv;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The values that distinguish a row from others, but are not part of its event.
 *
 * @param columnHashes one for each compared column; 0 for a missing value
 * @param textHashes one for each text column, of its exact characters; 0 for a blank field
 * @param otherKeys the row's key under each other set of stream, id and label columns
 */
@SuppressWarnings("ArrayRecordComponent")
public record RowIdentity(
    long line, long[] columnHashes, long[] textHashes, List<KeyFields> otherKeys) {
  /**
   * {@code eventId} is null if the row has no valid id in these columns, and {@code label} is NaN
   * if it has no valid label.
   */
  public record KeyFields(
      String stream, @Nullable String eventId, boolean hasLabel, double label) {}
}
