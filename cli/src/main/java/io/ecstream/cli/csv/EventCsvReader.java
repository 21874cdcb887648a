package io.ecstream.cli.csv;

import io.ecstream.cli.csv.EventParser.ParsedBlock;
import io.ecstream.protocol.Columns;
import io.ecstream.protocol.v1.EventColumns;
import io.ecstream.protocol.v1.JobDescription;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads an input CSV as validated events. Background threads parse ahead of the caller. */
public final class EventCsvReader implements Closeable {
  public static final String STREAM = "stream";
  public static final String EVENT_ID = "event_id";
  public static final String LABEL = "label";
  public static final String SAMPLE_WEIGHT = "sample_weight";
  public static final List<String> REQUIRED_COLUMNS = List.of(STREAM, EVENT_ID, LABEL);

  private final CsvInput input;
  private final BlockPipeline<ParsedBlock> blocks;
  private @Nullable CsvException failure;
  private long zeroLabelLine;
  private long negativeLabelLine;

  private EventCsvReader(CsvInput input, JobDescription job) {
    this.input = input;
    EventParser parser = new EventParser(input.getHeader(), job);
    this.blocks =
        input.parseBlocks(job.getMaxRequestEvents(), parser.getNumberColumns(), parser::parseBlock);
  }

  /** Opens {@code file}, which is standard input if it is "-". */
  public static EventCsvReader open(Path file, CsvOptions options, JobDescription job)
      throws IOException {
    CsvInput input = CsvInput.open(file, options, REQUIRED_COLUMNS);
    try {
      return new EventCsvReader(input, job);
    } catch (RuntimeException e) {
      input.close();
      throw e;
    }
  }

  public String getInputName() {
    return input.getHeader().inputName();
  }

  /** Returns whether the input can be opened and read again. */
  public boolean isRegularFile() {
    return input.isRegularFile();
  }

  /**
   * Returns 1 to {@code max_request_events} events, or null at the end.
   *
   * @throws CsvException at an invalid row, once the rows before it have been returned
   */
  public @Nullable EventColumns readEvents() throws InterruptedException {
    while (failure == null) {
      ParsedBlock block = blocks.takeBlock();
      if (block == null) {
        return null;
      }
      checkLabelConvention(block);
      failure = block.failure();
      if (Columns.countEvents(block.events()) > 0) {
        return block.events();
      }
    }
    throw failure;
  }

  /** Beside labels of 0, a label of -1 could mean either class 0 or no label. */
  private void checkLabelConvention(ParsedBlock block) {
    zeroLabelLine = zeroLabelLine > 0 ? zeroLabelLine : block.zeroLabelLine();
    negativeLabelLine = negativeLabelLine > 0 ? negativeLabelLine : block.negativeLabelLine();
    if (zeroLabelLine > 0 && negativeLabelLine > 0) {
      failure =
          new CsvException(
              getInputName(),
              Math.max(zeroLabelLine, negativeLabelLine),
              "column 'label' is ambiguous: it has -1 on line %d and 0 on line %d; use either 0/1 or -1/+1, and leave a missing label empty"
                  .formatted(negativeLabelLine, zeroLabelLine));
      throw failure;
    }
  }

  @Override
  public void close() throws IOException {
    blocks.close();
    input.close();
  }
}
