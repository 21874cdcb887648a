package io.ecstream.cli.replay;

import io.ecstream.cli.replay.EventSpool.Event;
import io.ecstream.client.Result;
import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Assigns each result, in offset order, its input row. It throws {@link IllegalArgumentException}
 * if an offset is missing, or if a result has no row or an unknown one.
 */
final class ResultMatcher {
  private final InputRows rows;
  private final RowTable table;
  private final ReplayedRun run;
  private final SkippedRanges skippedOffsets;
  private final boolean isPartial;

  /** Whether the results start at offset 0, so that those of each key can be counted. */
  private boolean startsAtZero;

  /** The offset of the next result; -1 before the first. */
  private long nextOffset = -1;

  ResultMatcher(InputRows rows, ReplayedRun run, SkippedRanges skippedOffsets, boolean isPartial)
      throws IOException {
    this.rows = rows;
    this.table = rows.createTable();
    this.run = run;
    this.skippedOffsets = skippedOffsets;
    this.isPartial = isPartial;
  }

  /** Returns the event of {@code result}, or null if that precedes the start of the replay. */
  @Nullable Event takeEvent(Result result) throws IOException {
    boolean isReplayed = result.offset() >= run.getFirstOffset();
    if (nextOffset < 0) {
      startsAtZero = result.offset() == skippedOffsets.findResultOffset(0);
      if (!startsAtZero && !isPartial && run.getFirstOffset() > 0) {
        throw new IllegalArgumentException(
            "the results start at offset %d, so it is unknown whether every event has one. Pass the results from offset 0, or --partial to check only their bits"
                .formatted(result.offset()));
      }
      nextOffset = skippedOffsets.findResultOffset(startsAtZero ? 0 : run.getFirstOffset());
    }
    if (!startsAtZero
        && !isReplayed
        && nextOffset == skippedOffsets.findResultOffset(run.getFirstOffset())) {
      return null;
    }
    if (result.offset() != nextOffset) {
      throw createMismatch(
          result,
          "expected offset %d; the results must have every offset but those of --skipped-offsets"
              .formatted(nextOffset));
    }
    nextOffset = skippedOffsets.findResultOffset(nextOffset + 1);
    long row = table.takeRow(createKey(result));
    if (row == RowTable.NO_ROW && (isReplayed || !isPartial)) {
      throw createMismatch(
          result,
          "the result is a duplicate or has no input event (%s); pass every input%s"
              .formatted(describeKey(result), run.getEpochAdvice()));
    }
    if (!startsAtZero && table.findNextRow(row) != RowTable.NO_ROW) {
      throw new IllegalArgumentException(
          "several input rows have the key of offset %d (%s), and without the earlier results it is unknown which is its event. Pass the results from offset 0, or only the rows after the start of --model"
              .formatted(result.offset(), describeKey(result)));
    }
    return isReplayed ? rows.spool.readEvent(row) : null;
  }

  /** Throws unless each row has a result, apart from one per skipped offset. */
  void requireAllResults() throws IOException {
    long skippedCount = skippedOffsets.countOffsets();
    if (table.getUntakenCount() < skippedCount) {
      throw new IllegalArgumentException(
          "only %d input events have no result, but --skipped-offsets has %d offsets; pass every input, or --partial"
              .formatted(table.getUntakenCount(), skippedCount));
    }
    if (table.getUntakenCount() > skippedCount) {
      Event event = rows.spool.readEvent(table.findFirstUntakenRow());
      throw new IllegalArgumentException(
          "an input event has no result (%s, in %s). %d lack one, and %d offsets were skipped; consume the rest, pass --skip-committed FILE as produce printed it, or pass --partial"
              .formatted(
                  RowKey.describeFields(
                      event.view().getStream(event.index()),
                      event.view().formatId(event.index()),
                      event.view().getLabel(event.index())),
                  event.segment().inputName,
                  table.getUntakenCount(),
                  skippedCount));
    }
  }

  /** Returns the failure at {@code result}, which says if another row may be its event. */
  IllegalArgumentException createMismatch(Result result, String reason) {
    Set<String> inputNames = new LinkedHashSet<>();
    long rowCount = 0;
    for (long row = table.findFirstRow(createKey(result));
        row != RowTable.NO_ROW;
        row = table.findNextRow(row)) {
      inputNames.add(rows.spool.getSegment(row).inputName);
      rowCount++;
    }
    String ambiguity = "";
    if (inputNames.size() > 1) {
      ambiguity =
          ". Its key (%s) is ambiguous, because %s share it. Its results are assigned in the order of --input, so list those in the order in which they were sent"
              .formatted(describeKey(result), String.join(" and ", inputNames));
    } else if (rowCount > 1 && skippedOffsets.countOffsets() > 0) {
      ambiguity =
          ". Its key (%s) is ambiguous, because %d rows have it, of which some may be at skipped offsets. Remove those from the input, and pass --partial"
              .formatted(describeKey(result), rowCount);
    }
    return new IllegalArgumentException(
        "mismatch at offset %d: %s%s".formatted(result.offset(), reason, ambiguity));
  }

  private RowKey createKey(Result result) {
    return rows.createKey(result.stream(), result.formatId(), result.label());
  }

  private static String describeKey(Result result) {
    return RowKey.describeFields(result.stream(), result.formatId(), result.label());
  }
}
