package io.ecstream.server.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.config.JobFile;
import io.ecstream.core.model.Job;
import io.ecstream.server.metadata.models.JobCodec;
import org.junit.jupiter.api.Test;

class JobCodecTest {
  private static final String JOB = "features: [{name: x}]\nloss: squared\n";

  @Test
  void storesTheLabelScaleUnlessItIsTheDefault() {
    Job defaultJob = JobFile.parseText(JOB);
    Job job = JobFile.parseText(JOB + "label_scale: " + 0x1p-32);

    assertThat(JobCodec.decodeJob(JobCodec.encodeJob(job, 1))).isEqualTo(job);
    assertThat(JobFile.parseText(JobFile.format(job)).labelScale()).isEqualTo(0x1p-32);
    assertThat(job.computeFingerprint()).isNotEqualTo(defaultJob.computeFingerprint());
    assertThat(JobCodec.encodeJob(defaultJob, 1).hasLabelScale()).isFalse();
    assertThat(JobFile.format(defaultJob)).doesNotContain("label_scale");
  }
}
