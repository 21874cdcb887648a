package io.ecstream.cli.run;

import io.ecstream.cli.NumberConverters;
import io.ecstream.cli.StandardOutput;
import io.ecstream.cli.csv.CsvInput;
import io.ecstream.cli.csv.CsvOptions;
import io.ecstream.cli.csv.InputSource;
import io.ecstream.cli.csv.ResultCsvWriter;
import io.ecstream.cli.csv.ResultFormat;
import io.ecstream.cli.job.InferredJob;
import io.ecstream.cli.job.JobInferenceOptions;
import io.ecstream.cli.model.ModelFile;
import io.ecstream.config.JobFile;
import io.ecstream.core.model.Challenger;
import io.ecstream.core.model.Job;
import io.ecstream.files.FileReplacement;
import io.ecstream.launcher.ClusterSpec;
import io.ecstream.launcher.CodeParameters;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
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
      "Derives a job as 'job init' does, and runs it in this process. Each event is scored before the model trains on it."
    })
public final class RunCommand implements Callable<Integer> {

  @Spec private CommandSpec spec;
  @Mixin private JobInferenceOptions inferenceOptions;
  @Mixin private EvaluationOptions evaluationOptions;
  @Mixin private CsvOptions csvOptions;

  @Option(names = "--job", paramLabel = "FILE", description = "Use this job, not a derived one.")
  private @Nullable Path jobFile;

  @Option(names = "--output", paramLabel = "FILE", description = "Write the results to this CSV.")
  private @Nullable Path outputFile;

  @Option(names = "--model", paramLabel = "FILE", description = "Write the final model as JSON.")
  private @Nullable Path modelFile;

  @Option(
      names = "--processors",
      converter = NumberConverters.ProcessCount.class,
      paramLabel = "N",
      description =
          "Run on a temporary local cluster of N processors. Default with --code: one group.")
  private @Nullable Integer processorCount;

  @Option(
      names = "--code",
      paramLabel = "K+R",
      description =
          "Run on a temporary local cluster with this code. Default with --processors: 8+2.")
  private @Nullable CodeParameters code;

  @Parameters(paramLabel = "FILE", description = "A CSV, plain or compressed.")
  private Path inputFile;

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    checkArguments();
    try (InputSource input = InputSource.open(inputFile)) {
      processInput(input);
    }
    return 0;
  }

  private void processInput(InputSource input)
      throws IOException, InterruptedException, ExecutionException {
    PrintWriter errors = spec.commandLine().getErr();
    Job job;
    List<String> unusedTextColumns = List.of();
    if (jobFile != null) {
      job = JobFile.read(jobFile);
    } else {
      InferredJob inferred = inferenceOptions.inferJob(input, csvOptions, errors);
      job = BatchSizing.fitBatchSize(inferred);
      unusedTextColumns = inferred.unusedTextColumns();
    }
    List<Job> jobs = new ArrayList<>(evaluationOptions.listJobs(job));
    List<String> challengerNames = job.challengers().stream().map(Challenger::name).toList();
    checkUsage(
        !usesCluster() || challengerNames.isEmpty(),
        "the job's challengers are compared in one process; omit --processors and --code");
    challengerNames.stream().map(job::promoteChallenger).forEach(jobs::add);
    csvOptions.setTimeColumn(evaluationOptions.timeColumn);
    // The input's served predictions are not those of another optimizer or label delay.
    LabelCollector labels =
        new LabelCollector(evaluationOptions.isDefault() && challengerNames.isEmpty());
    List<JobOutcome> outcomes;
    if (modelFile != null) {
      // An unwritable path fails now, and an earlier model survives a run that fails.
      Files.write(modelFile, new byte[0], StandardOpenOption.CREATE, StandardOpenOption.APPEND);
    }
    try (OutputStream output = openOutput(outputFile)) {
      ResultCsvWriter writer = new ResultCsvWriter(output, ResultFormat.DEFAULT);
      writer.writeHeader();
      outcomes =
          usesCluster()
              ? List.of(
                  new ClusterRun(createClusterSpec(job), csvOptions, errors)
                      .processFile(input, labels, writer))
              : new InProcessRun(jobs, evaluationOptions.labelDelay, csvOptions, errors)
                  .processFile(input, labels, outputFile == null ? null : writer);
      writer.flush();
      if (modelFile != null) {
        writeModel(modelFile, ModelFile.formatModel(job, outcomes.getFirst().model()));
      }
    }
    QualityReport report = new QualityReport(labels.joinLabels(), outcomes, challengerNames);
    StandardOutput.writeText(report.formatReport());
    QualityAdvice.findAdvice(report, outcomes, unusedTextColumns)
        .ifPresent(advice -> errors.println("note: " + advice));
  }

  private static void writeModel(Path file, String text) throws IOException {
    boolean isDescriptor =
        file.toAbsolutePath().toString().matches("/dev/std(out|err)|/(dev|proc/[^/]+)/fd/\\d+");
    if (Files.isRegularFile(file) && !isDescriptor) {
      FileReplacement.replaceText(file, text);
    } else {
      // A pipe, or a descriptor such as /dev/stdout, cannot be replaced.
      Files.writeString(file, text);
    }
  }

  private boolean usesCluster() {
    return processorCount != null || code != null;
  }

  private ClusterSpec createClusterSpec(Job job) {
    CodeParameters effectiveCode = Objects.requireNonNullElse(code, CodeParameters.DEFAULT);
    return new ClusterSpec(
        job,
        Objects.requireNonNullElse(processorCount, effectiveCode.getGroupSize()),
        effectiveCode);
  }

  private void checkUsage(boolean isValid, String message) {
    if (!isValid) {
      throw new ParameterException(spec.commandLine(), message);
    }
  }

  private void checkArguments() throws IOException {
    checkUsage(
        jobFile == null || inferenceOptions.isDefault(),
        "--loss, --exclude, --include, --categorical, --hashed, --cross, --max-categories and the options that name columns and label values do not apply with --job; edit the job file");
    checkUsage(
        !usesCluster() || evaluationOptions.isDefault(),
        "--optimizer, --learning-rate and --label-delay apply in one process; omit --processors and --code");
    checkUsage(
        evaluationOptions.labelDelay.isDuration() == (evaluationOptions.timeColumn != null),
        "--time-column and a --label-delay with a unit, such as 3h, need each other; without a unit, the delay is a number of events");
    checkUsage(
        evaluationOptions.countJobs() == 1 || (outputFile == null && modelFile == null),
        "--output and --model need a single --optimizer and --learning-rate");
    checkUsage(
        modelFile == null || !modelFile.equals(outputFile),
        "--output and --model need different files");
    boolean isReadOnce =
        CsvInput.isStandardInput(inputFile)
            || (Files.exists(inputFile)
                && Files.readAttributes(inputFile, BasicFileAttributes.class).isOther());
    checkUsage(
        jobFile != null || !isReadOnce,
        "a pipe cannot be read twice; save it to a file, or pass --job");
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
}
