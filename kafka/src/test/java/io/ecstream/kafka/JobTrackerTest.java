package io.ecstream.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.protocol.v1.JobDescription;
import io.ecstream.protocol.v1.JobDescription.Feature;
import org.junit.jupiter.api.Test;

class JobTrackerTest {
  private static final Feature FEATURE = Feature.newBuilder().setName("x").setScale(1).build();
  private static final JobDescription JOB =
      JobDescription.newBuilder().addFeatures(FEATURE).build();

  @Test
  void reportsAnUpdateOfTheColumnsTheScalesOrTheOffsets() {
    assertThat(isOutdatedBy(JOB.toBuilder().setFeaturesEpoch(1))).isTrue();
    assertThat(isOutdatedBy(JOB.toBuilder().setFeatures(0, FEATURE.toBuilder().setScale(2))))
        .isTrue();
    assertThat(isOutdatedBy(JOB.toBuilder().setFeatures(0, FEATURE.toBuilder().setOffset(2))))
        .isTrue();
  }

  @Test
  void ignoresAnUpdateOfTheOptimizer() {
    assertThat(isOutdatedBy(JOB.toBuilder())).isFalse();
  }

  private static boolean isOutdatedBy(JobDescription.Builder update) {
    return !JobTracker.hasSameFormat(update.setJobEpoch(1).build(), JOB);
  }
}
