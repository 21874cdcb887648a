package io.ecstream.kafka;

import io.ecstream.client.UnknownOutcomeException;
import io.ecstream.protocol.v1.JobDescription;

/** Tells whether a job update has changed the features or the columns of {@code job}. */
record JobWatcher(
    SharedCall<JobDescription> latestJob, JobDescription job, ConnectorListener listener) {
  /**
   * Reflects every update that has returned before the call. Like a producer, it waits for as long
   * as the cluster is down.
   */
  boolean isJobOutdated() throws InterruptedException {
    while (true) {
      try {
        return latestJob.fetchValue().getFeaturesEpoch() != job.getFeaturesEpoch();
      } catch (UnknownOutcomeException e) {
        listener.onWarning(String.valueOf(e.getMessage()));
      }
    }
  }
}
