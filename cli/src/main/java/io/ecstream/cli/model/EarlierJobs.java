package io.ecstream.cli.model;

import io.ecstream.client.AdminClient;
import io.ecstream.client.ClientException;
import io.ecstream.config.JobFile;
import io.ecstream.core.model.Job;
import io.grpc.Status;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The jobs from before a model whose columns a producer may still send. */
final class EarlierJobs {
  private EarlierJobs() {}

  /**
   * Returns, by epoch, each job before {@code modelEpoch} that changed the feature or column names;
   * none if they have always been those of {@code modelJob}.
   */
  static Map<Long, Job> fetchJobs(AdminClient admin, long modelEpoch, Job modelJob)
      throws InterruptedException {
    NavigableMap<Long, Job> jobs = new TreeMap<>();
    for (long epoch = 0; epoch < modelEpoch; epoch++) {
      try {
        Job job = JobFile.parseText(admin.fetchJobFile(epoch).getJobFile());
        if (jobs.isEmpty() || !hasSameNames(job, jobs.lastEntry().getValue())) {
          jobs.put(epoch, job);
        }
      } catch (ClientException e) {
        // The cluster evicts only jobs that kept the names.
        if (Status.fromThrowable(e).getCode() != Status.Code.NOT_FOUND) {
          throw e;
        }
      }
    }
    return jobs.values().stream().allMatch(job -> hasSameNames(job, modelJob)) ? Map.of() : jobs;
  }

  private static boolean hasSameNames(Job first, Job second) {
    return first.getFeatureNames().equals(second.getFeatureNames())
        && first.listHashedFeatures().equals(second.listHashedFeatures())
        && first.columns().equals(second.columns());
  }
}
