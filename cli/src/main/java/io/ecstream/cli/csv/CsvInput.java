package io.ecstream.cli.csv;

import io.ecstream.cli.csv.RecordSplitter.TextBlock;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** An open CSV whose header has been read. docs/reference/files.md lists the accepted forms. */
public final class CsvInput implements Closeable {
  private final CsvOptions options;
  private final TextInput text;
  private final CsvHeader header;
  private final List<String> skippedLines = new ArrayList<>();
  private boolean allowsNul;

  // These fields are confined to the reading thread.
  private final Queue<TextBlock> sampledBlocks = new ArrayDeque<>();
  private NumberParser @Nullable [] numberParsers;

  /** Non-null while the rows beyond the sample are searched for a decimal point. */
  private @Nullable DecimalMarkDetector pendingDetector;

  private CsvInput(
      CsvOptions options, TextInput text, Function<CsvHeader, List<String>> listRequiredNames)
      throws IOException {
    this.options = options;
    this.text = text;
    this.header = CsvHeader.readHeader(text, listRequiredNames, skippedLines);
    this.numberParsers =
        options.decimalMark == null
            ? null
            : new NumberParser(options.decimalMark, true).repeatForColumns(header);
  }

  public static boolean isStandardInput(Path file) {
    return file.toString().equals("-");
  }

  /** Opens {@code file} and reads through the first row that has all its required names. */
  public static CsvInput open(
      Path file, CsvOptions options, Function<CsvHeader, List<String>> listRequiredNames)
      throws IOException {
    return readHeader(TextInput.open(file, options.encoding), options, listRequiredNames);
  }

  /** Like {@link #open(Path, CsvOptions, Function)}, for one pass over {@code source}. */
  public static CsvInput open(
      InputSource source, CsvOptions options, Function<CsvHeader, List<String>> listRequiredNames)
      throws IOException {
    return readHeader(source.openText(options.encoding), options, listRequiredNames);
  }

  /** Reads the open regular file again, not its path. Close the result before this input. */
  public CsvInput reopenInput(Function<CsvHeader, List<String>> listRequiredNames)
      throws IOException {
    return readHeader(text.reopenInput(options.encoding), options, listRequiredNames);
  }

  private static CsvInput readHeader(
      TextInput text, CsvOptions options, Function<CsvHeader, List<String>> listRequiredNames)
      throws IOException {
    try {
      return new CsvInput(options, text, listRequiredNames);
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
    RegularFile regularFile = text.file();
    return regularFile != null && regularFile.mayGrow();
  }

  /**
   * Starts to apply {@code parser}, on several threads, to blocks of {@code maxRowCount} rows. Only
   * the last block of a regular file is shorter. Call this once.
   *
   * @param layout identifies events above the header or within quotes
   * @param numberColumns the columns that indicate the decimal mark
   */
  public <T> BlockPipeline<T> parseBlocks(
      int maxRowCount, EventLayout layout, int[] numberColumns, Function<UnparsedRows, T> parser) {
    return new BlockPipeline<>(
        splitBlocks(maxRowCount, layout, numberColumns, new int[0], _ -> false), parser);
  }

  /**
   * Like {@link #parseBlocks}, but starts no thread and returns the unparsed blocks.
   *
   * @param textColumns the columns of the job in which any text is valid
   * @param hasCategory tests whether the fields of a line have a category of the job
   */
  BlockPipeline.BlockSource<UnparsedRows> splitBlocks(
      int maxRowCount,
      EventLayout layout,
      int[] numberColumns,
      int[] textColumns,
      Predicate<List<String>> hasCategory) {
    EventLineMatcher matcher = new EventLineMatcher(header, layout, numberColumns, hasCategory);
    header.checkSkippedLines(skippedLines, matcher::matchesSkippedLine);
    TextRowCheck textRowCheck = new TextRowCheck(header, matcher, textColumns, skippedLines);
    Function<CsvInput, RecordSplitter> createSplitter =
        input ->
            new RecordSplitter(
                input.text, header, layout, matcher, textRowCheck, maxRowCount, allowsNul);
    RecordSplitter splitter = createSplitter.apply(this);
    return () -> {
      if (numberParsers == null) {
        numberParsers = detectNumberFormats(splitter, numberColumns);
      }
      TextBlock block = sampledBlocks.isEmpty() ? splitter.readBlock() : sampledBlocks.remove();
      if (block != null && pendingDetector != null) {
        searchDecimalPoint(pendingDetector, block, createSplitter);
      }
      return block == null ? null : new UnparsedRows(header, numberParsers, block);
    };
  }

  /** Searches {@code block} and, once a value depends on the result, all of a regular file. */
  private void searchDecimalPoint(
      DecimalMarkDetector detector,
      TextBlock block,
      Function<CsvInput, RecordSplitter> createSplitter) {
    try {
      addLaterRows(detector, block);
      if (!detector.showsDecimalPoint() && detector.hasAmbiguousInteger() && isRegularFile()) {
        pendingDetector = null;
        try (CsvInput input = reopenInput(_ -> header.names())) {
          RecordSplitter splitter = createSplitter.apply(input);
          for (TextBlock next = splitter.readBlock();
              next != null && !detector.showsDecimalPoint();
              next = splitter.readBlock()) {
            addLaterRows(detector, next);
          }
        }
      }
    } catch (CsvException _) {
      // The parser or the splitter reports the malformed row again, after the rows before it.
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    if (detector.showsDecimalPoint()) {
      numberParsers = detector.createParsers();
      pendingDetector = null;
    }
  }

  private void addLaterRows(DecimalMarkDetector detector, TextBlock block) {
    if (block.text().indexOf('.') >= 0) {
      new UnparsedRows(header, NumberParser.UNKNOWN_MARK.repeatForColumns(header), block)
          .forEachRow(detector::addLaterRow);
    }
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
        new UnparsedRows(header, sampleParsers, block).forEachRow(detector::addRow);
        if (detector.isSampleComplete() || !isRegularFile()) {
          break;
        }
      }
    } catch (CsvException _) {
      // The parser or the splitter reports the malformed row again, after the rows before it.
    }
    pendingDetector = detector.needsDecimalPoint() ? detector : null;
    return detector.createParsers();
  }

  @Override
  public void close() throws IOException {
    text.close();
  }
}
