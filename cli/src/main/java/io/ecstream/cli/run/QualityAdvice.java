package io.ecstream.cli.run;

import io.ecstream.core.model.Job;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/** Names the likely cause of a run in which the model learned nothing. */
final class QualityAdvice {
  /** A derived job starts as the best constant, so it stays near that if it learns nothing. */
  private static final double MIN_ERROR_REDUCTION = 0.001;

  private QualityAdvice() {}

  static Optional<String> findAdvice(
      QualityReport report, List<JobOutcome> outcomes, List<String> unusedTextColumns) {
    if (!report.hasLabels()) {
      return Optional.of("no event has a label, so the model was not trained");
    }
    if (report.isBetterThanConstant(MIN_ERROR_REDUCTION)) {
      return Optional.empty();
    }
    return Optional.of(
        "the model is no better than a constant; " + explainCause(outcomes, unusedTextColumns));
  }

  private static String explainCause(List<JobOutcome> outcomes, List<String> unusedTextColumns) {
    if (!unusedTextColumns.isEmpty()) {
      return "it does not use the text columns %s; if they predict the label, pass --hashed, or group their rare values"
          .formatted(
              unusedTextColumns.stream()
                  .map(name -> "'" + name + "'")
                  .collect(Collectors.joining(", ")));
    }
    Job job = outcomes.getFirst().job();
    if (!BatchSizing.hasTooFewBatches(job, outcomes.getFirst().predictions().length)) {
      return "the features may not predict the label, or another rate may fit: compare with --learning-rate 0.001,0.01,0.1,1";
    }
    if (job.maxBatchEvents() == 1) {
      return "the file may be too short to train the model; use more events";
    }
    return "the file may be too short for this job, which updates the model once per micro-batch; use more events, or pass --job with a lower batch.max_events (%d) or another optimizer.learning_rate"
        .formatted(job.maxBatchEvents());
  }
}
