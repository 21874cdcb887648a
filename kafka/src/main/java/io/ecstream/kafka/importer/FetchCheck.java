package io.ecstream.kafka.importer;

import io.ecstream.client.UnknownOutcomeException;
import io.ecstream.kafka.KafkaClients;
import io.ecstream.kafka.SharedCall;
import io.ecstream.protocol.v1.JobDescription;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;

/**
 * The two requests that must follow the fetch of a record. All shards of a process share them.
 * Thread-safe.
 *
 * <p>A consumer follows the name to a new topic, and its records carry no topic id, so one request
 * verifies that id. The other returns the latest job, so that a record that was written after a job
 * update is never read with an earlier job.
 */
final class FetchCheck {
  record Outcome(JobDescription latestJob, int partitionCount) {}

  private final SharedCall<Outcome> outcomes;
  private final Consumer<String> onWarning;

  /** {@code fetchPartitionCount} throws if the topic has another id. */
  FetchCheck(
      SharedCall.Call<JobDescription> fetchLatestJob,
      SharedCall.Call<Integer> fetchPartitionCount,
      Consumer<String> onWarning) {
    this.onWarning = onWarning;
    this.outcomes =
        new SharedCall<>(
            () -> {
              FutureTask<Integer> partitionCount =
                  new FutureTask<>(fetchPartitionCount::fetchValue);
              Thread.startVirtualThread(partitionCount);
              return new Outcome(
                  fetchLatestJob.fetchValue(), KafkaClients.awaitResult(partitionCount));
            });
  }

  /**
   * Returns the outcome of requests that started after {@code fetchedNanos}. Like a producer, it
   * waits for as long as the cluster is down.
   */
  Outcome checkFetch(long fetchedNanos) throws InterruptedException {
    while (true) {
      try {
        return outcomes.fetchValueAfter(fetchedNanos);
      } catch (UnknownOutcomeException e) {
        onWarning.accept(String.valueOf(e.getMessage()));
      }
    }
  }
}
