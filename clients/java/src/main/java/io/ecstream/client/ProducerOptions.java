package io.ecstream.client;

import io.ecstream.protocol.v1.GetJobRequest;
import org.jspecify.annotations.Nullable;

/**
 * Tuning of a {@link Producer}.
 *
 * @param maxWindowBytes sending blocks while the uncommitted events, as sent, take this many bytes
 * @param preferredSourceIndex the index in {@link ClientConfig#sourceAddresses} of the source to
 *     use while it is healthy, or null for a random one. Added sources follow the configured ones,
 *     and the index is taken modulo their total, so producers with consecutive indexes stay evenly
 *     spread.
 * @param job the job whose feature columns the events have. The default is the cluster's first job,
 *     so that a job update cannot change the meaning of a program's columns.
 * @param maxConnectionCount the most connections to one source of the producers that are opened
 *     with the same {@link ClientConfig} object. A further producer shares the least used ones. The
 *     default is the number of cores, and at least 8.
 */
public record ProducerOptions(
    long maxWindowBytes,
    @Nullable Integer preferredSourceIndex,
    GetJobRequest job,
    int maxConnectionCount) {
  public static final ProducerOptions DEFAULTS =
      new ProducerOptions(64L << 20, null, GetJobRequest.getDefaultInstance());

  public ProducerOptions {
    if (maxWindowBytes < 1) {
      throw new IllegalArgumentException(
          "maxWindowBytes must be positive, found " + maxWindowBytes);
    }
    if (preferredSourceIndex != null && preferredSourceIndex < 0) {
      throw new IllegalArgumentException(
          "preferredSourceIndex must not be negative, found " + preferredSourceIndex);
    }
    if (maxConnectionCount < 1) {
      throw new IllegalArgumentException(
          "maxConnectionCount must be positive, found " + maxConnectionCount);
    }
  }

  /** Creates options with the default {@code maxConnectionCount}. */
  public ProducerOptions(
      long maxWindowBytes, @Nullable Integer preferredSourceIndex, GetJobRequest job) {
    this(maxWindowBytes, preferredSourceIndex, job, IoThread.MAX_THREAD_COUNT);
  }

  public ProducerOptions withMaxConnectionCount(int maxConnectionCount) {
    return new ProducerOptions(maxWindowBytes, preferredSourceIndex, job, maxConnectionCount);
  }

  public ProducerOptions withMaxWindowBytes(long maxWindowBytes) {
    return new ProducerOptions(maxWindowBytes, preferredSourceIndex, job, maxConnectionCount);
  }

  public ProducerOptions withPreferredSourceIndex(int preferredSourceIndex) {
    return new ProducerOptions(maxWindowBytes, preferredSourceIndex, job, maxConnectionCount);
  }

  public ProducerOptions withJobEpoch(long jobEpoch) {
    return new ProducerOptions(
        maxWindowBytes,
        preferredSourceIndex,
        GetJobRequest.newBuilder().setJobEpoch(jobEpoch).build(),
        maxConnectionCount);
  }

  /** Selects the latest job at opening. Order the columns by {@link Producer#getJob}. */
  public ProducerOptions withLatestJob() {
    return new ProducerOptions(
        maxWindowBytes,
        preferredSourceIndex,
        GetJobRequest.newBuilder().setIsLatest(true).build(),
        maxConnectionCount);
  }
}
