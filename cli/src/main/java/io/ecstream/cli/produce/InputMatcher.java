package io.ecstream.cli.produce;

import io.ecstream.cli.csv.CsvException;
import io.ecstream.cli.csv.EventCsvReader;
import io.ecstream.client.ProducerInspector.CommittedState;
import io.ecstream.protocol.EventView;
import io.ecstream.protocol.v1.EventColumns;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;

/**
 * Compares an input with the producer ids that may have sent it. If there is one, the input must
 * start with its committed rows, and is refused otherwise.
 *
 * @param skipsChangedRows whether the committed rows may have other values
 * @param isNamed whether the user has named the producer id, so that their ids may differ too
 */
record InputMatcher(EventCsvReader reader, boolean skipsChangedRows, boolean isNamed) {
  private static final String SKIP_BY_KEYS_ADVICE =
      "To send only the rows that no input has committed, pass --skip-committed with a regular file, on a machine whose index has that producer's input";

  /** A producer id, and the columns with which it may have read the input. */
  record Candidate(InputLayout layout, CommittedState state) {
    InputCursor parseCursor() {
      return InputCursor.parseCursor(state);
    }

    /** Returns whether the input has ids, and an earlier release read it with the same names. */
    boolean lacksIdsHash() {
      return layout.hasIdColumn() && parseCursor().hasEarlierFormat() && !hasOtherColumnNames();
    }

    boolean hasOtherColumnNames() {
      InputCursor.ColumnState columns = parseCursor().columns();
      return columns != null && columns.namesHash() != layout.hashColumnNames();
    }
  }

  /** Returns the producer ids that may have sent an input with this first event. */
  interface ProducerFetcher {
    List<CommittedState> fetchProducers(FirstEvent firstEvent)
        throws IOException, InterruptedException;
  }

  /** Returns the candidates, first those that have the column names of their cursor. */
  List<Candidate> listCandidates(List<InputLayout> layouts, ProducerFetcher fetcher)
      throws IOException, InterruptedException {
    List<Candidate> candidates = new ArrayList<>();
    for (InputLayout layout : layouts) {
      FirstEvent firstEvent = layout.peekFirstEvent(reader);
      if (firstEvent != null) {
        fetcher
            .fetchProducers(firstEvent)
            .forEach(state -> candidates.add(new Candidate(layout, state)));
      }
    }
    candidates.sort(Comparator.comparing(Candidate::hasOtherColumnNames));
    return candidates;
  }

  /**
   * Returns the candidate that has committed the longest prefix of a file, or with {@code
   * skipsChangedRows} one with the same keys.
   */
  Optional<Candidate> findPrefixCandidate(List<Candidate> candidates)
      throws IOException, InterruptedException {
    Optional<Candidate> candidate = findLongestPrefix(candidates, InputPosition::matchesCursor);
    return candidate.isEmpty() && skipsChangedRows
        ? findLongestPrefix(candidates, InputPosition::matchesKeys)
        : candidate;
  }

  /** Throws if a file has the ids of a candidate in another spelling, and so other keys. */
  void requireSameIdSpelling(List<Candidate> candidates) throws IOException, InterruptedException {
    Optional<Candidate> candidate = findLongestPrefix(candidates, InputPosition::hasRespelledIds);
    if (candidate.isPresent()) {
      throw new IllegalArgumentException(
          "%s starts with the ids that producer '%s' has committed, but an event_id is spelled differently, such as 7 for 007, so its committed rows would be sent again. Nothing was sent. Save the ids as text, as they were sent. To send all of it as new events, pass an unused --producer-id"
              .formatted(reader.getInputName(), candidate.get().state().producerId()));
    }
  }

  /** Throws if rows would be skipped by the count of one of several producer ids. */
  void requireSingleProducer(List<Candidate> candidates) {
    List<CommittedState> states = candidates.stream().map(Candidate::state).distinct().toList();
    if (states.stream().map(CommittedState::producerId).distinct().count() > 1) {
      throw new IllegalArgumentException(
          "%s has the path or the first event of several inputs, so the number of events to skip is unknown. Nothing was sent. Pass --skip-committed with the --producer-id that sent it: %s"
              .formatted(
                  reader.getInputName(),
                  states.stream()
                      .map(
                          state ->
                              "'%s' has committed %d events"
                                  .formatted(state.producerId(), state.committedSequence()))
                      .collect(Collectors.joining(", "))));
    }
  }

  /**
   * Advances {@code position} past the rows of {@code state}, or throws if the input differs.
   * Returns whether the cursor describes those rows, which otherwise have changed.
   */
  boolean skipCommittedRows(InputPosition position, CommittedState state, KeyCheck keyCheck)
      throws IOException, InterruptedException {
    InputCursor cursor = InputCursor.parseCursor(state);
    if (cursor.getRowCount() < position.getEventCount()) {
      throw new IllegalStateException(
          "producer '%s' has lost committed events since the start of this command, as after a restore. Nothing was sent. Run the command again"
              .formatted(state.producerId()));
    }
    String difference;
    boolean hasAllRows = position.skipToIndex(cursor.getRowCount(), keyCheck);
    if (hasAllRows && position.matchesCursor(cursor)) {
      return true;
    } else if (cursor.emptyRows().hasEvents() && !reader.readsEmptyRows()) {
      difference =
          "they include rows of empty values, which are no events in an input with an id column. Nothing was sent. Write NA into a feature of each, or put the later rows in a new file";
    } else if (!(isNamed && skipsChangedRows)
        && hasAllRows
        && position.matchesValues(cursor)
        && !position.listUnverifiedKeyColumns(cursor).isEmpty()) {
      difference =
          "their events are equal, but a job update has made the column '%s' a part of the key, and %s. Nothing was sent. If they are the same rows, pass --skip-committed --producer-id %s to send only the later events"
              .formatted(
                  String.join("' and '", position.listUnverifiedKeyColumns(cursor)),
                  cursor.unusedColumnsHash() == UnusedColumnDigest.ABSENT_HASH
                      ? "the cursor of an earlier release does not show which values it had"
                      : "it or another unused column has changed",
                  state.producerId());
    } else if (!isNamed && position.layout.canCompareIds(cursor) && !position.matchesIds(cursor)) {
      difference =
          (hasAllRows
                  ? describeDifference(position, state) + ", and so do the ids"
                  : "it has only " + position.getEventCount())
              + ". Nothing was sent. "
              + SKIP_BY_KEYS_ADVICE;
    } else if (!hasAllRows) {
      difference = "it has only %d. Nothing was sent".formatted(position.getEventCount());
    } else if (position.hasOtherLabelledRows(cursor)) {
      difference =
          describeDifference(position, state)
              + ", and a row has gained or lost its label, which makes it another event. Nothing was sent. "
              + (!isNamed && position.layout.canCompareIds(cursor)
                  ? SKIP_BY_KEYS_ADVICE
                  : "Put the newly labelled rows and the later rows in a new file");
    } else if (!isNamed && mayHaveMovedRows(position, state)) {
      difference =
          "%s, and the cursor of an earlier release does not show whether rows were inserted, removed or moved, or have gained a label. Nothing was sent. To send only the rows that are not committed, run produce here on the input as it was sent, and then on this one, as a regular file, with --skip-committed. If only values were corrected, pass --skip-committed --producer-id %s"
              .formatted(describeDifference(position, state), state.producerId());
    } else if (!isNamed && !hasSameRows(position, cursor)) {
      difference =
          "%s, and no ids show that they are the same rows. Nothing was sent. If it is the same input with corrected values and no row inserted, removed or moved, pass --skip-committed --producer-id %s to send only the later events"
              .formatted(describeDifference(position, state), state.producerId());
    } else if (skipsChangedRows) {
      return false;
    } else {
      difference =
          describeDifference(position, state)
              + ". Nothing was sent. If it is the same input with corrected values and no row inserted, removed or moved, pass --skip-committed to send only the later events";
    }
    throw new IllegalArgumentException(
        "%s does not start with the %d events that producer '%s' has committed: %s. To send all of it as new events, such as a new file at the same path or the late labels of sent events, pass an unused --producer-id"
            .formatted(
                reader.getInputName(), cursor.getRowCount(), state.producerId(), difference));
  }

  /** Returns whether the ids or all values show that the taken rows are those of {@code cursor}. */
  private static boolean hasSameRows(InputPosition position, InputCursor cursor) {
    return position.matchesIds(cursor)
        || (position.matchesValues(cursor) && position.listChangedColumns(cursor).isEmpty());
  }

  /** Returns whether rows with ids have changed, and the cursor has no hash of the ids alone. */
  private static boolean mayHaveMovedRows(InputPosition position, CommittedState state) {
    Candidate candidate = new Candidate(position.layout, state);
    return candidate.lacksIdsHash() && !position.matchesValues(candidate.parseCursor());
  }

  private Optional<Candidate> findLongestPrefix(
      List<Candidate> candidates, BiPredicate<InputPosition, InputCursor> matches)
      throws IOException, InterruptedException {
    for (Candidate candidate :
        candidates.stream()
            .sorted(Comparator.comparingLong(each -> -each.parseCursor().getRowCount()))
            .toList()) {
      InputCursor cursor = candidate.parseCursor();
      try (EventCsvReader secondReader = candidate.layout().reopenReader(reader)) {
        InputPosition position = new InputPosition(secondReader, candidate.layout(), cursor, true);
        if (position.skipToIndex(cursor.getRowCount(), KeyCheck.NONE)
            && matches.test(position, cursor)) {
          return Optional.of(candidate);
        }
      } catch (CsvException _) {
        // A committed row is valid under the column names with which it was sent.
      }
    }
    return Optional.empty();
  }

  private String describeDifference(InputPosition position, CommittedState state)
      throws IOException, InterruptedException {
    InputCursor cursor = InputCursor.parseCursor(state);
    if (!position.layout.hasColumnsOf(cursor)) {
      return "they were read from other feature columns, so they cannot be compared";
    }
    List<String> changedColumns = position.listChangedColumns(cursor);
    if (position.matchesValues(cursor) && !changedColumns.isEmpty()) {
      return "their events are equal, but not the values in the column '%s'"
          .formatted(String.join("' or '", changedColumns));
    }
    if (position.matchesValues(cursor) && position.matchesIdSpelling(cursor)) {
      return "they were read without the job's current label column";
    }
    if (position.matchesValues(cursor)) {
      return cursor.textIdHash().isEmpty()
          ? "its cursor is from a release that did not distinguish an event_id such as 007 from 7"
          : "an event_id is spelled differently, such as 007 for 7";
    }
    OptionalLong index = position.findChangedIndex(cursor);
    return (index.isPresent()
            ? describeEvent(position.layout, cursor, index.getAsLong())
            : "at least one")
        + " differs";
  }

  /** Adds the line, the stream and the event_id if the input can be read again. */
  private String describeEvent(InputLayout layout, InputCursor cursor, long eventIndex)
      throws IOException, InterruptedException {
    String description = "event number " + (eventIndex + 1);
    if (!reader.isRegularFile()) {
      return description;
    }
    try (EventCsvReader secondReader = layout.reopenReader(reader)) {
      InputPosition position = new InputPosition(secondReader, layout, cursor, true);
      if (!position.skipToIndex(eventIndex, KeyCheck.NONE) || position.loadEvents() == 0) {
        return description;
      }
      EventColumns event = position.peekEvents(1);
      return "%s (line %d, stream '%s', event_id %s)"
          .formatted(
              description,
              position.getLine(0),
              event.getStreamNames().toStringUtf8(),
              new EventView(event).formatId(0));
    }
  }
}
