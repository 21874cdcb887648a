package io.ecstream.cli.csv;

import io.ecstream.cli.csv.RecordSplitter.TextBlock;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** An open CSV whose header has been read. docs/files.md lists the accepted forms. */
public final class CsvInput implements Closeable {
  private final TextInput text;
  private final CsvHeader header;
  private final List<String> skippedLines = new ArrayList<>();
  private boolean allowsNul;

  // Both fields are confined to the reading thread.
  private final Queue<TextBlock> sampledBlocks = new ArrayDeque<>();
  private NumberParser @Nullable [] numberParsers;

  private CsvInput(
      TextInput text,
      Function<CsvHeader, List<String>> listRequiredNames,
      @Nullable DecimalMark decimalMark)
      throws IOException {
    this.text = text;
    this.header = CsvHeader.readHeader(text, listRequiredNames, skippedLines);
    this.numberParsers =
        decimalMark == null ? null : new NumberParser(decimalMark, true).repeatForColumns(header);
  }

  public static boolean isStandardInput(Path file) {
    return file.toString().equals("-");
  }

  /** Opens {@code file} and reads through the first row that has all its required names. */
  public static CsvInput open(
      Path file, CsvOptions options, Function<CsvHeader, List<String>> listRequiredNames)
      throws IOException {
    TextInput text = TextInput.open(file, options.encoding);
    try {
      return new CsvInput(text, listRequiredNames, options.decimalMark);
    } catch (IOException e) {
      text.close();
      throw new IOException("%s is truncated or damaged (%s)".formatted(text.name(), e), e);
    } catch (RuntimeException e) {
      text.close();
      throw e;
    }
  }

  /** Takes NUL as text and not as damage, as in the names of results. Call it before the blocks. */
  void allowNul() {
    allowsNul = true;
  }

  public CsvHeader getHeader() {
    return header;
  }

  /** Returns whether the input can be opened and read again. */
  public boolean isRegularFile() {
    return text.isRegularFile();
  }

  /** At the end of the input, returns whether a process may still append to it. */
  boolean mayGrow() throws IOException, InterruptedException {
    RegularFile file = text.file();
    return file != null && file.mayGrow();
  }

  /**
   * Starts to apply {@code parser}, on several threads, to blocks of {@code maxRowCount} rows. Only
   * the last block of a regular file is shorter. Call this once.
   *
   * @param layout identifies events above the header or within quotes
   * @param numberColumns the columns that indicate the decimal mark
   */
  public <T> BlockPipeline<T> parseBlocks(
      int maxRowCount, EventLayout layout, int[] numberColumns, Function<RowBlock, T> parser) {
    return new BlockPipeline<>(splitBlocks(maxRowCount, layout, numberColumns, _ -> false), parser);
  }

  /**
   * Like {@link #parseBlocks}, but starts no thread and returns the unparsed blocks.
   *
   * @param hasCategory tests whether the fields of a line have a category of the job
   */
  BlockPipeline.BlockSource<RowBlock> splitBlocks(
      int maxRowCount,
      EventLayout layout,
      int[] numberColumns,
      Predicate<List<String>> hasCategory) {
    EventLineMatcher matcher = new EventLineMatcher(header, layout, numberColumns, hasCategory);
    header.checkSkippedLines(skippedLines, matcher);
    RecordSplitter splitter =
        new RecordSplitter(text, header, layout, matcher, maxRowCount, allowsNul);
    return () -> readBlock(splitter, numberColumns);
  }

  private @Nullable RowBlock readBlock(RecordSplitter splitter, int[] numberColumns) {
    if (numberParsers == null) {
      numberParsers = detectNumberFormats(splitter, numberColumns);
    }
    TextBlock block = sampledBlocks.isEmpty() ? splitter.readBlock() : sampledBlocks.remove();
    return block == null ? null : new RowBlock(header, numberParsers, block);
  }

  /**
   * Samples the first rows; of a pipe only one block, since the next could take arbitrarily long.
   */
  private NumberParser[] detectNumberFormats(RecordSplitter splitter, int[] numberColumns) {
    DecimalMarkDetector detector = new DecimalMarkDetector(header, numberColumns);
    NumberParser[] sampleParsers = NumberParser.UNKNOWN_MARK.repeatForColumns(header);
    try {
      for (TextBlock block = splitter.readBlock(); block != null; block = splitter.readBlock()) {
        sampledBlocks.add(block);
        new RowBlock(header, sampleParsers, block).forEachRow(detector::addRow);
        if (detector.isSampleComplete() || !isRegularFile()) {
          break;
        }
      }
    } catch (CsvException _) {
      // The parser or the splitter reports the malformed row again, after the rows before it.
    }
    return detector.createParsers();
  }

  @Override
  public void close() throws IOException {
    text.close();
  }
}
