package io.ecstream.cli.consume;

import io.ecstream.cli.ConfigOption;
import io.ecstream.cli.ProgressReporter;
import io.ecstream.cli.StandardOutput;
import io.ecstream.cli.csv.ResultCsvWriter;
import io.ecstream.client.AdminClient;
import io.ecstream.client.ClientConfig;
import io.ecstream.client.Subscriber;
import io.ecstream.launcher.ClientConfigs;
import io.ecstream.protocol.v1.Subscription;
import java.io.Flushable;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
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
          + " gap or repeat."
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

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    ClientConfig config = ClientConfigs.create(configOption.readConfig());
    Subscription subscription = fetchSubscription(config);
    if (outputFile == null || outputFile.toString().equals("-")) {
      copyToStream(config, subscription, new StandardOutput());
    } else if (Files.exists(outputFile) && !Files.isRegularFile(outputFile)) {
      try (OutputStream device = Files.newOutputStream(outputFile)) {
        copyToStream(config, subscription, device);
      }
    } else {
      try (ResultFile file = ResultFile.open(outputFile, subscription)) {
        copyResults(config, subscription, new ResultCsvWriter(file), file::syncFile);
      }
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
                              subscriptions.stream().map(Subscription::getName).toList())));
    }
  }

  private void copyToStream(ClientConfig config, Subscription subscription, OutputStream output)
      throws IOException, InterruptedException, ExecutionException {
    ResultCsvWriter writer = new ResultCsvWriter(output);
    writer.writeHeader();
    writer.flush();
    copyResults(config, subscription, writer, () -> {});
  }

  private void copyResults(
      ClientConfig config, Subscription subscription, ResultCsvWriter writer, Flushable outputSync)
      throws IOException, InterruptedException, ExecutionException {
    PrintWriter errors = spec.commandLine().getErr();
    long position = subscription.getPosition();
    if (position > 0) {
      errors.println(
          "Subscription '"
              + subscriptionOptions.getName()
              + "' continues at offset "
              + position
              + ".");
    }
    long endOffset =
        Math.min(
            subscriptionOptions.getEndOffset(),
            stopsAtEnd ? position + subscription.getLag() : Long.MAX_VALUE);
    try (Subscriber subscriber = Subscriber.open(config, subscriptionOptions.getName(), position);
        ProgressReporter progress = new ProgressReporter(errors, "results written")) {
      new ResultCopier(subscriber, writer, outputSync).copyResults(endOffset, progress);
      progress.printSummary();
    }
  }
}
