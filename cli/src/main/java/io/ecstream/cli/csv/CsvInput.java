package io.ecstream.cli.csv;

import io.ecstream.cli.csv.RecordSplitter.TextBlock;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** An open CSV whose header has been read. docs/files.md lists the accepted forms. */
public final class CsvInput implements Closeable {
  private final TextInput text;
  private final CsvHeader header;

  /** Determined by the options or the first block; confined to the reading thread. */
  private @Nullable NumberParser numberParser;

  private CsvInput(TextInput text, CsvHeader header, @Nullable DecimalMark decimalMark) {
    this.text = text;
    this.header = header;
    this.numberParser = decimalMark == null ? null : new NumberParser(decimalMark, true);
  }

  public static boolean isStandardInput(Path file) {
    return file.toString().equals("-");
  }

  /** Opens {@code file} and reads through the first row that has all {@code requiredNames}. */
  public static CsvInput open(Path file, CsvOptions options, List<String> requiredNames)
      throws IOException {
    TextInput text = TextInput.open(file, options.encoding);
    try {
      return new CsvInput(text, CsvHeader.readHeader(text, requiredNames), options.decimalMark);
    } catch (IOException e) {
      text.close();
      throw new IOException("%s is truncated or damaged (%s)".formatted(text.name(), e), e);
    } catch (RuntimeException e) {
      text.close();
      throw e;
    }
  }

  public CsvHeader getHeader() {
    return header;
  }

  /** Returns whether the input can be opened and read again. */
  public boolean isRegularFile() {
    return text.isRegularFile();
  }

  /**
   * Starts to apply {@code parser}, on several threads, to blocks of {@code maxRowCount} rows. Only
   * the last block of a regular file is shorter. Call this once.
   *
   * @param numberColumns the columns that indicate the decimal mark
   */
  public <T> BlockPipeline<T> parseBlocks(
      int maxRowCount, int[] numberColumns, Function<RowBlock, T> parser) {
    RecordSplitter splitter = new RecordSplitter(text, header, maxRowCount);
    return new BlockPipeline<>(() -> readBlock(splitter, numberColumns), parser);
  }

  private @Nullable RowBlock readBlock(RecordSplitter splitter, int[] numberColumns) {
    TextBlock block = splitter.readBlock();
    if (block == null) {
      return null;
    }
    if (numberParser == null) {
      numberParser = new NumberParser(detectDecimalMark(block, numberColumns), false);
    }
    return new RowBlock(header, numberParser, block);
  }

  /** Returns the mark of the first number that can be read in only one way. */
  private @Nullable DecimalMark detectDecimalMark(TextBlock block, int[] numberColumns) {
    @Nullable DecimalMark[] mark = {null};
    try {
      new RowBlock(header, new NumberParser(null, false), block)
          .forEachRow(
              row -> {
                for (int index = 0; index < numberColumns.length && mark[0] == null; index++) {
                  mark[0] = DecimalMark.inferMark(row.getText(numberColumns[index]).strip());
                }
              });
    } catch (CsvException _) {
      // The parser reports the malformed row, after the rows before it.
    }
    return mark[0] == null && header.delimiter() == ',' ? DecimalMark.POINT : mark[0];
  }

  @Override
  public void close() throws IOException {
    text.close();
  }
}
