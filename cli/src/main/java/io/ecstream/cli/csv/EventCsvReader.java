package io.ecstream.cli.csv;

import com.google.common.base.Preconditions;
import io.ecstream.cli.csv.EventParser.ParsedBlock;
import io.ecstream.cli.csv.TotalsSumCheck.TotalsRow;
import io.ecstream.protocol.Columns;
import io.ecstream.protocol.v1.EventColumns;
import io.ecstream.protocol.v1.JobDescription;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Function;
import java.util.function.ToDoubleBiFunction;
import org.jspecify.annotations.Nullable;

/** Reads an input CSV as validated events. Background threads parse ahead of the caller. */
public final class EventCsvReader implements Closeable {
  /** Events that are not yet returned, the first of which has {@code startIndex}. */
  @SuppressWarnings("ArrayRecordComponent")
  private record PendingBlock(
      long startIndex,
      EventColumns events,
      double[] epochSeconds,
      long[] lines,
      List<RowIdentity> identities) {
    long getEndIndex() {
      return startIndex + Columns.countEvents(events);
    }
  }

  /** Bounds the memory for consecutive rows of empty values. */
  private static final long MAX_PENDING_BYTES = 64 << 20;

  private final CsvOptions options;
  private final CsvInput input;
  private final BlockPipeline.BlockSource<UnparsedRows> rowBlocks;
  private final Queue<UnparsedRows> peekedBlocks = new ArrayDeque<>();
  private final Queue<PendingBlock> pendingBlocks = new ArrayDeque<>();
  private final boolean readsEmptyRows;
  private JobSelection selection;
  private EventLayout layout;
  private EventParser parser;
  private RowSequencer sequencer;
  private @Nullable CsvException readFailure;

  /** Null until the first call of {@link #readEvents}. */
  private @Nullable BlockPipeline<ParsedBlock> blocks;

  private @Nullable CsvException failure;
  private double[] epochSeconds = {};
  private long[] lines = {};
  private List<RowIdentity> identities = List.of();
  private @Nullable Function<CsvRow, RowIdentity> identityParser;
  private long pendingBytes;
  private long unterminatedLine;
  private boolean isMinusOneLabelKnown;
  private boolean isFirstRowChecked;

  private EventCsvReader(CsvOptions options, CsvInput input, JobSelection selection) {
    this.options = options;
    this.input = input;
    this.selection = selection;
    JobDescription job = selection.parsedJob();
    this.isMinusOneLabelKnown = options.minusOneLabel != null;
    this.layout = EventLayout.findColumns(input.getHeader(), job);
    this.parser = new EventParser(input.getHeader(), layout, options, selection);
    this.sequencer = parser.createSequencer(CommittedPrefix.EMPTY);
    this.readsEmptyRows = layout.eventId() < 0;
    this.rowBlocks =
        input.splitBlocks(
            job.getMaxRequestEvents(),
            layout,
            parser.getNumberColumns(),
            parser.getTextColumns(),
            parser::hasCategory);
  }

  /** Opens {@code file}, which is standard input if it is "-". */
  public static EventCsvReader open(Path file, CsvOptions options, JobDescription job)
      throws IOException {
    CsvInput input = CsvInput.open(file, options, _ -> InputFeatures.listColumnNames(job));
    return createReader(input, options, _ -> new JobSelection(job, job));
  }

  /**
   * Starts a pass over {@code source}, for the job that {@code selectJob} returns for its header.
   */
  public static EventCsvReader open(
      InputSource source, CsvOptions options, Function<CsvHeader, JobSelection> selectJob)
      throws IOException {
    CsvInput input =
        CsvInput.open(
            source,
            options,
            header -> InputFeatures.listColumnNames(selectJob.apply(header).parsedJob()));
    return createReader(input, options, selectJob);
  }

  /**
   * Reads the open regular file again, even if it was renamed or deleted. Close the result before
   * this reader.
   */
  public EventCsvReader reopenReader(JobSelection newSelection) throws IOException {
    List<String> names = InputFeatures.listColumnNames(newSelection.parsedJob());
    return createReader(input.reopenInput(_ -> names), options, _ -> newSelection);
  }

  private static EventCsvReader createReader(
      CsvInput input, CsvOptions options, Function<CsvHeader, JobSelection> selectJob)
      throws IOException {
    try {
      return new EventCsvReader(options, input, selectJob.apply(input.getHeader()));
    } catch (RuntimeException e) {
      input.close();
      throw e;
    }
  }

  public CsvHeader getHeader() {
    return input.getHeader();
  }

  /** Returns the job whose feature columns the events have. */
  public JobDescription getJob() {
    return selection.parsedJob();
  }

  public EventLayout getLayout() {
    return layout;
  }

  public String getInputName() {
    return input.getHeader().inputName();
  }

  /** Returns whether the input can be opened and read again. */
  public boolean isRegularFile() {
    return input.isRegularFile();
  }

  /** Selects the columns of {@code selection}. Call this before {@link #readEvents}. */
  public void replaceJob(JobSelection selection) {
    JobDescription newJob = selection.parsedJob();
    Preconditions.checkState(blocks == null, "readEvents was called");
    layout = EventLayout.findColumns(getHeader(), newJob);
    parser = new EventParser(getHeader(), layout, options, selection);
    sequencer = parser.createSequencer(CommittedPrefix.EMPTY);
    this.selection = selection;
  }

  /** Call this after {@link #replaceJob} and before {@link #readEvents}. */
  public void setCommittedPrefix(CommittedPrefix prefix) {
    Preconditions.checkState(blocks == null, "readEvents was called");
    sequencer = parser.createSequencer(prefix);
  }

  /**
   * Background threads apply {@code function} to each row. Call this before {@link #readEvents}.
   */
  public void setIdentityParser(Function<CsvRow, RowIdentity> function) {
    Preconditions.checkState(blocks == null, "readEvents was called");
    identityParser = function;
  }

  /** Returns a function that reads a row's label under any layout; NaN if it has no valid one. */
  public ToDoubleBiFunction<CsvRow, EventLayout> getLabelParser() {
    return parser::findLabel;
  }

  /** Returns the identities of the rows at {@link #getLines}, and maybe of others, in order. */
  public List<RowIdentity> getIdentities() {
    return identities;
  }

  /** Returns whether rows of empty values can be events, which the job of {@link #open} decides. */
  public boolean readsEmptyRows() {
    return readsEmptyRows;
  }

  /**
   * Returns the first events other than rows of empty values without consuming them, or null if the
   * first is invalid or absent. A missing id is 0. Call this before {@link #readEvents}.
   */
  public @Nullable EventColumns peekEvents() throws InterruptedException {
    Preconditions.checkState(blocks == null, "readEvents was called");
    Iterator<UnparsedRows> earlierBlocks = List.copyOf(peekedBlocks).iterator();
    while (true) {
      UnparsedRows rows = earlierBlocks.hasNext() ? earlierBlocks.next() : peekNextBlock();
      if (rows == null) {
        return null;
      }
      ParsedBlock block = parser.parseBlock(rows, null);
      EventColumns events = Columns.removeRows(block.events(), block.emptyRows());
      if (Columns.countEvents(events) > 0) {
        return events;
      }
      if (block.failure() != null) {
        return null;
      }
    }
  }

  private @Nullable UnparsedRows peekNextBlock() throws InterruptedException {
    UnparsedRows rows = readNextBlock();
    if (rows != null) {
      peekedBlocks.add(rows);
    }
    return rows;
  }

  private @Nullable UnparsedRows readRowBlock() throws InterruptedException {
    return peekedBlocks.isEmpty() ? readNextBlock() : peekedBlocks.remove();
  }

  private @Nullable UnparsedRows readNextBlock() throws InterruptedException {
    if (readFailure != null) {
      throw readFailure;
    }
    try {
      return rowBlocks.readBlock();
    } catch (CsvException e) {
      readFailure = e; // A further read could continue after the invalid rows.
      throw e;
    }
  }

  /**
   * Returns 1 to {@code max_request_events} events, or null at the end.
   *
   * @throws CsvException at an invalid row, once the rows before it have been returned. Rows of
   *     empty values directly before it are not, since they are no events if it is removed
   */
  public @Nullable EventColumns readEvents() throws InterruptedException {
    loadPendingBlocks(/* waitsForInput= */ true);
    PendingBlock next = pendingBlocks.poll();
    if (failure != null && (next == null || next.startIndex() >= sequencer.getNonemptyEndIndex())) {
      throw failure;
    }
    if (next == null) {
      return null;
    }
    pendingBytes -= next.events().getSerializedSize();
    lines = next.lines();
    identities = next.identities();
    if (failure == null || next.getEndIndex() <= sequencer.getNonemptyEndIndex()) {
      epochSeconds = next.epochSeconds();
      return next.events();
    }
    int eventCount = (int) (sequencer.getNonemptyEndIndex() - next.startIndex());
    epochSeconds =
        Arrays.copyOf(next.epochSeconds(), Math.min(eventCount, next.epochSeconds().length));
    return Columns.sliceEvents(next.events(), 0, eventCount);
  }

  /** Returns whether {@link #readEvents} would return events without waiting for a pipe. */
  public boolean hasArrivedEvents() throws InterruptedException {
    loadPendingBlocks(/* waitsForInput= */ false);
    return failure == null && !needsNextBlock();
  }

  private void loadPendingBlocks(boolean waitsForInput) throws InterruptedException {
    if (blocks == null) {
      blocks =
          new BlockPipeline<>(this::readRowBlock, rows -> parser.parseBlock(rows, identityParser));
    }
    while (failure == null && needsNextBlock() && (waitsForInput || blocks.hasConvertedBlock())) {
      try {
        ParsedBlock block = blocks.takeBlock();
        if (block == null) {
          break;
        }
        addPendingBlock(block, blocks);
      } catch (CsvException e) {
        failure = e;
      }
    }
  }

  /**
   * An empty row awaits the check of the next nonempty one, which the splitter has already read.
   */
  private boolean needsNextBlock() {
    return pendingBlocks.isEmpty()
        || (pendingBlocks.element().getEndIndex() > sequencer.getNonemptyEndIndex()
            && pendingBytes < MAX_PENDING_BYTES);
  }

  private void addPendingBlock(ParsedBlock wholeBlock, BlockPipeline<ParsedBlock> laterBlocks)
      throws InterruptedException {
    ParsedBlock block = sequencer.truncateAtInvalidRow(wholeBlock);
    if (isRegularFile()) {
      block = truncateAtFileTotals(block, laterBlocks);
    }
    if (block.minusOneLine() > 0 && !isMinusOneLabelKnown) {
      checkSignedLabels(block.minusOneLine());
    }
    failure = block.failure();
    long startIndex = sequencer.getEventCount();
    EventColumns events = sequencer.takeEvents(block);
    if (Columns.countEvents(events) > 0) {
      unterminatedLine = block.unterminatedLine();
      long[] eventLines = selectEventLines(block, Columns.countEvents(events));
      pendingBlocks.add(
          new PendingBlock(
              startIndex, events, block.epochSeconds(), eventLines, block.identities()));
      pendingBytes += events.getSerializedSize();
    }
  }

  /** The rows of {@code block} that are no events are its first rows of empty values. */
  private static long[] selectEventLines(ParsedBlock block, int eventCount) {
    long[] eventLines = new long[eventCount];
    int skippedCount = block.lines().length - eventCount;
    for (int row = 0, index = 0; index < eventCount; row++) {
      if (row - index == skippedCount || !block.emptyRows().get(row)) {
        eventLines[index++] = block.lines()[row];
      }
    }
    return eventLines;
  }

  /** Returns the lines of the events that {@link #readEvents} returned last. */
  public long[] getLines() {
    return lines;
  }

  /**
   * Returns the line of the last event, if the input ends in that row without a line break;
   * otherwise 0. It is known once {@link #readEvents} has returned the event at {@link
   * #getUnterminatedStartIndex}.
   */
  public long getUnterminatedLine() {
    return unterminatedLine;
  }

  /** Returns the index of the first empty row directly before that event, or else its own. */
  public long getUnterminatedStartIndex() {
    return sequencer.getLastRunStartIndex();
  }

  /**
   * Returns the index of the first returned event that is a row of empty values, or else {@link
   * Long#MAX_VALUE}.
   */
  public long getFirstEmptyRowIndex() {
    return sequencer.getFirstEmptyRowIndex();
  }

  /** Returns whether a returned event has an empty id field, and so the index of its row as id. */
  public boolean hasEmptyId(long eventIndex) {
    return sequencer.hasEmptyId(eventIndex);
  }

  /** Returns whether a row of empty values has been returned or skipped. */
  public boolean hasEmptyRows() {
    return sequencer.hasEmptyRows();
  }

  /** At the end of the input, returns whether a process may still append to it. May take 2 s. */
  public boolean mayGrow() throws InterruptedException {
    try {
      return input.mayGrow();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the times of the events that {@link #readEvents} returned last. */
  public double[] getEpochSeconds() {
    return epochSeconds;
  }

  /**
   * Ends {@code block} before an uncommitted row that totals the others and is the first of the
   * file, or one of the last before its end or an invalid row.
   */
  private ParsedBlock truncateAtFileTotals(
      ParsedBlock block, BlockPipeline<ParsedBlock> laterBlocks) throws InterruptedException {
    TotalsSumCheck sumCheck = sequencer.getSumCheck();
    Optional<TotalsRow> totalsRow = Optional.empty();
    if (!isFirstRowChecked && sumCheck.mayHaveLeadingRow()) {
      isFirstRowChecked = true;
      totalsRow = sequencer.isCommitted(block, 0) ? Optional.empty() : findLeadingTotalsRow();
    }
    for (TotalsRow row : sumCheck.listTrailingCandidates()) {
      if (totalsRow.isEmpty()
          && !sequencer.isCommitted(block, row.index())
          && isInFooter(block, row.index(), laterBlocks)) {
        totalsRow = Optional.of(row);
      }
    }
    return totalsRow
        .filter(row -> row.index() < Columns.countEvents(block.events()))
        .filter(row -> !sequencer.isCommitted(block, row.index()))
        .map(row -> block.truncateEvents(row.index(), row.createException(getInputName())))
        .orElse(block);
  }

  private static boolean isInFooter(
      ParsedBlock block, int row, BlockPipeline<ParsedBlock> laterBlocks)
      throws InterruptedException {
    int rowCount = block.countNonemptyEvents(row);
    ParsedBlock current = block;
    for (int index = 0;
        rowCount <= TotalsSumCheck.MAX_FOOTER_ROW_COUNT && current.failure() == null;
        index++) {
      current = laterBlocks.peekBlock(index);
      if (current == null) {
        break;
      }
      rowCount += current.countNonemptyEvents(0);
    }
    return rowCount <= TotalsSumCheck.MAX_FOOTER_ROW_COUNT;
  }

  /** Reads the file again, for as long as its first row has the largest value of some column. */
  private Optional<TotalsRow> findLeadingTotalsRow() throws InterruptedException {
    try (EventCsvReader reader = reopenReader(selection)) {
      reader.setCommittedPrefix(CommittedPrefix.coverAllEvents(0));
      TotalsSumCheck sumCheck = reader.sequencer.getSumCheck();
      try {
        while (reader.readEvents() != null
            && (sumCheck.mayHaveLeadingRow() || reader.sequencer.getNonemptyEndIndex() == 0)) {
          // The sequencer adds up the rows.
        }
      } catch (CsvException _) {
        // The rows before the invalid one count. This reader reports it when it gets there.
      }
      return sumCheck.findLeadingRow();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void checkSignedLabels(long minusOneLine) throws InterruptedException {
    if (!isRegularFile()) {
      throw SignedLabelCheck.createException(
          getInputName(), minusOneLine, "it has -1, and the later labels of a pipe are unknown");
    }
    SignedLabelCheck.checkFile(input, layout, minusOneLine, parser.getNumberColumns());
    isMinusOneLabelKnown = true;
  }

  @Override
  public void close() throws IOException {
    if (blocks != null) {
      blocks.close();
    }
    input.close();
  }
}
