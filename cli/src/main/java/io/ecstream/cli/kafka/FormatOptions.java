package io.ecstream.cli.kafka;

import io.ecstream.config.fields.FieldNames;
import io.ecstream.config.fields.FieldValues;
import io.ecstream.kafka.format.EventFormat;
import io.ecstream.protocol.v1.JobDescription;
import java.util.List;
import picocli.CommandLine.Option;

/** The mixin that determines which records are valid events. */
final class FormatOptions {

  @Option(
      names = "--allow-absent-features",
      description = "Treat an absent feature as a missing value.")
  private boolean allowsAbsentFeatures;

  @Option(
      names = FieldValues.LABELS_WITHOUT_FEATURES_OPTION,
      description = "Train on a labelled record whose features are all missing.")
  private boolean allowsLabelsWithoutFeatures;

  /** {@code jobs} is the result of {@code ProducerInspector.fetchJobs}. */
  EventFormat createFormat(List<JobDescription> jobs) {
    return new EventFormat(new FieldNames(jobs), allowsAbsentFeatures, allowsLabelsWithoutFeatures);
  }
}
