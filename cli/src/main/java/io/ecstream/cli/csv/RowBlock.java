package io.ecstream.cli.csv;

import de.siegmar.fastcsv.reader.CsvParseException;
import io.ecstream.cli.csv.RecordSplitter.TextBlock;
import java.io.StringReader;
import java.util.function.Consumer;

/** Consecutive rows of a CSV that are not yet parsed. */
public final class RowBlock {
  private final CsvHeader header;
  private final NumberParser[] numberParsers;
  private final TextBlock block;

  RowBlock(CsvHeader header, NumberParser[] numberParsers, TextBlock block) {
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

  boolean endsWithQuote() {
    return block.text().endsWith("\"");
  }

  /**
   * Passes each row that is neither blank nor a repeated header to {@code action}.
   *
   * @throws CsvException at the first malformed row
   */
  public void forEachRow(Consumer<CsvRow> action) {
    CsvRow row = new CsvRow(header, numberParsers);
    try {
      for (CsvRow _ :
          CsvHeader.configureParser(header.delimiter(), header.isPadded())
              .build(row.new Loader(block.firstLine()), new StringReader(block.text()))) {
        if (!row.isBlank()) {
          row.checkFieldCount();
          if (!row.repeatsHeader()) {
            action.accept(row);
          }
        }
      }
    } catch (CsvParseException e) {
      Throwable cause = e.getCause() == null ? e : e.getCause();
      throw new CsvException(
          header.inputName(), row.getLine(), "malformed CSV: " + cause.getMessage());
    }
  }
}
