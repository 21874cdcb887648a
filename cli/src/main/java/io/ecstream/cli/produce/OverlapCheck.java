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
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a file whose uncommitted events overlap the start or the end of another input, as a
 * sliding window does, and records the range of the input for later checks.
 */
final class OverlapCheck {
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
    RangeIndex ranges = loadRanges();
    OverlapFinder finder = new OverlapFinder(ranges.getRangesByProducer().values());
    try (EventCsvReader reader = layout.reopenReader(matcher.reader())) {
      reader.setCommittedPrefix(new Candidate(layout, state).getPrefix());
      for (EventColumns events = reader.readEvents();
          events != null;
          events = reader.readEvents()) {
        finder.addEvents(EventChecksums.hashEvents(layout.selectHashedColumns(events)));
      }
    } catch (CsvException _) {
      // The sender reports the invalid row after it has sent the events before it.
    }
    for (Map.Entry<String, InputRange> other : ranges.getRangesByProducer().entrySet()) {
      if (!other.getKey().equals(state.producerId())) {
        requireNoOverlap(matcher.reader().getInputName(), finder, other.getKey(), other.getValue());
      }
    }
    commitRange(finder.getFileRange());
  }

  /** Records {@code range} as that of the input. */
  void commitRange(InputRange range) throws InterruptedException {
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

  private void requireNoOverlap(
      String inputName, OverlapFinder finder, String otherId, InputRange otherRange)
      throws InterruptedException {
    for (Overlap overlap : finder.findOverlaps(otherRange)) {
      CommittedState other = index.fetchUnlessDeleted(otherId);
      long committedCount = other == null ? otherRange.eventCount() : other.committedSequence();
      long fileEventCount = finder.getFileRange().eventCount();
      long alignedCount =
          overlap.countAlignedEvents(state.committedSequence(), fileEventCount, committedCount);
      if (alignedCount > 0) {
        // Aligned events can be new, as in a file sorted by stream, so their range is not reported.
        throw new IllegalArgumentException(
            "%s overlaps the input of producer '%s', which %s: for example, events number %d to %d are number %d to %d there. Nothing was sent. Only the first and last events of that input are recorded, so any other row can be committed or new. Compare the two inputs, and remove all the rows which that producer has committed, and no others; to send them again as new events, pass --producer-id %s"
                .formatted(
                    inputName,
                    otherId,
                    other == null ? "was deleted" : "has committed " + committedCount + " events",
                    overlap.fileIndex() + 1,
                    overlap.fileIndex() + overlap.eventCount(),
                    overlap.otherIndex() + 1,
                    overlap.otherIndex() + overlap.eventCount(),
                    state.producerId()));
      }
    }
  }
}
