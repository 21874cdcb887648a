package io.ecstream.protocol;

import com.google.common.base.Suppliers;
import com.google.protobuf.ByteString;
import io.ecstream.protocol.v1.EventColumns;
import java.nio.ByteBuffer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads by row the fields of {@link EventColumns} that results repeat. Thread-safe. The numeric
 * accessors allocate nothing.
 */
public final class EventView {
  private final EventColumns events;
  private final ByteBuffer eventIds;
  private final ByteBuffer textIdLengths;
  private final ByteBuffer labels;
  private final ByteBuffer servedPredictions;
  private final Supplier<int[]> streamOffsets;
  private final Supplier<int[]> textIdOffsets;

  /** The column lengths of {@code events} must be consistent. */
  public EventView(EventColumns events) {
    this.events = events;
    eventIds = Columns.viewColumn(events.getEventIds());
    textIdLengths = Columns.viewColumn(events.getTextIdLengths());
    labels = Columns.viewColumn(events.getLabels());
    servedPredictions = Columns.viewColumn(events.getServedPredictions());
    streamOffsets = Suppliers.memoize(() -> computeOffsets(events.getStreamLengths()))::get;
    textIdOffsets = Suppliers.memoize(() -> computeOffsets(events.getTextIdLengths()))::get;
  }

  public String getStream(int row) {
    return readText(events.getStreamNames(), streamOffsets.get(), row);
  }

  public boolean hasTextId(int row) {
    return textIdLengths.hasRemaining() && textIdLengths.getChar(row * Character.BYTES) > 0;
  }

  /** Returns the text id, or null if the id is an integer. */
  public @Nullable String findTextId(int row) {
    return hasTextId(row) ? readText(events.getTextIds(), textIdOffsets.get(), row) : null;
  }

  /**
   * Returns the integer id.
   *
   * @throws TextIdException if the id is text
   */
  public long getEventId(int row) {
    return TextIdException.requireIntegerId(eventIds.getLong(row * Long.BYTES), findTextId(row));
  }

  /** Returns the text id, or the integer id in decimal. */
  public String formatId(int row) {
    String textId = findTextId(row);
    return textId == null ? Long.toString(getEventId(row)) : textId;
  }

  /** Returns the label, or NaN if there is none. */
  public double getLabel(int row) {
    return labels.getDouble(row * Double.BYTES);
  }

  /** Returns the served prediction, or NaN if there is none. */
  public double getServedPrediction(int row) {
    return servedPredictions.hasRemaining()
        ? servedPredictions.getDouble(row * Double.BYTES)
        : Double.NaN;
  }

  /** Like {@link Columns#sliceEvents}, in a time that does not depend on {@code firstRow}. */
  public EventColumns sliceEvents(int firstRow, int rowCount) {
    int textIdOffset = textIdLengths.hasRemaining() ? textIdOffsets.get()[firstRow] : 0;
    return Columns.sliceRows(
        events, firstRow, rowCount, streamOffsets.get()[firstRow], textIdOffset);
  }

  private static String readText(ByteString bytes, int[] offsets, int row) {
    return bytes.substring(offsets[row], offsets[row + 1]).toStringUtf8();
  }

  /** Returns the start of each row's text, and then the end of the last. */
  public static int[] computeOffsets(ByteString lengthColumn) {
    ByteBuffer lengths = Columns.viewColumn(lengthColumn);
    int[] offsets = new int[lengths.remaining() / Character.BYTES + 1];
    for (int row = 1; row < offsets.length; row++) {
      offsets[row] = offsets[row - 1] + lengths.getChar();
    }
    return offsets;
  }
}
