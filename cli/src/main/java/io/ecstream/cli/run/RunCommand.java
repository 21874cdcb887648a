package io.ecstream.cli.run;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ecstream.cli.StandardOutput;
import io.ecstream.cli.csv.CsvInput;
import io.ecstream.cli.csv.CsvOptions;
import io.ecstream.cli.csv.ResultCsvWriter;
import io.ecstream.cli.job.JobInferenceOptions;
import io.ecstream.cli.model.ModelFile;
import io.ecstream.cli.produce.CsvSender;
import io.ecstream.client.AdminClient;
import io.ecstream.client.ResultColumns;
import io.ecstream.client.Subscriber;
import io.ecstream.config.ClusterConfig;
import io.ecstream.config.JobFile;
import io.ecstream.core.model.Job;
import io.ecstream.launcher.ClientConfigs;
import io.ecstream.launcher.ClusterSpec;
import io.ecstream.launcher.CodeParameters;
import io.ecstream.launcher.TemporaryCluster;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "run",
    description = {
      "Score and train on a CSV with no set-up, and print the model's quality.",
      "Derives a job as 'job init' does, and runs it on a temporary local cluster. Each event is"
          + " scored before the model trains on it."
    })
public final class RunCommand implements Callable<Integer> {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(50);

  @Spec private CommandSpec spec;
  @Mixin private JobInferenceOptions inferenceOptions;
  @Mixin private CsvOptions csvOptions;

  @Option(names = "--job", paramLabel = "FILE", description = "Use this job, not a derived one.")
  private @Nullable Path jobFile;

  @Option(names = "--output", paramLabel = "FILE", description = "Write the results to this CSV.")
  private @Nullable Path outputFile;

  @Option(names = "--model", paramLabel = "FILE", description = "Write the final model as JSON.")
  private @Nullable Path modelFile;

  @Option(names = "--processors", paramLabel = "N", description = "Default: one group.")
  private @Nullable Integer processorCount;

  @Option(names = "--code", paramLabel = "K+R", description = "The erasure code. Default: 8+2.")
  private CodeParameters code = CodeParameters.DEFAULT;

  @Parameters(paramLabel = "FILE", description = "A CSV, plain or gzip.")
  private Path inputFile;

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    checkArguments();
    PrintWriter errors = spec.commandLine().getErr();
    Job job =
        jobFile != null
            ? JobFile.read(jobFile)
            : BatchSizing.fitBatchSize(inferenceOptions.inferJob(inputFile, csvOptions, errors));
    ClusterSpec clusterSpec =
        new ClusterSpec(job, Objects.requireNonNullElse(processorCount, code.getGroupSize()), code);
    Path parentDirectory = Path.of(System.getProperty("java.io.tmpdir"));
    try (OutputStream output = openOutput(outputFile);
        OutputStream modelOutput = openOutput(modelFile);
        TemporaryCluster temporary =
            new TemporaryCluster(parentDirectory, clusterSpec, errors::println)) {
      temporary.startNodes();
      temporary.discardLogs();
      ClusterConfig config = temporary.getCluster().getConfig();
      QualityReport report = processEvents(config, new ResultCsvWriter(output));
      try (AdminClient admin = new AdminClient(ClientConfigs.createAdmin(config))) {
        modelOutput.write(ModelFile.formatModel(job, admin.exportModel()).getBytes(UTF_8));
      }
      QualityReport.Summary summary = report.createSummary(job.loss());
      StandardOutput.writeText(summary.text());
      if (summary.isWorseThanConstant()
          && BatchSizing.hasTooFewBatches(job, report.getEventCount())) {
        errors.printf(
            "note: the file may be too short for this job, which updates the model once per micro-batch; use more events, or pass --job with a lower batch.max_events (%d) or another optimizer.learning_rate (%s)%n",
            job.maxBatchEvents(), job.optimizer().learningRate());
      }
    }
    return 0;
  }

  private void checkArguments() throws IOException {
    if (jobFile != null && !inferenceOptions.isDefault()) {
      throw new ParameterException(
          spec.commandLine(), "--loss and --exclude do not apply with --job; edit the job file");
    }
    boolean isReadOnce =
        CsvInput.isStandardInput(inputFile)
            || (Files.exists(inputFile)
                && Files.readAttributes(inputFile, BasicFileAttributes.class).isOther());
    if (jobFile == null && isReadOnce) {
      throw new ParameterException(
          spec.commandLine(), "a pipe cannot be read twice; save it to a file, or pass --job");
    }
    for (Path file : Arrays.asList(outputFile, modelFile)) {
      if (file != null && !isReadOnce && Files.exists(file) && Files.isSameFile(file, inputFile)) {
        throw new ParameterException(
            spec.commandLine(), file + " is the input; name another file for the output");
      }
    }
  }

  private static OutputStream openOutput(@Nullable Path file) throws IOException {
    return file == null ? OutputStream.nullOutputStream() : Files.newOutputStream(file);
  }

  // The cluster is deleted afterwards, so a commit matters only to release backlog.
  @SuppressWarnings("FutureReturnValueIgnored")
  private QualityReport processEvents(ClusterConfig config, ResultCsvWriter writer)
      throws IOException, InterruptedException, ExecutionException {
    CsvSender sender =
        new CsvSender(config, csvOptions, Double.POSITIVE_INFINITY, spec.commandLine().getErr());
    FutureTask<Long> eventCount = new FutureTask<>(() -> sender.sendFile(inputFile, null));
    Thread.ofPlatform().daemon().name("csv-sender").start(eventCount);
    QualityReport report = new QualityReport();
    writer.writeHeader();
    try (Subscriber subscriber =
        Subscriber.open(ClientConfigs.create(config), config.subscriptions().getFirst())) {
      while (!eventCount.isDone() || subscriber.getNextOffset() < eventCount.get()) {
        for (ResultColumns batch : subscriber.poll(POLL_TIMEOUT)) {
          report.addResults(batch);
          writer.writeResults(batch, batch.getRowCount());
        }
        subscriber.commitAsync(subscriber.getNextOffset());
      }
    }
    writer.flush();
    return report;
  }
}
