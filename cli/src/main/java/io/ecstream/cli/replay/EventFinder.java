package io.ecstream.cli.replay;

import io.ecstream.cli.csv.EventCsvReader;
import io.ecstream.cli.csv.FormulaEscaping;
import io.ecstream.cli.csv.IdParser;
import io.ecstream.core.model.Job;
import io.ecstream.core.model.Learner;
import io.ecstream.core.numeric.LittleEndian;
import io.ecstream.protocol.Columns;
import io.ecstream.protocol.EventView;
import io.ecstream.protocol.v1.EventColumns;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds the input event of each result. It reads the inputs only as far as necessary, so it holds
 * just the events that results of other producers have overtaken.
 */
final class EventFinder {
  /** What a result repeats of its event. An input's events with equal keys are found in order. */
  record Key(String stream, String eventId, double label) {
    Key {
      label += 0.0; // A result prints the label -0 as 0.
    }

    @Override
    public String toString() {
      return "stream '%s', event_id %s, label %s"
          .formatted(stream, eventId, Double.isNaN(label) ? "none" : label);
    }
  }

  /**
   * An event at {@code index} of its input.
   *
   * @param features the raw values, as the input is parsed
   */
  record Event(
      long index,
      ProducerJobs producerJobs,
      ByteBuffer features,
      double sampleWeight,
      double servedPrediction) {
    ByteBuffer mapFeatures(int jobIndex, Job scoringJob) {
      return producerJobs.mapFeatures(features, jobIndex, scoringJob);
    }

    ByteBuffer standardizeFeatures(int jobIndex, Learner learner) {
      ByteBuffer row = LittleEndian.allocateBytes(learner.getFeatureCount() * Double.BYTES);
      learner.standardizeRows(row.put(mapFeatures(jobIndex, learner.getJob())).flip());
      return row;
    }
  }

  /**
   * The events of an input from {@code startIndex} to before {@code endIndex}, read with one set of
   * stream, id and label columns.
   */
  record Segment(
      EventCsvReader reader, long startIndex, long endIndex, ProducerJobs producerJobs) {}

  /** One input file, with the events that have been read and not taken. */
  static final class Input {
    private final Queue<Segment> segments;
    private Map<Key, Queue<Event>> pendingEvents = new HashMap<>();
    private long readCount;

    /** Each segment's reader starts at the input's first event. */
    private long segmentReadCount;

    /** The index after the event that was taken last. A producer's events keep their order. */
    private long nextIndex;

    private long minTakenIndex = Long.MAX_VALUE;

    Input(List<Segment> segments) {
      this.segments = new ArrayDeque<>(segments);
    }

    /** Returns the next events, which belong to the first of {@code segments}; null at the end. */
    private @Nullable EventColumns readBlock() throws InterruptedException {
      while (!segments.isEmpty()) {
        Segment segment = segments.element();
        long blockStart = segmentReadCount;
        EventColumns events =
            blockStart < segment.endIndex() ? segment.reader().readEvents() : null;
        if (events == null) {
          segments.remove();
          segmentReadCount = 0;
          continue;
        }
        segmentReadCount += Columns.countEvents(events);
        long start = Math.max(blockStart, segment.startIndex());
        long end = Math.min(segmentReadCount, segment.endIndex());
        if (start < end) {
          return Columns.sliceEvents(events, (int) (start - blockStart), (int) (end - start));
        }
      }
      return null;
    }
  }

  private record Candidate(Input input, Queue<Event> events) {}

  /** By how many events the reading of an input may lag behind that of a concurrent one. */
  private static final long MAX_CONCURRENT_LAG_EVENTS = 20_000;

  private final List<Input> inputs;
  private final Queue<Input> unfinishedInputs;
  private final boolean usesKeysOfRelease020;
  private final long firstOffset;
  private @Nullable Input previousInput;

  /** The replay starts at {@code firstOffset}, so an input can start that many events earlier. */
  EventFinder(List<Input> inputs, long firstOffset, boolean usesKeysOfRelease020) {
    this.inputs = inputs;
    this.firstOffset = firstOffset;
    this.usesKeysOfRelease020 = usesKeysOfRelease020;
    unfinishedInputs = new ArrayDeque<>(inputs);
  }

  Key createKey(String stream, String eventId, double label) {
    // Release 0.2.0 wrote stream names without escaping, and the id 007 as 7.
    return usesKeysOfRelease020
        ? new Key(
            FormulaEscaping.removeEscapeCharacters(stream),
            Objects.toString(IdParser.findIntegerValue(eventId), eventId),
            label)
        : new Key(stream, eventId, label);
  }

  /**
   * Removes and returns an event with {@code key}, or null if the inputs have none left. Among
   * several inputs, it prefers an event that {@code givesResult}, then the next event of an input,
   * then the input of the previous result, and then the first input.
   */
  @Nullable Event takeEvent(Key key, Predicate<Event> givesResult) throws InterruptedException {
    for (Input input : inputs) {
      if (input.nextIndex == input.readCount) {
        readEvents(input);
      }
    }
    List<Candidate> candidates = listCandidates(key);
    while (candidates.isEmpty()) {
      if (!readEventsInRotation()) {
        return null;
      }
      candidates = listCandidates(key);
    }
    for (Input input : inputs) {
      long maxIndex = computeMaxStartIndex(input, candidates);
      if (mayStartAtUnreadEvent(input, key, maxIndex)
          && candidates.stream().noneMatch(next -> givesResult.test(next.events().element()))) {
        do {
          readEvents(input);
        } while (mayStartAtUnreadEvent(input, key, maxIndex));
        candidates = listCandidates(key);
      }
    }
    candidates.sort(
        Comparator.comparing((Candidate next) -> !givesResult.test(next.events().element()))
            .thenComparing(next -> next.events().element().index() != next.input().nextIndex)
            .thenComparing(next -> !next.input().equals(previousInput)));
    Input input = candidates.getFirst().input();
    Queue<Event> events = candidates.getFirst().events();
    if (events.size() == 1) {
      input.pendingEvents.remove(key);
    }
    input.nextIndex = events.element().index() + 1;
    input.minTakenIndex = Math.min(input.minTakenIndex, events.element().index());
    previousInput = input;
    return events.remove();
  }

  /**
   * Returns the key of an event that has not been taken, and for which {@code earlierResults} has
   * no result left. An absent result accounts only for an event above an input's first taken one.
   * An event below that one, as in an input that merges several producers, has an earlier result
   * only if no omitted input reuses a replayed key. Call this last.
   */
  @Nullable Key findRemainingEvent(EarlierResults earlierResults) throws InterruptedException {
    Predicate<Key> removeAnyResult =
        key -> earlierResults.removeResult(key) || earlierResults.removeAbsentResult();
    // The events that need a result with their key get theirs first.
    List<Key> leadingKeys = new ArrayList<>();
    Key interleavedKey = null;
    for (Input input :
        inputs.stream().sorted(Comparator.comparingLong(each -> each.minTakenIndex)).toList()) {
      do {
        for (Map.Entry<Key, Queue<Event>> entry : input.pendingEvents.entrySet()) {
          Key key = entry.getKey();
          for (Event event : entry.getValue()) {
            if (input.nextIndex == 0) {
              if (!removeAnyResult.test(key)) {
                return key;
              }
            } else if (event.index() < input.minTakenIndex) {
              leadingKeys.add(key);
            } else if (earlierResults.removeResult(key)) {
              interleavedKey = key;
            } else {
              return key;
            }
          }
        }
        // A cleared map would keep its capacity, which each iteration scans.
        input.pendingEvents = new HashMap<>();
      } while (readEvents(input));
    }
    for (Key key : leadingKeys) {
      if (!removeAnyResult.test(key)) {
        return key;
      }
    }
    return earlierResults.hasResultWithReplayedKey() ? interleavedKey : null;
  }

  /**
   * Returns the highest index at which to search {@code input} for its first replayed event, or -1.
   * A candidate that is the next event of its input can give another prediction until {@link
   * RestartSearch} backtracks. The search retains what it reads, so it then covers only a
   * concurrent input without ids, which has the key at the same index.
   */
  private long computeMaxStartIndex(Input input, List<Candidate> candidates) {
    for (Candidate candidate : candidates) {
      long index = candidate.events().element().index();
      if (index == candidate.input().nextIndex) {
        return index - input.readCount <= MAX_CONCURRENT_LAG_EVENTS
            ? Math.min(index, firstOffset)
            : -1;
      }
    }
    return firstOffset;
  }

  /**
   * Returns whether the first replayed event of {@code input} can be an unread one with {@code key}
   * and an index of at most {@code maxIndex}.
   */
  private static boolean mayStartAtUnreadEvent(Input input, Key key, long maxIndex) {
    return input.nextIndex == 0
        && input.readCount <= maxIndex
        && !input.segments.isEmpty()
        && !input.pendingEvents.containsKey(key);
  }

  private List<Candidate> listCandidates(Key key) {
    List<Candidate> candidates = new ArrayList<>(1);
    for (Input input : inputs) {
      Queue<Event> events = input.pendingEvents.get(key);
      if (events != null) {
        candidates.add(new Candidate(input, events));
      }
    }
    return candidates;
  }

  /** Reads one block from the inputs in rotation; returns false at the end of all. */
  private boolean readEventsInRotation() throws InterruptedException {
    while (!unfinishedInputs.isEmpty()) {
      Input input = unfinishedInputs.remove();
      if (readEvents(input)) {
        unfinishedInputs.add(input);
        return true;
      }
    }
    return false;
  }

  private boolean readEvents(Input input) throws InterruptedException {
    EventColumns events = input.readBlock();
    if (events == null) {
      return false;
    }
    int eventCount = Columns.countEvents(events);
    EventView view = new EventView(events);
    ByteBuffer sampleWeights = Columns.viewColumn(events.getSampleWeights());
    ByteBuffer features = Columns.viewColumn(events.getFeatures());
    int rowBytes = features.remaining() / eventCount;

    for (int row = 0; row < eventCount; row++) {
      long index = input.readCount++;
      input
          .pendingEvents
          .computeIfAbsent(
              createKey(view.getStream(row), view.formatId(row), view.getLabel(row)),
              _ -> new ArrayDeque<>(1))
          .add(
              new Event(
                  index,
                  input.segments.element().producerJobs(),
                  features.slice(row * rowBytes, rowBytes),
                  sampleWeights.hasRemaining() ? sampleWeights.getDouble() : 1,
                  view.getServedPrediction(row)));
    }
    return true;
  }
}
