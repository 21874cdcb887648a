package io.ecstream.cli.csv;

import de.siegmar.fastcsv.reader.CsvParseException;
import io.ecstream.cli.csv.RecordSplitter.TextBlock;
import java.io.StringReader;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;

/** Consecutive rows of a CSV that are not yet parsed. */
public final class UnparsedRows {
  private final CsvHeader header;
  private final NumberParser[] numberParsers;
  private final TextBlock block;

  UnparsedRows(CsvHeader header, NumberParser[] numberParsers, TextBlock block) {
    this.header = header;
    this.numberParsers = numberParsers;
    this.block = block;
  }

  /** Returns an upper bound of the number of rows. */
  public int getMaxRowCount() {
    return block.rowCount();
  }

  long getUnterminatedLine() {
    return block.unterminatedLine();
  }

  boolean hasNul() {
    return block.text().indexOf('\0') >= 0;
  }

  /**
   * Passes each row to {@code action}, except for skipped blank rows and repeated headers.
   *
   * @throws CsvException at the first malformed row
   */
  public void forEachRow(Consumer<CsvRow> action) {
    CsvRow row = new CsvRow(header, numberParsers);
    Queue<Long> emptyRowLines = new ArrayDeque<>(block.emptyRowLines());
    try {
      for (CsvRow _ :
          CsvHeader.configureParser(header.delimiter(), header.isPadded())
              .build(row.new Loader(block.firstLine()), new StringReader(block.text()))) {
        if (!row.isBlank()) {
          passEmptyRows(emptyRowLines, row.getLine(), action);
          row.checkFieldCount();
          if (!row.repeatsHeader()) {
            action.accept(row);
          }
        }
      }
      passEmptyRows(emptyRowLines, Long.MAX_VALUE, action);
    } catch (CsvParseException e) {
      Throwable cause = e.getCause() == null ? e : e.getCause();
      throw new CsvException(
          header.inputName(), row.getLine(), "malformed CSV: " + cause.getMessage());
    }
  }

  private void passEmptyRows(Queue<Long> lines, long endLine, Consumer<CsvRow> action) {
    while (!lines.isEmpty() && lines.element() < endLine) {
      action.accept(CsvRow.createEmptyRow(header, numberParsers, lines.remove()));
    }
  }

  /** Returns whether {@code row} of this block has a quoted field whose lines are rows of text. */
  boolean enclosesTextRows(CsvRow row) {
    return !block.enclosingLines().isEmpty() && block.enclosingLines().contains(row.getLine());
  }
}
