package io.ecstream.cli.csv;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import com.google.common.math.LongMath;
import com.google.protobuf.ByteString;
import io.ecstream.cli.csv.EventParser.ParsedBlock;
import io.ecstream.cli.csv.TotalsSumCheck.TotalsRow;
import io.ecstream.core.numeric.LittleEndian;
import io.ecstream.protocol.Columns;
import io.ecstream.protocol.v1.EventColumns;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Applies the rules that depend on a row's index to the parsed blocks of an input, in order. */
final class RowSequencer {
  private final CsvHeader header;
  private final int idColumn;
  private final CommittedPrefix prefix;
  private final TotalsSumCheck sumCheck;
  private final RangeSet<Long> emptyIdIndexes = TreeRangeSet.create();
  private long eventCount;
  private long skippedRowCount;
  private long nonemptyEndIndex;
  private long lastRunStartIndex;
  private long firstEmptyRowIndex = Long.MAX_VALUE;

  RowSequencer(CsvHeader header, int idColumn, CommittedPrefix prefix, TotalsSumCheck sumCheck) {
    this.header = header;
    this.idColumn = idColumn;
    this.prefix = prefix;
    this.sumCheck = sumCheck;
  }

  long getFirstEmptyRowIndex() {
    return firstEmptyRowIndex;
  }

  boolean hasEmptyId(long eventIndex) {
    return emptyIdIndexes.contains(eventIndex);
  }

  long getEventCount() {
    return eventCount;
  }

  /** Returns the index after the last taken event that is no row of empty values. */
  long getNonemptyEndIndex() {
    return nonemptyEndIndex;
  }

  /** Returns the index of the first empty row directly before that event, or else its own. */
  long getLastRunStartIndex() {
    return lastRunStartIndex;
  }

  boolean hasEmptyRows() {
    return skippedRowCount > 0 || firstEmptyRowIndex != Long.MAX_VALUE;
  }

  /** Returns the check that has the rows of every block passed to {@link #truncateAtInvalidRow}. */
  TotalsSumCheck getSumCheck() {
    return sumCheck;
  }

  /** Returns whether an earlier run has sent the event at index {@code row} of the next block. */
  boolean isCommitted(ParsedBlock block, int row) {
    return row < findFirstUncommittedRow(block);
  }

  /**
   * Ends {@code block} before its first uncommitted row that has a missing or rounded id, a rounded
   * code or a caption of totals, or that totals the rows above it.
   */
  ParsedBlock truncateAtInvalidRow(ParsedBlock block) {
    NavigableMap<Integer, CsvException> faultsByRow = new TreeMap<>();
    for (TotalsRow row : sumCheck.addBlock(block.sums())) {
      faultsByRow.put(row.index(), row.createException(header.inputName()));
    }
    faultsByRow.putAll(block.faultsByRow());
    int firstRow = findFirstUncommittedRow(block);
    Map.Entry<Integer, Long> rowWithoutId = block.emptyIdLinesByRow().ceilingEntry(firstRow);
    if (rowWithoutId != null) {
      faultsByRow.put(
          rowWithoutId.getKey(),
          IdParser.createEmptyIdException(header, idColumn, rowWithoutId.getValue()));
    }
    Map.Entry<Integer, CsvException> fault = faultsByRow.ceilingEntry(firstRow);
    return fault == null ? block : block.truncateEvents(fault.getKey(), fault.getValue());
  }

  private int findFirstUncommittedRow(ParsedBlock block) {
    return Math.clamp(
        LongMath.saturatedAdd(
            prefix.eventCount() - eventCount, findSkippedRows(block).cardinality()),
        0,
        Integer.MAX_VALUE);
  }

  /** Returns the events of {@code block}. One without an id gets the index of its row. */
  EventColumns takeEvents(ParsedBlock block) {
    BitSet skippedRows = findSkippedRows(block);
    int rowCount = Columns.countEvents(block.events());
    ByteBuffer eventIds = LittleEndian.allocateBytes(rowCount * Long.BYTES);
    block.events().getEventIds().copyTo(eventIds);
    for (int row = 0; row < rowCount; row++) {
      if (skippedRows.get(row)) {
        skippedRowCount++;
        continue;
      }
      if (idColumn < 0 || block.emptyIdLinesByRow().containsKey(row)) {
        // The run that skipped the empty rows did not count them either.
        long rowIndex = eventCount + (eventCount < prefix.emptyRowStart() ? 0 : skippedRowCount);
        eventIds.putLong(row * Long.BYTES, rowIndex);
        if (idColumn >= 0) {
          emptyIdIndexes.add(Range.closedOpen(eventCount, eventCount + 1));
        }
      }
      if (block.emptyRows().get(row)) {
        firstEmptyRowIndex = Math.min(firstEmptyRowIndex, eventCount);
      } else {
        lastRunStartIndex = nonemptyEndIndex;
        nonemptyEndIndex = eventCount + 1;
      }
      eventCount++;
    }
    return Columns.removeRows(
        block.events().toBuilder().setEventIds(ByteString.copyFrom(eventIds.flip())).build(),
        skippedRows);
  }

  private BitSet findSkippedRows(ParsedBlock block) {
    BitSet rows = new BitSet();
    long firstIndex = eventCount;
    for (int row = block.emptyRows().nextSetBit(0);
        row >= 0 && firstIndex + row < prefix.emptyRowStart();
        row = block.emptyRows().nextSetBit(row + 1)) {
      rows.set(row);
      firstIndex--;
    }
    return rows;
  }
}
