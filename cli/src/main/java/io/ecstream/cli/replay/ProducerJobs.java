package io.ecstream.cli.replay;

import io.ecstream.cli.csv.InputFeatures;
import io.ecstream.core.model.FeatureMapping;
import io.ecstream.core.model.Job;
import io.ecstream.protocol.v1.JobDescription;
import java.nio.ByteBuffer;
import java.util.IdentityHashMap;
import java.util.List;

/** The job under which a producer started, and the later ones under which it may have restarted. */
final class ProducerJobs {
  private final List<JobDescription> jobs;
  private final List<FeatureMapping> sentMappings;
  private final IdentityHashMap<Job, List<FeatureMapping>> mappingsByScoringJob =
      new IdentityHashMap<>();

  /** {@code jobs} ascend by epoch. The input is parsed with the features of {@code parsedJob}. */
  ProducerJobs(JobDescription parsedJob, List<JobDescription> jobs) {
    this.jobs = jobs;
    List<String> parsedNames = InputFeatures.listNames(parsedJob);
    sentMappings =
        jobs.stream()
            .map(job -> new FeatureMapping(parsedNames, InputFeatures.listNames(job)))
            .toList();
  }

  /**
   * Returns the number of jobs that the producer can have used while the cluster has that epoch.
   */
  int countJobs(long clusterEpoch) {
    int jobCount = 1;
    while (jobCount < jobs.size() && jobs.get(jobCount).getJobEpoch() <= clusterEpoch) {
      jobCount++;
    }
    return jobCount;
  }

  /** Returns the values that {@code scoringJob} gets for a row sent under {@code jobIndex}. */
  ByteBuffer mapFeatures(ByteBuffer parsedRow, int jobIndex, Job scoringJob) {
    return mappingsByScoringJob
        .computeIfAbsent(scoringJob, this::createMappings)
        .get(jobIndex)
        .mapRows(sentMappings.get(jobIndex).mapRows(parsedRow));
  }

  private List<FeatureMapping> createMappings(Job scoringJob) {
    return jobs.stream()
        .map(job -> new FeatureMapping(InputFeatures.listNames(job), scoringJob.getFeatureNames()))
        .toList();
  }
}
