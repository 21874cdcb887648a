package io.ecstream.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.ecstream.protocol.v1.JobDescription;
import io.ecstream.protocol.v1.JobDescription.Feature;
import org.junit.jupiter.api.Test;

class JobWatcherTest {
  private static final Feature FEATURE = Feature.newBuilder().setName("x").setScale(1).build();
  private static final JobDescription JOB =
      JobDescription.newBuilder().addFeatures(FEATURE).build();

  @Test
  void reportsAnUpdateOfTheColumnsTheScalesOrTheOffsets() throws InterruptedException {
    assertThat(isOutdatedBy(JOB.toBuilder().setFeaturesEpoch(1))).isTrue();
    assertThat(isOutdatedBy(JOB.toBuilder().setFeatures(0, FEATURE.toBuilder().setScale(2))))
        .isTrue();
    assertThat(isOutdatedBy(JOB.toBuilder().setFeatures(0, FEATURE.toBuilder().setOffset(2))))
        .isTrue();
  }

  @Test
  void ignoresAnUpdateOfTheOptimizer() throws InterruptedException {
    assertThat(isOutdatedBy(JOB.toBuilder())).isFalse();
  }

  private static boolean isOutdatedBy(JobDescription.Builder update) throws InterruptedException {
    ConnectorListener listener = Reflection.newProxy(ConnectorListener.class, (_, _, _) -> null);
    return new JobWatcher(new SharedCall<>(update.setJobEpoch(1)::build), JOB, listener)
        .isJobOutdated();
  }
}
