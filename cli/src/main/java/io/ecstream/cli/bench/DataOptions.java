package io.ecstream.cli.bench;

import io.ecstream.bench.workload.Dataset;
import io.ecstream.bench.workload.SyntheticData;
import io.ecstream.core.model.Job;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that select the rows of a benchmark. */
final class DataOptions {
  @Option(
      names = "--data",
      paramLabel = "freight|gaussian",
      description =
          "Shipment rows, or full-precision values that cannot be packed. Default: freight, or"
              + " gaussian if the cluster of --config runs another job.")
  private @Nullable SyntheticData syntheticData;

  Job createJob(int featureCount) {
    return Objects.requireNonNullElse(syntheticData, SyntheticData.FREIGHT).createJob(featureCount);
  }

  Dataset selectDataset(Job job) {
    if (syntheticData == null) {
      return SyntheticData.FREIGHT.fitsJob(job) ? SyntheticData.FREIGHT : SyntheticData.GAUSSIAN;
    }
    if (!syntheticData.fitsJob(job)) {
      throw new IllegalArgumentException(
          "the cluster's job lacks the features of --data freight; start a cluster with the job"
              + " that 'ecstream bench --print-job' prints, or use --data gaussian");
    }
    return syntheticData;
  }
}
