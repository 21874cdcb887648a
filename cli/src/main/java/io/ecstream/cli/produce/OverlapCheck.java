package io.ecstream.cli.produce;

import io.ecstream.cli.csv.RowIdentity;
import io.ecstream.cli.index.Conflict;
import io.ecstream.cli.index.EventKey;
import io.ecstream.cli.index.IdSpellings;
import io.ecstream.cli.index.IndexSession;
import io.ecstream.cli.index.IndexSession.Row;
import io.ecstream.cli.index.InputProgress;
import io.ecstream.cli.index.KeyForm;
import io.ecstream.cli.index.KeyVariant;
import io.ecstream.cli.produce.BoundaryPages.Boundaries;
import io.ecstream.client.ProducerInspector.CommittedState;
import io.ecstream.protocol.Columns;
import io.ecstream.protocol.EventView;
import io.ecstream.protocol.v1.EventColumns;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.IntToLongFunction;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Compares the keys of one input with those of the other inputs, and adds them to the index. A file
 * is checked to its end before anything is sent. The rows of a pipe, and those that a file gains
 * later, are checked as they are taken. Those of a pipe that have arrived together share one sync.
 */
final class OverlapCheck implements KeyCheck {
  /** What happens to a row whose key another input has. */
  enum Policy {
    REFUSE,
    SKIP,
    SEND
  }

  /** The rows that are checked under one acquisition of the lock, unless a pipe delivers fewer. */
  private static final int BATCH_ROW_COUNT =
      Math.clamp(Runtime.getRuntime().maxMemory() >> 10, 1, 1 << 19);

  private static final int SKIP_PAGE_ROW_COUNT = 1 << 20;

  private final IndexSession session;
  private final BoundaryCheck boundaryCheck;
  private final String inputName;
  private final String producerId;
  private final Policy policy;
  private final boolean allowsUnindexedInputs;
  private final PrintWriter errors;
  private final List<Row> batch = new ArrayList<>();
  private final List<Row> supplementBatch = new ArrayList<>();
  private final InputLayout currentLayout;
  private final Map<Long, BitSet> skippedRowsByPage = new HashMap<>();
  private final InputProgress progress;
  private IdSpellings spellings = IdSpellings.NONE;
  private boolean isIndexingPrefix;

  /** Whether the committed rows are also added under the current key columns. */
  private boolean isSupplementing;

  private boolean isBoundaryCommitted;

  /** The rows before this index are in the index, in {@link #batch} or skipped. */
  private long checkedEnd;

  private long rowCount;
  private long firstKey;
  private long lastKey;
  private long skippedCount;
  private long differingCount;

  /** {@code state} is that of the input's producer id. */
  OverlapCheck(
      IndexSession session,
      InputRegistry registry,
      String inputName,
      CommittedState state,
      InputLayout layout,
      Policy policy,
      boolean allowsUnindexedInputs,
      PrintWriter errors)
      throws IOException, InterruptedException {
    this.session = session;
    this.inputName = inputName;
    this.producerId = state.producerId();
    this.progress = InputCursor.parseCursor(state).progress();
    this.policy = policy;
    this.allowsUnindexedInputs = allowsUnindexedInputs;
    this.errors = errors;
    boundaryCheck = new BoundaryCheck(registry, session, producerId, layout, errors);
    // An earlier release marked an input without ids as indexed, and added none of its keys.
    isIndexingPrefix =
        !session.isIndexed(producerId, progress)
            || (InputCursor.parseCursor(state).lacksIds() && !boundaryCheck.hasRecordedKeys());
    checkedEnd = isIndexingPrefix ? 0 : progress.rowCount();
    currentLayout = layout.getCurrentLayout();
    isSupplementing =
        progress.rowCount() > 0 && currentLayout.hasIdColumn() && lacksCurrentKeys(layout);
  }

  /** Returns whether the index has, or will get, committed rows under only other key columns. */
  private boolean lacksCurrentKeys(InputLayout layout) throws IOException, InterruptedException {
    if (isIndexingPrefix) {
      return layout.hasIdColumn() && !layout.hasSameKeyColumns(currentLayout);
    }
    // An earlier release recorded no form.
    boolean hasOnlyCurrentKeys =
        currentLayout.getOtherLayouts().stream().allMatch(currentLayout::hasSameKeyColumns);
    int columnsHash = currentLayout.hashKeyColumns();
    return !session.isIndexed(
        producerId,
        progress,
        form ->
            form.equals(KeyForm.UNKNOWN) ? hasOnlyCurrentKeys : form.columnsHash() == columnsHash);
  }

  @Override
  public void addCommittedRows(
      InputLayout layout,
      EventColumns events,
      List<RowIdentity> identities,
      long firstIndex,
      LongPredicate hasEmptyId)
      throws IOException, InterruptedException {
    if (layout.hasIdColumn()) {
      int earlierCount = batch.size();
      addRows(layout, events, List.of(), firstIndex, _ -> 0);
      // The row index that stands for an empty id is no key: another input can have it as an id.
      batch.subList(earlierCount, batch.size()).removeIf(row -> hasEmptyId.test(row.index()));
    } else if (layout.getCurrentLayout().hasIdColumn()) {
      addUnkeyedRows(layout, events, identities, firstIndex);
    }
    if (isSupplementing) {
      supplementBatch.addAll(
          layout.equals(currentLayout)
              ? listOwnRows(events, firstIndex, hasEmptyId)
              : listCurrentRows(layout, events, identities, firstIndex));
    }
    if (batch.size() + supplementBatch.size() >= BATCH_ROW_COUNT) {
      flushCommittedRows();
    }
  }

  @Override
  public void confirmCommittedRows() throws IOException, InterruptedException {
    flushCommittedRows();
    if (isIndexingPrefix) {
      session.confirmCommittedRows(progress);
      isIndexingPrefix = false;
    }
    if (isSupplementing) {
      session.confirmSupplement(progress);
      isSupplementing = false;
    }
  }

  @Override
  public long startRun() throws IOException, InterruptedException {
    if (policy == Policy.SKIP && !allowsUnindexedInputs) {
      boundaryCheck.requireIndexedInputs(inputName);
    } else if (policy != Policy.SEND) {
      boundaryCheck.reportAbsentInputs();
    }
    return session.startRun(progress);
  }

  @Override
  public void checkFile(InputPosition position) throws IOException, InterruptedException {
    position.visitLaterEvents(
        (events, identities, firstIndex, lines) -> {
          addRows(position.layout, events, identities, firstIndex, lines);
          if (batch.size() >= BATCH_ROW_COUNT) {
            checkBatch();
          }
        });
    checkBatch();
    commitBoundaries(null);
  }

  @Override
  public void recordOpening(InputProgress latest) throws IOException, InterruptedException {
    flushCommittedRows();
    session.recordOpening(latest);
  }

  @Override
  public BitSet findSkippedRows(InputPosition position, int eventCount)
      throws IOException, InterruptedException {
    long firstIndex = position.getEventCount();
    if (firstIndex + eventCount > checkedEnd) {
      InputPosition.BlockVisitor visitor =
          (events, identities, index, lines) ->
              addRows(position.layout, events, identities, index, lines);
      position.visitArrivedEvents(visitor);
      position.visitLoadedEvents(eventCount, visitor);
    }
    checkBatch();
    if (!isBoundaryCommitted) {
      commitBoundaries(null);
    }
    BitSet skippedRows = new BitSet();
    for (int row = 0; skippedCount > 0 && row < eventCount; row++) {
      BitSet page = skippedRowsByPage.get((firstIndex + row) / SKIP_PAGE_ROW_COUNT);
      skippedRows.set(
          row, page != null && page.get((int) ((firstIndex + row) % SKIP_PAGE_ROW_COUNT)));
    }
    return skippedRows;
  }

  @Override
  public void finishRun(InputProgress latest) throws IOException, InterruptedException {
    session.finishRun(latest.rowCount());
    commitBoundaries(latest);
    if (skippedCount > 0) {
      errors.printf(
          Locale.ROOT,
          "Skipped %,d rows that other inputs have committed, %,d of them with other values.%n",
          skippedCount,
          differingCount);
    }
  }

  @Override
  public void finishEmptyRun() throws InterruptedException {
    commitBoundaries(boundaryCheck.hasUnfinishedRun() ? null : progress);
  }

  private void commitBoundaries(@Nullable InputProgress finalProgress) throws InterruptedException {
    if (rowCount > 0) {
      boundaryCheck.commitBoundaries(
          new Boundaries(rowCount, firstKey, lastKey, true, finalProgress));
      isBoundaryCommitted = true;
    }
  }

  /** Adds the rows of {@code events} from {@link #checkedEnd} on to the batch. */
  private void addRows(
      InputLayout layout,
      EventColumns events,
      List<RowIdentity> identities,
      long firstIndex,
      IntToLongFunction lines) {
    int eventCount = Columns.countEvents(events);
    long endIndex = firstIndex + eventCount;
    if (eventCount == 0 || !layout.hasIdColumn()) {
      return;
    }
    EventView view = new EventView(events);
    if (firstIndex == 0) {
      firstKey = EventKey.hashEvent(view, 0).high();
    }
    if (endIndex >= rowCount) {
      lastKey = EventKey.hashEvent(view, eventCount - 1).high();
      rowCount = endIndex;
    }
    if (endIndex > checkedEnd) {
      long[] hashes = EventChecksums.hashEvents(layout.selectHashedColumns(events));
      for (int row = 0; row < eventCount; row++) {
        String textId = view.findTextId(row);
        spellings = textId == null ? spellings : spellings.addId(textId);
      }
      KeyForm form = layout.createKeyForm(spellings);
      RowKeys keys = new RowKeys(layout, events, identities, session.getIdSpellings());
      for (int row = (int) Math.max(0, checkedEnd - firstIndex); row < eventCount; row++) {
        EventKey key = EventKey.hashEvent(view, row);
        List<KeyVariant> variants = keys.listVariants(row, key, hashes[row]);
        batch.add(
            new Row(firstIndex + row, lines.applyAsLong(row), key, hashes[row], form, variants));
        boundaryCheck.addRow(batch.getLast(), view, row);
      }
      checkedEnd = endIndex;
    }
  }

  /**
   * Like {@link #addRows}, for committed rows that {@code layout} reads without ids. They get their
   * keys under the current columns, and none if their id is empty.
   */
  private void addUnkeyedRows(
      InputLayout layout, EventColumns events, List<RowIdentity> identities, long firstIndex) {
    for (Row row : listCurrentRows(layout, events, identities, firstIndex)) {
      firstKey = row.index() == 0 ? row.key().high() : firstKey;
      lastKey = row.index() >= rowCount ? row.key().high() : lastKey;
      if (row.index() >= checkedEnd) {
        batch.add(row);
      }
    }
    rowCount = Math.max(rowCount, firstIndex + identities.size());
    checkedEnd = Math.max(checkedEnd, firstIndex + identities.size());
  }

  /** Returns the rows that have an id under the current columns, which {@code layout} lacks. */
  private List<Row> listCurrentRows(
      InputLayout layout, EventColumns events, List<RowIdentity> identities, long firstIndex) {
    InputLayout current = layout.getCurrentLayout();
    int layoutIndex = layout.getOtherLayouts().indexOf(current);
    long[] hashes =
        EventChecksums.hashEvents(
            layout.selectOtherKeys(events, identities, layoutIndex, firstIndex));
    EventView view = new EventView(events);
    KeyForm form = current.createKeyForm(spellings);
    List<Row> rows = new ArrayList<>();
    for (int row = 0; row < identities.size(); row++) {
      RowIdentity.KeyFields fields = identities.get(row).otherKeys().get(layoutIndex);
      String id = fields.eventId();
      if (id != null) {
        EventKey key = EventKey.hashFields(fields.stream(), id, view.getLabel(row));
        form = form.addId(id);
        rows.add(new Row(firstIndex + row, 0, key, hashes[row], form, List.of()));
      }
    }
    spellings = form.spellings();
    return rows;
  }

  /** Like {@link #listCurrentRows}, for events that were read with the current columns. */
  private List<Row> listOwnRows(EventColumns events, long firstIndex, LongPredicate hasEmptyId) {
    long[] hashes = EventChecksums.hashEvents(currentLayout.selectHashedColumns(events));
    EventView view = new EventView(events);
    KeyForm form = currentLayout.createKeyForm(spellings);
    List<Row> rows = new ArrayList<>();
    for (int row = 0; row < hashes.length; row++) {
      if (!hasEmptyId.test(firstIndex + row)) {
        form = view.hasTextId(row) ? form.addId(view.formatId(row)) : form;
        rows.add(
            new Row(
                firstIndex + row, 0, EventKey.hashEvent(view, row), hashes[row], form, List.of()));
      }
    }
    spellings = form.spellings();
    return rows;
  }

  private void flushCommittedRows() throws IOException, InterruptedException {
    if (isSupplementing) {
      session.addSupplementRows(supplementBatch, currentLayout.createKeyForm(spellings));
      supplementBatch.clear();
    }
    if (isIndexingPrefix) {
      session.addCommittedRows(batch);
    } else if (!batch.isEmpty()) {
      session.reserveRows(batch, null);
    }
    batch.clear();
    boundaryCheck.clearRows();
  }

  private void checkBatch() throws IOException, InterruptedException {
    if (batch.isEmpty()) {
      return;
    }
    if (policy == Policy.SEND) {
      session.reserveRows(batch, null);
    } else {
      boundaryCheck.checkRows(inputName);
      session.reserveRows(batch, this::handleConflict);
    }
    batch.clear();
    boundaryCheck.clearRows();
  }

  private OverlapException createAmbiguityException(Row row, Conflict conflict) {
    String reason =
        switch (conflict.keyKind()) {
          case OTHER_SPELLING ->
              "it has the same values, but its event_id is spelled differently, such as 7 for 007. Save the ids as text, as they were sent";
          case OTHER_ID_COLUMN ->
              "it has the same key under the id column of an earlier job, but its current event_id is not committed. If that event was sent, remove the row";
          case UNINDEXED_COLUMN ->
              "its key equals one under the stream and id columns of an earlier job. Run produce on that input here to index it under the current columns";
          case OWN, OTHER_COLUMNS ->
              "it has the same key under the stream and id columns of an earlier job, but other values. If that event was sent, remove the row";
        };
    return new OverlapException(
        inputName,
        row,
        "may be event number %d of producer '%s': %s. To send every row as a new event, pass --producer-id %s"
            .formatted(conflict.row() + 1, conflict.producerId(), reason, producerId));
  }

  private void handleConflict(Row row, Conflict conflict) {
    if (!conflict.isSameEvent()) {
      throw createAmbiguityException(row, conflict);
    }
    if (policy == Policy.SKIP && conflict.status() == Conflict.Status.COMMITTED) {
      skippedRowsByPage
          .computeIfAbsent(row.index() / SKIP_PAGE_ROW_COUNT, _ -> new BitSet())
          .set((int) (row.index() % SKIP_PAGE_ROW_COUNT));
      skippedCount++;
      differingCount += conflict.hasSameFields() ? 0 : 1;
      return;
    }
    String remedy =
        switch (conflict.status()) {
          case COMMITTED ->
              "That event is committed. To send only the rows that no other input has committed, pass --skip-committed";
          case RUNNING ->
              "A running produce is sending that event. Once it has ended, pass --skip-committed to send only the other rows";
          case UNVERIFIED ->
              "It is unknown whether that event is committed, because this index lacks rows that another machine sent under that producer id, or the id was deleted and the end of its last run is not recorded. Unless it was deleted, run produce on its input here to index it";
        };
    throw new OverlapException(
        inputName,
        row,
        "has the stream and event_id of event number %d of producer '%s', %s. %s; to send every row as a new event, pass --producer-id %s"
            .formatted(
                conflict.row() + 1,
                conflict.producerId(),
                conflict.hasSameFields()
                    ? "with the same values"
                    : "but their values or feature columns differ",
                remedy,
                producerId));
  }
}
