package io.ecstream.cli.run;

import io.ecstream.cli.job.InferredJob;
import io.ecstream.core.model.Job;

/** Relates batch.max_events to the length of a file, since a micro-batch is only one update. */
final class BatchSizing {
  private static final int MIN_BATCH_COUNT = 200;

  private BatchSizing() {}

  /** Returns the job with batch.max_events reduced until its rows fill enough micro-batches. */
  static Job fitBatchSize(InferredJob inferred) {
    Job job = inferred.job();
    return job.withMaxBatchEvents(
        Math.clamp(inferred.rowCount() / MIN_BATCH_COUNT, 1, job.maxBatchEvents()));
  }

  static boolean hasTooFewBatches(Job job, long eventCount) {
    return eventCount / job.getBatchEventLimit() < MIN_BATCH_COUNT;
  }
}
