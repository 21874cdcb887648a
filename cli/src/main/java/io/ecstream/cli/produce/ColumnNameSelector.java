package io.ecstream.cli.produce;

import io.ecstream.cli.csv.CsvException;
import io.ecstream.cli.csv.CsvInput;
import io.ecstream.cli.csv.CsvOptions;
import io.ecstream.cli.csv.EventCsvReader;
import io.ecstream.cli.csv.EventLayout;
import io.ecstream.client.ProducerInspector.CommittedState;
import io.ecstream.config.JobDescriptions;
import io.ecstream.protocol.v1.EventColumns;
import io.ecstream.protocol.v1.JobDescription;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * A job update can move the stream, id or label to another column of the same file. A file that was
 * sent before keeps its column names, since it would otherwise count as a new input.
 */
record ColumnNameSelector(Path file, CsvOptions options, CandidateFetcher fetcher) {
  /** Returns the producer ids that may have sent an input with these leading events. */
  interface CandidateFetcher {
    List<CommittedState> fetchCandidates(List<EventColumns> leadingEvents)
        throws InterruptedException;
  }

  /** How much of the file is known to the cluster, in ascending order. */
  private enum Match {
    NONE,
    LEADING_EVENT,
    COMMITTED_EVENTS
  }

  /** Returns {@code jobs}, with the column names under which the file was sent, if it was. */
  List<JobDescription> selectColumnNames(List<JobDescription> jobs)
      throws IOException, InterruptedException {
    if (jobs.stream().map(JobDescriptions::getColumns).distinct().count() == 1
        || CsvInput.isStandardInput(file)
        || !Files.isRegularFile(file)) {
      return jobs;
    }
    List<JobDescription> selectedJobs = jobs;
    Match bestMatch = Match.NONE;
    Set<EventLayout> comparedLayouts = new HashSet<>();
    for (int count = jobs.size(); count > 0 && bestMatch != Match.COMMITTED_EVENTS; count--) {
      List<JobDescription> earlierJobs = jobs.subList(0, count);
      try (EventCsvReader reader = InputLayout.openReader(file, options, earlierJobs)) {
        Match match =
            comparedLayouts.add(reader.getLayout())
                ? compareEvents(reader, earlierJobs)
                : Match.NONE;
        if (match.compareTo(bestMatch) > 0) {
          bestMatch = match;
          selectedJobs =
              jobs.stream()
                  .map(
                      job ->
                          JobDescriptions.replaceColumns(
                              job, JobDescriptions.getColumns(reader.getJob())))
                  .toList();
        }
      } catch (CsvException _) {
        // The file is invalid under these names, so it was not sent with them.
      }
    }
    return selectedJobs;
  }

  private Match compareEvents(EventCsvReader reader, List<JobDescription> jobs)
      throws InterruptedException {
    InputPosition position = new InputPosition(reader, new InputLayout(reader.getHeader(), jobs));
    List<EventColumns> leadingEvents = position.peekEvents(DefaultProducerIds.LEADING_EVENT_COUNT);
    if (leadingEvents.isEmpty()) {
      return Match.NONE;
    }
    List<CommittedState> candidates =
        fetcher.fetchCandidates(leadingEvents).stream()
            .filter(state -> state.committedSequence() > 0)
            .toList();
    if (PrefixMatcher.findLongestMatch(position, candidates).isPresent()) {
      return Match.COMMITTED_EVENTS;
    }
    return candidates.isEmpty() ? Match.NONE : Match.LEADING_EVENT;
  }
}
