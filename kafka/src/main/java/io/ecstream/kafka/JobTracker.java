package io.ecstream.kafka;

import io.ecstream.client.ProducerInspector;
import io.ecstream.client.UnknownOutcomeException;
import io.ecstream.kafka.format.EventFormat;
import io.ecstream.protocol.v1.JobDescription;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;

/** Keeps the {@link EventFormat} of the cluster's latest job. Thread-safe. */
public final class JobTracker {
  private final ProducerInspector inspector;
  private final Function<List<JobDescription>, EventFormat> createFormat;
  private final Consumer<String> onWarning;
  private final SharedCall<EventFormat> latestFormat = new SharedCall<>(this::fetchFormat);
  private volatile EventFormat format;

  /** {@code createFormat} gets the result of {@link ProducerInspector#fetchJobs}. */
  public JobTracker(
      ProducerInspector inspector,
      Function<List<JobDescription>, EventFormat> createFormat,
      Consumer<String> onWarning)
      throws InterruptedException {
    this.inspector = inspector;
    this.createFormat = createFormat;
    this.onWarning = onWarning;
    this.format = createFormat.apply(inspector.fetchJobs());
  }

  /** Returns the same object until a job update changes the features or the columns. */
  public EventFormat getFormat() {
    return format;
  }

  /** Applies every update that has returned before the call. Waits while the cluster is down. */
  public void refreshFormat() throws InterruptedException {
    while (true) {
      try {
        latestFormat.fetchValue();
        return;
      } catch (UnknownOutcomeException e) {
        onWarning.accept(String.valueOf(e.getMessage()));
      }
    }
  }

  /** features_epoch omits the offsets and scales, which decide whether a value is valid. */
  public static boolean hasSameFormat(JobDescription first, JobDescription second) {
    return first.getFeaturesEpoch() == second.getFeaturesEpoch()
        && first.getFeaturesList().equals(second.getFeaturesList());
  }

  private EventFormat fetchFormat() throws InterruptedException {
    if (!hasSameFormat(inspector.fetchLatestJob(), format.names().getJob())) {
      format = createFormat.apply(inspector.fetchJobs());
    }
    return format;
  }
}
