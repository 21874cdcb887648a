package io.ecstream.cli.index;

import org.jspecify.annotations.Nullable;

/** The calls to the cluster that decide which entries of the index count. */
public interface ProducerStates {
  /** Returns null if {@code producerId} is deleted and may not be reused. */
  @Nullable InputProgress fetchProgress(String producerId) throws InterruptedException;

  /** Returns the progress at which the last run of {@code producerId} ended, if it is recorded. */
  @Nullable InputProgress fetchFinalProgress(String producerId) throws InterruptedException;

  /** Ensures that no request that was sent under {@code producerId} is committed later. */
  void fenceProducer(String producerId) throws InterruptedException;
}
