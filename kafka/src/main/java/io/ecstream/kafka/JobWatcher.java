package io.ecstream.kafka;

import io.ecstream.client.UnknownOutcomeException;
import io.ecstream.protocol.v1.JobDescription;

/** Tells whether a job update has changed the features or the columns of {@code job}. */
public record JobWatcher(
    SharedCall<JobDescription> latestJob, JobDescription job, ConnectorListener listener) {
  /**
   * Reflects every update that has returned before the call. Like a producer, it waits for as long
   * as the cluster is down.
   */
  public boolean isJobOutdated() throws InterruptedException {
    while (true) {
      try {
        return !hasSameFormat(latestJob.fetchValue(), job);
      } catch (UnknownOutcomeException e) {
        listener.onWarning(String.valueOf(e.getMessage()));
      }
    }
  }

  /** features_epoch omits the offsets and scales, which decide whether a value is valid. */
  static boolean hasSameFormat(JobDescription first, JobDescription second) {
    return first.getFeaturesEpoch() == second.getFeaturesEpoch()
        && first.getFeaturesList().equals(second.getFeaturesList());
  }
}
