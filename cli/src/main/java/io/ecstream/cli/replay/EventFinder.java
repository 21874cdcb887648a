package io.ecstream.cli.replay;

import io.ecstream.cli.csv.EventCsvReader;
import io.ecstream.cli.csv.FormulaEscaping;
import io.ecstream.cli.csv.IdParser;
import io.ecstream.protocol.Columns;
import io.ecstream.protocol.EventView;
import io.ecstream.protocol.v1.EventColumns;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Finds the input event of each result. It reads the inputs only as far as necessary, so it holds
 * just the events that results of other producers have overtaken.
 */
final class EventFinder {
  /** What a result repeats of its event. Events with equal keys are found in input order. */
  record Key(String stream, String eventId, double label) {
    Key {
      // Release 0.2.0 wrote stream names without escaping, and the id 007 as 7.
      stream = FormulaEscaping.removeEscapeCharacters(stream);
      eventId = Objects.toString(IdParser.findIntegerValue(eventId), eventId);
      label += 0.0; // A result prints the label -0 as 0.
    }

    @Override
    public String toString() {
      return "stream '%s', event_id %s, label %s"
          .formatted(stream, eventId, Double.isNaN(label) ? "none" : label);
    }
  }

  /** An event, with the raw values of the features that {@code reader} parses. */
  record Event(EventCsvReader reader, ByteBuffer features, double sampleWeight) {}

  private final Queue<EventCsvReader> unfinishedReaders;
  private final Map<Key, Queue<Event>> pendingEvents = new HashMap<>();

  EventFinder(List<EventCsvReader> readers) {
    unfinishedReaders = new ArrayDeque<>(readers);
  }

  /** Removes and returns the first event with {@code key}, or null if the inputs have none left. */
  @Nullable Event takeEvent(Key key) throws InterruptedException {
    Queue<Event> events = pendingEvents.get(key);
    while (events == null) {
      if (!readEvents()) {
        return null;
      }
      events = pendingEvents.get(key);
    }
    if (events.size() == 1) {
      pendingEvents.remove(key);
    }
    return events.remove();
  }

  /** Returns the key of an event that has not been taken, if there is one. */
  @Nullable Key findRemainingEvent() throws InterruptedException {
    return pendingEvents.isEmpty() && !readEvents()
        ? null
        : pendingEvents.keySet().iterator().next();
  }

  /** Reads one block from the inputs in rotation; returns false at the end of all. */
  private boolean readEvents() throws InterruptedException {
    while (!unfinishedReaders.isEmpty()) {
      EventCsvReader reader = unfinishedReaders.remove();
      EventColumns events = reader.readEvents();
      if (events != null) {
        unfinishedReaders.add(reader);
        addEvents(reader, events);
        return true;
      }
    }
    return false;
  }

  private void addEvents(EventCsvReader reader, EventColumns events) {
    int eventCount = Columns.countEvents(events);
    EventView view = new EventView(events);
    ByteBuffer sampleWeights = Columns.viewColumn(events.getSampleWeights());
    ByteBuffer features = Columns.viewColumn(events.getFeatures());
    int rowBytes = features.remaining() / eventCount;

    for (int row = 0; row < eventCount; row++) {
      Key key = new Key(view.getStream(row), view.formatId(row), view.getLabel(row));
      double sampleWeight = sampleWeights.hasRemaining() ? sampleWeights.getDouble() : 1;
      pendingEvents
          .computeIfAbsent(key, _ -> new ArrayDeque<>(1))
          .add(new Event(reader, features.slice(row * rowBytes, rowBytes), sampleWeight));
    }
  }
}
