package io.ecstream.cli.bench;

import io.ecstream.cli.csv.CsvOptions;
import io.ecstream.cli.csv.InputSource;
import io.ecstream.cli.job.JobInferenceOptions;
import io.ecstream.core.model.Job;
import io.ecstream.verify.workload.Dataset;
import io.ecstream.verify.workload.SyntheticData;
import io.ecstream.verify.workload.Workload;
import io.ecstream.verify.workload.ZipfStreamDataset;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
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

  @Option(
      names = "--input",
      paramLabel = "FILE",
      description =
          "Instead, cycle through the first 350,000 rows of this CSV, with new event ids and"
              + " labels removed down to --label-share.")
  @Nullable Path inputFile;

  @Option(
      names = "--zipf-streams",
      description =
          "Replace the streams of --input by the 10,000 Zipf-distributed ones of the synthetic data.")
  boolean usesZipfStreams;

  @Option(
      names = "--hashed",
      description = "Add 5 hashed columns and their 10 crosses to the synthetic data.")
  private boolean addsHashedColumns;

  @Mixin private CsvOptions csvOptions;

  /** Returns a job with default settings; notes on the columns of a CSV go to {@code errors}. */
  Job createJob(int featureCount, PrintWriter errors) throws IOException, InterruptedException {
    if (inputFile != null) {
      if (addsHashedColumns) {
        throw new IllegalArgumentException(
            "--hashed applies to synthetic data, and the text columns of --input are hashed anyway; omit it");
      }
      if (!Files.isRegularFile(inputFile)) {
        throw new IllegalArgumentException(
            "--input " + inputFile + " is not a regular file; name a CSV that can be read twice");
      }
      try (InputSource input = InputSource.open(inputFile)) {
        Job derived = new JobInferenceOptions().inferJob(input, csvOptions, errors).job();
        return Job.withDefaults(derived.features())
            .withColumns(derived.columns())
            .withHashing(derived.hashing());
      }
    }
    SyntheticData data = Objects.requireNonNullElse(syntheticData, SyntheticData.FREIGHT);
    return addsHashedColumns ? data.createHashedJob(featureCount) : data.createJob(featureCount);
  }

  Dataset selectDataset(Job job) throws IOException, InterruptedException {
    if (inputFile != null) {
      Dataset data = CsvDataset.readFile(inputFile, csvOptions, job, Workload.getMaxRowCount(job));
      return usesZipfStreams ? new ZipfStreamDataset(data) : data;
    }
    if (addsHashedColumns && !job.hasHashedColumns()) {
      throw new IllegalArgumentException(
          "the cluster's job has no hashed column; start a cluster with the job that 'ecstream bench --hashed --print-job' prints");
    }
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
