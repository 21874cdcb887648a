package io.ecstream.cli.consume;

import io.ecstream.cli.ConfigOption;
import io.ecstream.cli.ProgressReporter;
import io.ecstream.cli.StandardOutput;
import io.ecstream.cli.consume.SubscriptionClient.Reader;
import io.ecstream.cli.csv.ResultFormat;
import io.ecstream.client.ClientConfig;
import io.ecstream.client.ClientException;
import io.ecstream.client.SubscriberFencedException;
import io.ecstream.client.UnknownOutcomeException;
import io.ecstream.launcher.ClientConfigs;
import io.ecstream.protocol.v1.Subscription;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

@Command(
    name = "consume",
    description = {
      "Write results as CSV as they arrive.",
      "Starts at the subscription's position. Killed and run again, it continues --output or"
          + " --output-directory with no gap or repeat. To rotate files, use --output-directory."
    })
public final class ConsumeCommand implements Callable<Integer> {
  private static final Path STANDARD_OUTPUT = Path.of("/dev/stdout");

  @Spec private CommandSpec spec;
  @Mixin private ConfigOption configOption;
  @Mixin private SubscriptionOptions subscriptionOptions;
  @Mixin private OutputOptions outputOptions;

  @Option(names = "--until-end", description = "Exit after the events acknowledged at the start.")
  private boolean stopsAtEnd;

  @Option(
      names = "--served-predictions",
      description = "Add the column served_prediction, which repeats that of each event.")
  private boolean writesServedPredictions;

  /** Stays open after a failed run, until its hidden file is finished. */
  final StopSignal stopSignal = new StopSignal();

  private final Duration callTimeout;

  public ConsumeCommand() {
    this(ClientConfig.DEFAULT_TIMEOUT);
  }

  ConsumeCommand(Duration callTimeout) {
    this.callTimeout = callTimeout;
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    outputOptions.validateOptions();
    if (isUncommittedPipe()) {
      announceUncommittedPipe();
    }
    ClientConfig config = ClientConfigs.create(configOption.readConfig()).withTimeout(callTimeout);
    try (stopSignal;
        ProgressReporter progress = new ProgressReporter(getErrors(), "results written")) {
      WaitReasons waits = new WaitReasons(config);
      progress.setWaitReasonSupplier(waits::findReason);
      copyOrFinishOutput(config, progress, waits);
      progress.printSummary();
    }
    return 0;
  }

  private void copyOrFinishOutput(ClientConfig config, ProgressReporter progress, WaitReasons waits)
      throws IOException, InterruptedException {
    String name = subscriptionOptions.getName();
    Integer shardIndex = subscriptionOptions.getShardIndex();
    SubscriptionClient client = null;
    try {
      client = new SubscriptionClient(config, name, shardIndex);
      new Run(client, progress, waits).copyToOutput();
    } catch (IOException | ClientException | IllegalArgumentException e) {
      Path directory = outputOptions.getDirectory();
      if (directory != null && !(e instanceof UnknownOutcomeException)) {
        new AbandonedDirectory(OutputPaths.forDirectory(directory), config, name, shardIndex)
            .finishHiddenFile(
                client == null ? null : client.getOwner(),
                client != null && e.getCause() instanceof SubscriberFencedException
                    ? OptionalLong.of(client.getReaderToken())
                    : OptionalLong.empty())
            .ifPresent(getErrors()::println);
      }
      throw e;
    }
  }

  private boolean isUncommittedPipe() throws IOException {
    Path file = outputOptions.getFile();
    return !outputOptions.commitsOnRead()
        && outputOptions.getDirectory() == null
        && (file == null || outputOptions.isDevice())
        && PipeDescriptor.isPipeOrSocket(file == null ? STANDARD_OUTPUT : file);
  }

  /** A run without an end would fill the backlog while it seems to consume. */
  private void announceUncommittedPipe() {
    String remedy =
        "Pass --output or --output-directory, or accept with --commit-on-read that a failure of the reader loses rows";
    if (!stopsAtEnd && subscriptionOptions.getEndOffset() == Long.MAX_VALUE) {
      throw new ParameterException(
          spec.commandLine(),
          "the reader of a pipe cannot confirm that it has stored a row, and without commits the backlog would fill. %s. To read without committing, pass --until-end or --count"
              .formatted(remedy));
    }
    getErrors()
        .printf(
            "warning: nothing is committed on a pipe, so the results stay in the backlog, and the next run repeats them. %s%n",
            remedy);
  }

  private PrintWriter getErrors() {
    return spec.commandLine().getErr();
  }

  private ResultFormat getFormat() {
    return writesServedPredictions ? ResultFormat.WITH_SERVED_PREDICTION : ResultFormat.DEFAULT;
  }

  /** One execution of the command. A file's position is read only after its state is locked. */
  private final class Run {
    private final SubscriptionClient client;
    private final ProgressReporter progress;
    private final WaitReasons waits;

    Run(SubscriptionClient client, ProgressReporter progress, WaitReasons waits) {
      this.client = client;
      this.progress = progress;
      this.waits = waits;
    }

    void copyToOutput() throws IOException, InterruptedException {
      Path directory = outputOptions.getDirectory();
      Path file = outputOptions.getFile();
      if (directory != null) {
        copyToDirectory(directory);
      } else if (file == null) {
        try (PipeDescriptor pipe =
            PipeDescriptor.isPipe(STANDARD_OUTPUT)
                ? PipeDescriptor.duplicateStandardOutput()
                : null) {
          copyToStream(new StandardOutput(), pipe);
        }
      } else if (outputOptions.isDevice()) {
        try (OutputStream device = Files.newOutputStream(file);
            PipeDescriptor pipe =
                PipeDescriptor.isPipe(file) ? PipeDescriptor.openPipe(file) : null) {
          copyToStream(device, pipe);
        }
      } else {
        copyToFile(file);
      }
    }

    private void copyToStream(OutputStream stream, @Nullable PipeDescriptor pipe)
        throws IOException, InterruptedException {
      ResultOutput output =
          isUncommittedPipe()
              ? new UncommittedOutput(stream)
              : pipe == null ? new StreamOutput(stream) : new PipeOutput(stream, pipe);
      try (Reader reader = client.openReader()) {
        stopSignal.installHook();
        long position = reader.subscription().getPosition();
        try {
          output.writeRows(
              getFormat().getHeaderLine().getBytes(StandardCharsets.UTF_8), position, "");
        } catch (ClosedPipeException e) {
          throw e.describePosition(position);
        }
        copyResults(reader, output);
      }
    }

    private void copyToFile(Path path) throws IOException, InterruptedException {
      try (OutputState state = OutputState.open(OutputPaths.forFile(path), client.getOwner())) {
        Long firstOffset = outputOptions.getFirstOffset();
        if (firstOffset != null) {
          if (ResultFile.mayHaveRows(path, getFormat())) {
            throw new IllegalArgumentException(
                "--first-offset starts a new file, but %s has rows; move it away, or omit the option to continue it"
                    .formatted(path));
          }
          state.clearRows(client.commitFirstOffset(firstOffset, state));
        }
        try (Reader reader = client.openReader(state)) {
          stopSignal.installHook();
          try (ResultFile file = ResultFile.open(state, reader.subscription(), getFormat())) {
            copyResults(reader, file);
          }
        }
      }
    }

    private void copyToDirectory(Path path) throws IOException, InterruptedException {
      OutputPaths paths = OutputPaths.forDirectory(path);
      paths.createDirectory();
      try (OutputState state = OutputState.open(paths, client.getOwner());
          ResultDirectory directory =
              new ResultDirectory(state, getFormat(), outputOptions.getRotationLimits())) {
        Long firstOffset = outputOptions.getFirstOffset();
        if (firstOffset != null) {
          directory.syncHiddenFile();
          // Committed rows are dropped only if a token shows that a restore has replaced them.
          boolean isUnverifiable = state.getHistory().isUnverifiableFrom(firstOffset);
          long lastCommit = client.commitFirstOffset(firstOffset, state);
          directory.finishFileBelow(
              isUnverifiable ? lastCommit : Math.min(firstOffset, lastCommit), lastCommit);
        }
        try (Reader reader = client.openReader(state)) {
          stopSignal.installHook();
          directory.continueSubscription(reader.subscription());
          copyResults(reader, directory);
        }
        if (directory.hasUnfinishedFile()) {
          getErrors()
              .printf(
                  "%s has uncommitted rows of an earlier run past this run's end, so the next run finishes it.%n",
                  state.paths.file());
        }
      }
    }

    private void copyResults(Reader reader, ResultOutput output)
        throws IOException, InterruptedException {
      Subscription subscription = reader.subscription();
      if (subscription.getPosition() > 0) {
        getErrors()
            .printf(
                "Subscription '%s' continues at offset %s.%n",
                subscription.getName(), subscription.getPosition());
      }
      new ResultCopier(reader.subscriber(), output, getFormat(), getErrors()::println)
          .copyResults(getEndOffset(), stopSignal, progress, waits);
    }

    private long getEndOffset() {
      Subscription subscription = client.getInitialSubscription();
      return Math.min(
          subscriptionOptions.getEndOffset(),
          stopsAtEnd ? subscription.getPosition() + subscription.getLag() : Long.MAX_VALUE);
    }
  }
}
