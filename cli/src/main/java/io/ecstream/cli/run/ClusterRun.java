package io.ecstream.cli.run;

import io.ecstream.cli.csv.CsvOptions;
import io.ecstream.cli.csv.InputSource;
import io.ecstream.cli.csv.ResultCsvWriter;
import io.ecstream.cli.produce.CsvSender;
import io.ecstream.client.AdminClient;
import io.ecstream.client.ResultColumns;
import io.ecstream.client.Subscriber;
import io.ecstream.config.ClusterConfig;
import io.ecstream.launcher.ClientConfigs;
import io.ecstream.launcher.ClusterSpec;
import io.ecstream.launcher.TemporaryCluster;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;

/** Runs a job on a temporary local cluster. */
record ClusterRun(ClusterSpec clusterSpec, CsvOptions csvOptions, PrintWriter errors) {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(50);

  /** Adds each event to {@code labels}, and writes the results to {@code writer}. */
  JobOutcome processFile(InputSource file, LabelCollector labels, ResultCsvWriter writer)
      throws IOException, InterruptedException, ExecutionException {
    Path parentDirectory = Path.of(System.getProperty("java.io.tmpdir"));
    try (TemporaryCluster temporary =
        new TemporaryCluster(parentDirectory, clusterSpec, errors::println)) {
      temporary.startNodes();
      temporary.discardLogs();
      ClusterConfig config = temporary.getCluster().getConfig();
      CsvSender sender = new CsvSender(config, csvOptions, Double.POSITIVE_INFINITY, errors);
      sender.setEventListener(
          events -> labels.addEvents(events, LabelCollector.hashEvents(events)));
      FutureTask<Long> eventCount = new FutureTask<>(() -> sender.sendInput(file, null, null));
      Thread.ofPlatform().daemon().name("csv-sender").start(eventCount);
      double[] predictions = consumeResults(config, eventCount, writer);
      try (AdminClient admin = new AdminClient(ClientConfigs.createAdmin(config))) {
        return new JobOutcome(config.job(), predictions, admin.exportModel());
      }
    }
  }

  // The cluster is deleted afterwards, so a commit matters only to release backlog.
  @SuppressWarnings("FutureReturnValueIgnored")
  private static double[] consumeResults(
      ClusterConfig config, Future<Long> eventCount, ResultCsvWriter writer)
      throws InterruptedException, ExecutionException {
    DoubleStream.Builder predictions = DoubleStream.builder();
    try (Subscriber subscriber =
        Subscriber.open(ClientConfigs.create(config), config.subscriptions().getFirst())) {
      while (!eventCount.isDone() || subscriber.getNextOffset() < eventCount.get()) {
        for (ResultColumns batch : subscriber.poll(POLL_TIMEOUT)) {
          IntStream.range(0, batch.getRowCount())
              .mapToDouble(batch::getPrediction)
              .forEach(predictions);
          writer.writeResults(batch, batch.getRowCount());
        }
        subscriber.commitAsync(subscriber.getNextOffset());
      }
    }
    return predictions.build().toArray();
  }
}
