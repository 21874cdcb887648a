package io.ecstream.cli.csv;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The values that distinguish a row from others, but are not part of its event.
 *
 * @param columnHashes one for each compared column; 0 for a missing value
 * @param ambiguousNumbers the compared values that have a second reading, by ascending index
 * @param textHashes one for each text column, of its exact characters; 0 for a blank field
 * @param otherKeys the row's key under each other set of stream, id and label columns
 */
@SuppressWarnings("ArrayRecordComponent")
public record RowIdentity(
    long line,
    long[] columnHashes,
    List<AmbiguousNumber> ambiguousNumbers,
    long[] textHashes,
    List<KeyFields> otherKeys) {
  /**
   * A value such as 1,250, which {@code columnHashes[index]} covers as a fraction.
   *
   * @param groupedHash its hash if {@code separator} is a thousands mark
   * @param isGrouped whether the input is known to use {@code separator} as its thousands mark
   */
  public record AmbiguousNumber(int index, char separator, long groupedHash, boolean isGrouped) {}

  /**
   * {@code eventId} is null if the row has no valid id in these columns, and {@code label} is NaN
   * if it has no valid label.
   */
  public record KeyFields(
      String stream, @Nullable String eventId, boolean hasLabel, double label) {}
}
