package io.ecstream.cli.produce;

import io.ecstream.cli.csv.CsvException;
import io.ecstream.cli.csv.CsvOptions;
import io.ecstream.cli.csv.EventCsvReader;
import io.ecstream.cli.csv.InputFeatures;
import io.ecstream.client.ProducerInspector.CommittedState;
import io.ecstream.config.JobDescriptions;
import io.ecstream.core.model.InputColumns;
import io.ecstream.protocol.v1.JobDescription;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * A job update can move the stream, id or label to another column of the same input. An input that
 * was sent before keeps its column names, since it would otherwise count as a new input.
 */
record ColumnNameSelector(
    Path file, CsvOptions options, EventCsvReader reader, CandidateFetcher fetcher) {
  /** Returns the producer ids that may have sent an input with these leading events. */
  interface CandidateFetcher {
    List<CommittedState> fetchCandidates(List<LeadingEvent> leadingEvents)
        throws InterruptedException;
  }

  /** How much of the input is known to the cluster, in ascending order. */
  private enum Match {
    NONE,
    LEADING_EVENT,
    CURSOR
  }

  /** Returns {@code jobs}, with the column names under which the input was sent, if it was. */
  List<JobDescription> selectColumnNames(List<JobDescription> jobs)
      throws IOException, InterruptedException {
    if (jobs.stream().map(JobDescriptions::getColumns).distinct().count() == 1) {
      return jobs;
    }
    List<JobDescription> selectedJobs = jobs;
    Match bestMatch = Match.NONE;
    Set<InputColumns> comparedNames = new HashSet<>();
    for (int count = jobs.size(); count > 0 && bestMatch != Match.CURSOR; count--) {
      try {
        InputColumns names =
            JobDescriptions.getColumns(
                InputFeatures.findMatchingJobs(reader.getHeader(), jobs.subList(0, count))
                    .getLast());
        if (!comparedNames.add(names)) {
          continue;
        }
        List<JobDescription> renamedJobs =
            jobs.stream().map(job -> JobDescriptions.replaceColumns(job, names)).toList();
        Match match = compareEvents(new InputLayout(reader.getHeader(), renamedJobs));
        if (match.compareTo(bestMatch) > 0) {
          bestMatch = match;
          selectedJobs = renamedJobs;
        }
      } catch (CsvException _) {
        // The input is invalid under these names, so it was not sent with them.
      }
    }
    return selectedJobs;
  }

  private Match compareEvents(InputLayout layout) throws IOException, InterruptedException {
    reader.replaceJob(layout.parsedJob);
    List<LeadingEvent> leadingEvents =
        layout.listLeadingEvents(reader.peekEvents(), reader.getLayout());
    if (leadingEvents.isEmpty()) {
      return Match.NONE;
    }
    List<CommittedState> candidates =
        fetcher.fetchCandidates(leadingEvents).stream()
            .filter(state -> state.committedSequence() > 0)
            .toList();
    if (candidates.isEmpty()) {
      return Match.NONE;
    }
    return matchesCandidate(layout, candidates) ? Match.CURSOR : Match.LEADING_EVENT;
  }

  /** A pipe can be read only once, so only its column names are compared with the cursors. */
  private boolean matchesCandidate(InputLayout layout, List<CommittedState> candidates)
      throws IOException, InterruptedException {
    if (!reader.isRegularFile()) {
      return candidates.stream()
          .map(state -> InputCursor.parseColumnState(state.cursor()))
          .anyMatch(columns -> columns != null && columns.namesHash() == layout.hashColumnNames());
    }
    try (EventCsvReader secondReader = EventCsvReader.open(file, options, layout.parsedJob)) {
      return PrefixMatcher.findLongestMatch(new InputPosition(secondReader, layout), candidates)
          .isPresent();
    }
  }
}
