package io.ecstream.cli.run;

import io.ecstream.cli.job.InferredJob;
import io.ecstream.core.model.Job;

/** Relates batch.max_events to the length of a file, since a micro-batch is only one update. */
final class BatchSizing {
  private static final int MIN_BATCH_COUNT = 200;

  /** Each micro-batch delays its labels, which a short file cannot afford. */
  private static final int SHORT_FILE_BATCH_COUNT = 1000;

  private BatchSizing() {}

  /** Returns the job with batch.max_events reduced if its rows fill too few micro-batches. */
  static Job fitBatchSize(InferredJob inferred) {
    Job job = inferred.job();
    return hasTooFewBatches(job, inferred.rowCount())
        ? job.withMaxBatchEvents(
            Math.clamp(inferred.rowCount() / SHORT_FILE_BATCH_COUNT, 1, job.maxBatchEvents()))
        : job;
  }

  static boolean hasTooFewBatches(Job job, long eventCount) {
    return eventCount / job.getBatchEventLimit() < MIN_BATCH_COUNT;
  }
}
