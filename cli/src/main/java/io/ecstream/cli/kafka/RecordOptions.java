package io.ecstream.cli.kafka;

import io.ecstream.config.JobDescriptions;
import io.ecstream.core.model.InputColumns;
import io.ecstream.kafka.format.EventFormat;
import io.ecstream.protocol.v1.JobDescription;
import java.util.List;
import picocli.CommandLine.Option;

/** The mixin that determines which records are valid events, and which may be skipped. */
final class RecordOptions {
  @Option(names = "--skip-invalid", description = "Report an invalid record and continue.")
  boolean skipsInvalid;

  @Option(
      names = "--skip-deleted",
      description = "Report records that Kafka deleted, compacted or lost, and continue.")
  boolean skipsDeleted;

  @Option(
      names = "--allow-absent-features",
      description = "Treat an absent feature as a missing value.")
  private boolean allowsAbsentFeatures;

  /** {@code jobs} is the result of {@code ProducerInspector.fetchJobs}. */
  EventFormat createFormat(List<JobDescription> jobs) {
    InputColumns columns = JobDescriptions.getColumns(jobs.getLast());
    return new EventFormat(
        columns.stream(),
        columns.eventId(),
        columns.label(),
        jobs.stream().map(job -> JobDescriptions.getColumns(job).label()).toList(),
        allowsAbsentFeatures);
  }
}
