package io.ecstream.cli.consume;

import io.ecstream.cli.ConfigOption;
import io.ecstream.cli.ControlCharacters;
import io.ecstream.cli.ProgressReporter;
import io.ecstream.cli.StandardOutput;
import io.ecstream.cli.csv.ResultFormat;
import io.ecstream.client.AdminClient;
import io.ecstream.client.ClientConfig;
import io.ecstream.client.ClientException;
import io.ecstream.client.Subscriber;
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
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "consume",
    description = {
      "Write results as CSV as they arrive.",
      "Starts at the subscription's position. Killed and run again, it continues --output with no"
          + " gap or repeat, also if that file was rotated."
    })
public final class ConsumeCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private ConfigOption configOption;
  @Mixin private SubscriptionOptions subscriptionOptions;

  @Option(
      names = "--output",
      paramLabel = "FILE",
      description = "The file to create or continue. Default: standard output.")
  private @Nullable Path outputFile;

  @Option(names = "--until-end", description = "Exit after the events acknowledged at the start.")
  private boolean stopsAtEnd;

  @Option(
      names = "--served-predictions",
      description = "Add the column served_prediction, which repeats that of each event.")
  private boolean writesServedPredictions;

  private final Duration callTimeout;

  private interface ClusterCall<T> {
    T callCluster() throws InterruptedException;
  }

  public ConsumeCommand() {
    this(ClientConfig.DEFAULT_TIMEOUT);
  }

  ConsumeCommand(Duration callTimeout) {
    this.callTimeout = callTimeout;
  }

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    ClientConfig config = ClientConfigs.create(configOption.readConfig()).withTimeout(callTimeout);
    try (ProgressReporter progress = new ProgressReporter(getErrors(), "results written")) {
      WaitReasons waits = new WaitReasons(config);
      progress.setWaitReasonSupplier(waits::findReason);
      Subscription subscription = fetchSubscription(config);
      long position = subscription.getPosition();
      if (position > 0) {
        getErrors()
            .printf(
                "Subscription '%s' continues at offset %s.%n", subscription.getName(), position);
      }
      if (outputFile == null || outputFile.toString().equals("-")) {
        try (PipeDescriptor pipe =
            PipeDescriptor.isPipe(Path.of("/dev/stdout"))
                ? PipeDescriptor.duplicateStandardOutput()
                : null) {
          copyToStream(config, subscription, new StandardOutput(), pipe, progress, waits);
        }
      } else if (Files.exists(outputFile) && !Files.isRegularFile(outputFile)) {
        try (OutputStream device = Files.newOutputStream(outputFile);
            PipeDescriptor pipe =
                PipeDescriptor.isPipe(outputFile) ? PipeDescriptor.openPipe(outputFile) : null) {
          copyToStream(config, subscription, device, pipe, progress, waits);
        }
      } else {
        copyToFile(config, subscription, outputFile, progress, waits);
      }
      progress.printSummary();
    }
    return 0;
  }

  private Subscription fetchSubscription(ClientConfig config) throws InterruptedException {
    try (AdminClient admin = new AdminClient(config)) {
      List<Subscription> subscriptions = admin.listSubscriptions().getSubscriptionsList();
      return subscriptions.stream()
          .filter(subscription -> subscription.getName().equals(subscriptionOptions.getName()))
          .findAny()
          .orElseThrow(
              () ->
                  new IllegalArgumentException(
                      "subscription '%s' does not exist; pass one of %s with --subscription, or run 'ecstream subscription create'"
                          .formatted(
                              subscriptionOptions.getName(),
                              subscriptions.stream()
                                  .map(Subscription::getName)
                                  .map(ControlCharacters::escapeText)
                                  .toList())));
    }
  }

  private void copyToStream(
      ClientConfig config,
      Subscription subscription,
      OutputStream stream,
      @Nullable PipeDescriptor pipe,
      ProgressReporter progress,
      WaitReasons waits)
      throws IOException, InterruptedException, ExecutionException {
    ResultOutput output = pipe == null ? new StreamOutput(stream) : new PipeOutput(stream, pipe);
    try (Subscriber subscriber =
            retryAfterTimeouts(() -> Subscriber.open(config, subscription.getName()));
        StopSignal stopSignal = new StopSignal()) {
      output.tryWriteRows(
          getFormat().getHeaderLine().getBytes(StandardCharsets.UTF_8), subscriber.getNextOffset());
      new ResultCopier(subscriber, output, getFormat())
          .copyResults(getEndOffset(subscription), stopSignal, progress, waits);
    }
  }

  /** Opens {@code path} again after each rotation. */
  private void copyToFile(
      ClientConfig config,
      Subscription initialSubscription,
      Path path,
      ProgressReporter progress,
      WaitReasons waits)
      throws IOException, InterruptedException, ExecutionException {
    if (path.toString().endsWith(".gz")) {
      throw new IllegalArgumentException(
          "--output %s: results are written uncompressed; choose a name without .gz"
              .formatted(path));
    }
    long endOffset = getEndOffset(initialSubscription);
    Subscription subscription = initialSubscription;
    // Names the rows of the rotated files, which a restore before the next opening can discard.
    String historyToken = "";
    while (true) {
      try (OutputState state = OutputState.open(path)) {
        state.selectOwner(config.clusterId(), subscription);
        subscription = completeRotation(config, subscription, state);
        try (Subscriber subscriber =
                openSubscriber(
                    config, subscription, initialSubscription.getCreationToken(), historyToken);
            StopSignal stopSignal = new StopSignal();
            ResultFile file = ResultFile.tryOpen(path, state, subscription, getFormat())) {
          if (file != null) {
            ResultCopier copier = new ResultCopier(subscriber, file, getFormat());
            boolean isAtEnd =
                copier.copyResults(endOffset, stopSignal, progress, waits) >= endOffset;
            historyToken = subscriber.getHistoryToken();
            boolean isErased = file.finishWrites();
            if ((isAtEnd && !isErased) || stopSignal.isReceived()) {
              return;
            }
          }
        }
      } catch (UnknownOutcomeException _) {
        // A restore can end the outage, so the file is compared with the position after it.
        subscription = retryAfterTimeouts(() -> fetchSubscription(config));
        continue;
      }
      subscription = retryAfterTimeouts(() -> fetchSubscription(config));
      getErrors()
          .printf(
              "%s was renamed, removed or modified; reopening it at offset %s.%n",
              path, subscription.getPosition());
    }
  }

  /** Returns the subscription, whose position then follows the rows of the rotated file. */
  private Subscription completeRotation(
      ClientConfig config, Subscription subscription, OutputState state)
      throws IOException, InterruptedException {
    RotationRecovery recovery = new RotationRecovery(state, subscription);
    if (!recovery.isNeeded()) {
      return subscription;
    }
    long offset = recovery.completeRotation();
    recovery
        .getHiddenRecoveryFile()
        .ifPresent(
            path ->
                getErrors()
                    .printf(
                        "%s was moved or deleted since the last run, and continues at offset %s. If it was deleted, recover its last rows from %s, which the next move or deletion replaces.%n",
                        state.output, offset, path));
    if (offset > subscription.getPosition()) {
      try (Subscriber subscriber =
          Subscriber.open(config, subscription.getName(), offset, state.getHistoryToken())) {
        subscriber.commit(offset);
      } catch (UnknownOutcomeException e) {
        throw e;
      } catch (ClientException e) {
        throw new IOException(
            "cannot continue after the rotated file's rows from offset %d on: %s. If the cluster was restored, discard those rows and delete %s"
                .formatted(subscription.getPosition(), e.getMessage(), state.path));
      }
      getErrors().printf("The rotated file has the rows below offset %s.%n", offset);
      subscription = fetchSubscription(config);
    }
    recovery.recordCompletion();
    return subscription;
  }

  /** A subscriber opens any subscription of its name, and is bound to that one only afterwards. */
  private Subscriber openSubscriber(
      ClientConfig config, Subscription subscription, long creationToken, String historyToken)
      throws InterruptedException {
    Subscriber subscriber =
        Subscriber.open(config, subscription.getName(), subscription.getPosition(), historyToken);
    try {
      if (fetchSubscription(config).getCreationToken() != creationToken) {
        throw new IllegalArgumentException(
            "subscription '%s' was deleted and created again, so its position may not follow the written rows; run the command again to read the new one"
                .formatted(subscription.getName()));
      }
      return subscriber;
    } catch (RuntimeException | InterruptedException e) {
      subscriber.close();
      throw e;
    }
  }

  /** Once the cluster has answered a call, a timeout means an outage and not a wrong address. */
  private static <T> T retryAfterTimeouts(ClusterCall<T> call) throws InterruptedException {
    while (true) {
      try {
        return call.callCluster();
      } catch (UnknownOutcomeException _) {
        // WaitReasons reports the outage.
      }
    }
  }

  private long getEndOffset(Subscription subscription) {
    return Math.min(
        subscriptionOptions.getEndOffset(),
        stopsAtEnd ? subscription.getPosition() + subscription.getLag() : Long.MAX_VALUE);
  }

  private PrintWriter getErrors() {
    return spec.commandLine().getErr();
  }

  private ResultFormat getFormat() {
    return writesServedPredictions ? ResultFormat.WITH_SERVED_PREDICTION : ResultFormat.DEFAULT;
  }
}
