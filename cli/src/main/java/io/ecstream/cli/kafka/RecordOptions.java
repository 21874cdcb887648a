package io.ecstream.cli.kafka;

import io.ecstream.kafka.format.EventFormat;
import io.ecstream.protocol.v1.JobDescription;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The mixin that determines which records are valid events, and which may be skipped. */
final class RecordOptions {
  @Option(names = "--skip-invalid", description = "Report an invalid record and continue.")
  private boolean skipsInvalid;

  @Option(
      names = "--dead-letter-topic",
      paramLabel = "NAME",
      description = "Like --skip-invalid, and copy the record to this existing topic.")
  @Nullable String deadLetterTopic;

  @Option(
      names = "--skip-deleted",
      description = "Report records that Kafka deleted, compacted or lost, and continue.")
  boolean skipsDeleted;

  @Mixin private FormatOptions formatOptions;

  boolean skipsInvalidRecords() {
    return skipsInvalid || deadLetterTopic != null;
  }

  /** {@code jobs} is the result of {@code ProducerInspector.fetchJobs}. */
  EventFormat createFormat(List<JobDescription> jobs) {
    return formatOptions.createFormat(jobs);
  }
}
