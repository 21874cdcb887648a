package io.ecstream.cli.produce;

import io.ecstream.cli.csv.CommittedPrefix;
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
import java.util.stream.Collectors;

/**
 * Compares an input with the producer ids that may have sent it. If there is one, the input must
 * start with its committed events, and is refused otherwise.
 */
record InputMatcher(EventCsvReader reader, boolean skipsChangedEvents) {
  /** A producer id, and the columns with which it may have read the input. */
  record Candidate(InputLayout layout, CommittedState state) {
    CommittedPrefix getPrefix() {
      return new CommittedPrefix(
          state.committedSequence(), InputCursor.parseCursor(state).emptyRows().start());
    }

    boolean hasOtherColumnNames() {
      InputCursor.ColumnState columns = InputCursor.parseCursor(state).columns();
      return columns != null && columns.namesHash() != layout.hashColumnNames();
    }
  }

  /** Returns the producer ids that may have sent an input with these leading events. */
  interface ProducerFetcher {
    List<CommittedState> fetchProducers(List<LeadingEvent> leadingEvents)
        throws IOException, InterruptedException;
  }

  /**
   * Returns the candidate that has committed the longest prefix of the input. If there is none, or
   * the input is a pipe, returns the first that has the column names of its cursor.
   *
   * @throws IllegalArgumentException if events would be skipped by the count of one of several ids
   */
  Optional<Candidate> findCandidate(List<InputLayout> layouts, ProducerFetcher fetcher)
      throws IOException, InterruptedException {
    List<Candidate> candidates = new ArrayList<>();
    for (InputLayout layout : layouts) {
      List<LeadingEvent> leadingEvents = readLeadingEvents(layout);
      if (!leadingEvents.isEmpty()) {
        fetcher
            .fetchProducers(leadingEvents)
            .forEach(state -> candidates.add(new Candidate(layout, state)));
      }
    }
    candidates.sort(Comparator.comparing(Candidate::hasOtherColumnNames));
    if (candidates.size() > 1 && reader.isRegularFile()) {
      for (Candidate candidate :
          candidates.stream()
              .sorted(Comparator.comparingLong(each -> -each.state().committedSequence()))
              .toList()) {
        if (isPrefixOfFile(candidate)) {
          return Optional.of(candidate);
        }
      }
    }
    List<CommittedState> states = candidates.stream().map(Candidate::state).distinct().toList();
    if (skipsChangedEvents
        && states.stream().map(CommittedState::producerId).distinct().count() > 1) {
      throw new IllegalArgumentException(
          "%s has the path or a leading event of several inputs, so the number of events to skip is unknown. Nothing was sent. Pass --skip-committed with the --producer-id that sent it: %s"
              .formatted(
                  reader.getInputName(),
                  states.stream()
                      .map(
                          state ->
                              "'%s' has committed %d events"
                                  .formatted(state.producerId(), state.committedSequence()))
                      .collect(Collectors.joining(", "))));
    }
    return candidates.stream().findFirst();
  }

  /** Selects {@code layout} in the reader. Of a pipe, returns only the events that have arrived. */
  List<LeadingEvent> readLeadingEvents(InputLayout layout)
      throws IOException, InterruptedException {
    List<LeadingEvent> events = layout.peekLeadingEvents(reader);
    if (events.size() != 1 || !reader.isRegularFile()) {
      return events;
    }
    try (EventCsvReader secondReader = layout.reopenReader(reader)) {
      InputPosition position = new InputPosition(secondReader, layout, CommittedPrefix.EMPTY);
      while (position.getSecondEvent() == null && position.loadEvents() > 0) {
        position.takeEvents(position.loadEvents());
      }
      LeadingEvent secondEvent = position.getSecondEvent();
      return secondEvent == null ? events : List.of(events.getFirst(), secondEvent);
    } catch (CsvException _) {
      return events; // The sender reports the invalid row after it has sent the first.
    }
  }

  /** Advances {@code position} past the events of {@code state}, or throws if the input differs. */
  void skipCommittedEvents(InputPosition position, CommittedState state)
      throws IOException, InterruptedException {
    InputCursor cursor = InputCursor.parseCursor(state);
    String difference;
    boolean hasAllEvents = position.skipToIndex(state.committedSequence());
    if (hasAllEvents && position.matchesCursor(cursor)) {
      return;
    } else if (cursor.emptyRows().hasEvents() && !reader.readsEmptyRows()) {
      difference =
          "they include rows of empty values, which are no events in an input with an id column. Nothing was sent. Write NA into a feature of each, or put the later rows in a new file";
    } else if (!hasAllEvents) {
      difference = "it has only %d. Nothing was sent".formatted(position.getEventCount());
    } else if (skipsChangedEvents) {
      return;
    } else {
      difference =
          describeDifference(position, state)
              + ". Nothing was sent. If it is the same input with corrected values and no row inserted, removed or moved, pass --skip-committed to send only the later events";
    }
    throw new IllegalArgumentException(
        "%s does not start with the %d events that producer '%s' has committed: %s. To send all of it as new events, such as a new file at the same path or the late labels of sent events, pass an unused --producer-id"
            .formatted(
                reader.getInputName(), state.committedSequence(), state.producerId(), difference));
  }

  private boolean isPrefixOfFile(Candidate candidate) throws IOException, InterruptedException {
    InputLayout layout = candidate.layout();
    try (EventCsvReader secondReader = layout.reopenReader(reader)) {
      InputPosition position = new InputPosition(secondReader, layout, candidate.getPrefix());
      return position.skipToIndex(candidate.state().committedSequence())
          && position.matchesCursor(InputCursor.parseCursor(candidate.state()));
    } catch (CsvException _) {
      return false; // A committed row is valid under the column names with which it was sent.
    }
  }

  private String describeDifference(InputPosition position, CommittedState state)
      throws IOException, InterruptedException {
    InputCursor cursor = InputCursor.parseCursor(state);
    if (!position.layout.hasColumnsOf(cursor)) {
      return "they were read from other feature columns, so they cannot be compared";
    }
    if (position.matchesValues(cursor)) {
      return "an event_id is spelled differently, such as 007 for 7";
    }
    OptionalLong index = position.findChangedIndex(cursor);
    return (index.isPresent()
            ? describeEvent(new Candidate(position.layout, state), index.getAsLong())
            : "at least one")
        + " differs";
  }

  /** Adds the stream and the event_id if the input can be read again. */
  private String describeEvent(Candidate candidate, long eventIndex)
      throws IOException, InterruptedException {
    InputLayout layout = candidate.layout();
    String description = "event number " + (eventIndex + 1);
    if (!reader.isRegularFile()) {
      return description;
    }
    try (EventCsvReader secondReader = layout.reopenReader(reader)) {
      InputPosition position = new InputPosition(secondReader, layout, candidate.getPrefix());
      if (!position.skipToIndex(eventIndex) || position.loadEvents() == 0) {
        return description;
      }
      long line = position.getLine(0);
      EventColumns event = position.takeEvents(1);
      return "%s (line %d, stream '%s', event_id %s)"
          .formatted(
              description,
              line,
              event.getStreamNames().toStringUtf8(),
              new EventView(event).formatId(0));
    }
  }
}
