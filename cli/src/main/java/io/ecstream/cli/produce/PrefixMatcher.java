package io.ecstream.cli.produce;

import io.ecstream.cli.csv.EventCsvReader;
import io.ecstream.client.ProducerInspector.CommittedState;
import io.ecstream.protocol.EventView;
import io.ecstream.protocol.v1.EventColumns;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/** Compares the start of an input with the events that a producer id has committed. */
final class PrefixMatcher {
  /** Opens the same input again. Called only for a regular file. */
  interface ReaderFactory {
    EventCsvReader openReader() throws IOException;
  }

  private final EventCsvReader reader;
  private final InputLayout layout;
  private final ReaderFactory readerFactory;
  private final boolean skipsChangedEvents;

  PrefixMatcher(
      EventCsvReader reader,
      InputLayout layout,
      ReaderFactory readerFactory,
      boolean skipsChangedEvents) {
    this.reader = reader;
    this.layout = layout;
    this.readerFactory = readerFactory;
    this.skipsChangedEvents = skipsChangedEvents;
  }

  /**
   * Returns the candidate that has committed the longest prefix of the input, or else the first.
   */
  CommittedState selectCandidate(List<CommittedState> candidates)
      throws IOException, InterruptedException {
    if (candidates.size() == 1 || !reader.isRegularFile()) {
      return candidates.getFirst();
    }
    try (EventCsvReader secondReader = readerFactory.openReader()) {
      return findLongestMatch(new InputPosition(secondReader, layout), candidates)
          .orElse(candidates.getFirst());
    }
  }

  /** Like {@link #selectCandidate}, for the input of {@code position}; empty if none matches. */
  static Optional<CommittedState> findLongestMatch(
      InputPosition position, List<CommittedState> candidates) throws InterruptedException {
    Optional<CommittedState> match = Optional.empty();
    for (CommittedState candidate :
        candidates.stream()
            .sorted(Comparator.comparingLong(CommittedState::committedSequence))
            .toList()) {
      if (position.skipToIndex(candidate.committedSequence())
          && position.matchesCursor(candidate.cursor())) {
        match = Optional.of(candidate);
      }
    }
    return match;
  }

  /** Advances {@code position} past the events of {@code state}, or throws if the input differs. */
  void skipCommittedEvents(InputPosition position, CommittedState state)
      throws IOException, InterruptedException {
    String difference;
    if (!position.skipToIndex(state.committedSequence())) {
      difference = "it has only %d. Nothing was sent".formatted(position.getEventCount());
    } else if (skipsChangedEvents || position.matchesCursor(state.cursor())) {
      return;
    } else if (!layout.hasColumnsOf(state.cursor())) {
      difference =
          "they were read from other feature columns, so they cannot be compared. Nothing was sent. If it is the same input with no row inserted or removed, pass --skip-committed to send only the later events";
    } else {
      OptionalLong index = position.findChangedIndex(state.cursor());
      difference =
          "%s differs. Nothing was sent. If it is the same input with corrected values and no row inserted or removed, pass --skip-committed to send only the later events"
              .formatted(index.isPresent() ? describeEvent(index.getAsLong()) : "at least one");
    }
    throw new IllegalArgumentException(
        "%s does not start with the %d events that producer '%s' has committed: %s. To send all of it as new events, such as the late labels of sent events, pass an unused --producer-id"
            .formatted(
                reader.getInputName(), state.committedSequence(), state.producerId(), difference));
  }

  /** Adds the stream and the event_id if the input can be read again. */
  private String describeEvent(long eventIndex) throws IOException, InterruptedException {
    String description = "event number " + (eventIndex + 1);
    if (!reader.isRegularFile()) {
      return description;
    }
    try (EventCsvReader secondReader = readerFactory.openReader()) {
      InputPosition position = new InputPosition(secondReader, layout);
      if (!position.skipToIndex(eventIndex) || position.loadEvents() == 0) {
        return description;
      }
      EventColumns event = position.takeEvents(1);
      return "%s (stream '%s', event_id %s)"
          .formatted(
              description, event.getStreamNames().toStringUtf8(), new EventView(event).formatId(0));
    }
  }
}
