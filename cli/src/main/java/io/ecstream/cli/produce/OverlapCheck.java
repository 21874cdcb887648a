package io.ecstream.cli.produce;

import io.ecstream.cli.csv.CsvException;
import io.ecstream.cli.csv.EventCsvReader;
import io.ecstream.cli.produce.InputMatcher.Candidate;
import io.ecstream.cli.produce.OverlapFinder.Overlap;
import io.ecstream.client.ClientException;
import io.ecstream.client.ProducerInspector.CommittedState;
import io.ecstream.protocol.v1.EventColumns;
import io.grpc.Status;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a file whose uncommitted events overlap the start or the end of another input, as a
 * sliding window does, or are a copy of it, and records the range of the input for later checks.
 */
final class OverlapCheck {
  /** Searches the file for the inputs that were hashed with the features of one other job. */
  private record GroupedSearch(ColumnGroupHasher hasher, OverlapFinder finder) {}

  /** {@code otherRange} has the kind of hash that {@code finder} takes. */
  private record Comparison(String otherId, InputRange otherRange, OverlapFinder finder) {}

  private final InputIndex index;
  private final CommittedState state;
  private final PrintWriter errors;
  private final boolean isEnabled;
  private @Nullable RangeIndex cachedRanges;

  /** Does nothing unless {@code isEnabled}. {@code state} is that of the input's producer id. */
  OverlapCheck(InputIndex index, CommittedState state, PrintWriter errors, boolean isEnabled) {
    this.index = index;
    this.state = state;
    this.errors = errors;
    this.isEnabled = isEnabled;
  }

  /** Call this before any event is sent. Reads a regular file to its end, and ignores a pipe. */
  void checkFile(InputMatcher matcher, InputLayout layout)
      throws IOException, InterruptedException {
    if (!isEnabled || !matcher.reader().isRegularFile()) {
      return;
    }
    IdSample ids = new IdSample();
    OverlapFinder exactFinder = new OverlapFinder(ids);
    Map<Integer, GroupedSearch> searchesByEpoch = new HashMap<>();
    List<Comparison> comparisons = new ArrayList<>();
    for (Map.Entry<String, RecordedRange> entry : loadRanges().getRangesByProducer().entrySet()) {
      RecordedRange other = entry.getValue();
      if (entry.getKey().equals(state.producerId())) {
        continue;
      }
      if (other.groupedRange() == null || other.hashedEpoch() == layout.epochs.getFirst()) {
        comparisons.add(new Comparison(entry.getKey(), other.exactRange(), exactFinder));
        continue;
      }
      GroupedSearch search =
          searchesByEpoch.computeIfAbsent(
              other.hashedEpoch(),
              epoch -> new GroupedSearch(layout.createGroupHasher(epoch), new OverlapFinder(ids)));
      // Equal ids alone are ordinary.
      if (search.hasher().coversFeatures()) {
        InputRange range = other.groupedRange().maskHashes(search.hasher().getMask());
        comparisons.add(new Comparison(entry.getKey(), range, search.finder()));
      }
    }
    comparisons.forEach(comparison -> comparison.finder().addRange(comparison.otherRange()));
    RangeCollector fileRange = new RangeCollector(layout);
    try (EventCsvReader reader = layout.reopenReader(matcher.reader())) {
      reader.setCommittedPrefix(new Candidate(layout, state).getPrefix());
      for (EventColumns events = reader.readEvents();
          events != null;
          events = reader.readEvents()) {
        EventColumns hashedEvents = layout.selectHashedColumns(events);
        long[] hashes = EventChecksums.hashEvents(hashedEvents);
        long[] featureHashes = EventChecksums.hashFeatures(hashedEvents);
        fileRange.addEvents(events, hashedEvents, hashes, featureHashes);
        ids.addEvents(EventChecksums.hashIds(hashedEvents), featureHashes);
        exactFinder.addEvents(hashes);
        for (GroupedSearch search : searchesByEpoch.values()) {
          Arrays.setAll(hashes, search.hasher().createRowHasher(events, hashedEvents));
          search.finder().addEvents(hashes);
        }
      }
    } catch (CsvException _) {
      // The sender reports the invalid row after it has sent the events before it.
    }
    for (Comparison comparison : comparisons) {
      requireNoOverlap(matcher.reader().getInputName(), comparison);
    }
    commitRange(fileRange.getRange());
  }

  /** Records {@code range} as that of the input. */
  void commitRange(RecordedRange range) throws InterruptedException {
    if (!isEnabled) {
      return;
    }
    try {
      loadRanges().commitRange(state.producerId(), range);
    } catch (ClientException e) {
      if (Status.fromThrowable(e).getCode() != Status.Code.OUT_OF_RANGE) {
        throw e;
      }
      // An existing producer id must stay resumable at the metadata limit.
      errors.println(
          "Warning: a file that overlaps this input will not be recognized: " + e.getMessage());
    }
  }

  private RangeIndex loadRanges() throws InterruptedException {
    if (cachedRanges == null) {
      cachedRanges = new RangeIndex(index);
    }
    return cachedRanges;
  }

  private void requireNoOverlap(String inputName, Comparison comparison)
      throws InterruptedException {
    OverlapFinder finder = comparison.finder();
    InputRange otherRange = comparison.otherRange();
    List<Overlap> overlaps = finder.findOverlaps(otherRange);
    OptionalLong copiedIndex = finder.findCopiedIndex(otherRange, state.committedSequence());
    if (overlaps.isEmpty() && copiedIndex.isEmpty()) {
      return;
    }
    CommittedState other = index.fetchUnlessDeleted(comparison.otherId());
    long committedCount = other == null ? otherRange.eventCount() : other.committedSequence();
    // Aligned events can be new, as in a file sorted by stream, so their range is not reported.
    String example =
        overlaps.stream()
            .filter(
                overlap ->
                    overlap.countAlignedEvents(
                            state.committedSequence(), finder.getFileEventCount(), committedCount)
                        > 0)
            .findFirst()
            .map(OverlapCheck::describeOverlap)
            .orElse(null);
    // The sample has no indexes, so it is known to be committed only if all events are.
    if (example == null && copiedIndex.isPresent() && committedCount >= otherRange.eventCount()) {
      example = "event number %d is also there".formatted(copiedIndex.getAsLong() + 1);
    }
    if (example != null) {
      throw new IllegalArgumentException(
          "%s overlaps the input of producer '%s', which %s: for example, %s. Nothing was sent. Only a few events of that input are recorded, so any other row can be committed or new. Compare the two inputs, and remove all the rows which that producer has committed, and no others; to send them again as new events, pass --producer-id %s"
              .formatted(
                  inputName,
                  comparison.otherId(),
                  other == null ? "was deleted" : "has committed " + committedCount + " events",
                  example,
                  state.producerId()));
    }
  }

  private static String describeOverlap(Overlap overlap) {
    return "events number %d to %d are number %d to %d there"
        .formatted(
            overlap.fileIndex() + 1,
            overlap.fileIndex() + overlap.eventCount(),
            overlap.otherIndex() + 1,
            overlap.otherIndex() + overlap.eventCount());
  }
}
