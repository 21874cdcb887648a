import io.ecstream.client.ResultColumns;
import io.ecstream.client.Subscriber;
import io.ecstream.config.ClusterConfigFile;
import io.ecstream.launcher.ClientConfigs;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.common.IsolationLevel;

/**
 * Writes the events of some partitions on a {@link Schedule}, whatever the results do, and times
 * each from its scheduled send. Several processes therefore need no common clock.
 */
final class LatencyRun {
  private static final int LABEL_PERCENT = 2;
  private static final int DRAIN_SECONDS = 20;
  private static final int PRODUCER_COUNT = 8;
  private static final int CONSUMER_COUNT = 4;
  private static final int ACKNOWLEDGEMENT_SAMPLE_INTERVAL = 16;

  private final EventPool pool;
  private final List<Integer> partitions;
  private final PredictionCheck check;
  private final Schedule schedule;
  private final long deadlineNanos;
  private final Latencies appended;
  private final Latencies scored;
  private final ResultReader uncommitted;
  private final ResultReader committed;

  private LatencyRun(EventPool pool, List<Integer> partitions, List<String> steps) {
    this.pool = pool;
    this.partitions = partitions;
    this.check = new PredictionCheck(pool);
    System.gc();
    this.schedule = new Schedule(steps);
    this.deadlineNanos = schedule.getStartNanos(schedule.getSecondCount() + DRAIN_SECONDS);
    this.appended = new Latencies(schedule);
    this.scored = new Latencies(schedule);
    this.uncommitted = new ResultReader(pool, schedule, IsolationLevel.READ_UNCOMMITTED);
    this.committed = new ResultReader(pool, schedule, IsolationLevel.READ_COMMITTED);
  }

  /**
   * {@code arguments} are the cluster's configuration file, this process's index, the count of such
   * processes, the imports' and the exports' HTTP addresses, and the steps.
   */
  static void measureLatency(String dataName, List<String> arguments) throws Exception {
    EventPool pool = new EventPool(dataName, LABEL_PERCENT);
    var config = ClientConfigs.create(ClusterConfigFile.read(Path.of(arguments.get(0))));
    int index = Integer.parseInt(arguments.get(1));
    List<Integer> partitions =
        pool.groupPartitions(EventPool.ALL_PARTITIONS, Integer.parseInt(arguments.get(2)))
            .get(index);
    List<String> imports = List.of(arguments.get(3).split(","));
    List<String> exports = List.of(arguments.get(4).split(","));
    for (List<String> addresses : List.of(imports, exports)) {
      ConnectorMetrics.waitUntil(
          addresses, sums -> sums.getValue("processes") == addresses.size() * addresses.size());
    }
    try (Subscriber subscriber = Subscriber.open(config, "check-" + index)) {
      LatencyRun run = new LatencyRun(pool, partitions, arguments.subList(5, arguments.size()));
      run.printLatencies(run.runLoad(subscriber, imports, exports));
      run.verifyResults();
    }
  }

  /** Returns the connectors' stages in each step. */
  private List<String> runLoad(Subscriber subscriber, List<String> imports, List<String> exports)
      throws InterruptedException {
    List<String> stages = new ArrayList<>();
    try (var executor = Executors.newCachedThreadPool()) {
      executor.execute(() -> readSubscription(subscriber));
      for (List<Integer> group : pool.groupPartitions(partitions, CONSUMER_COUNT)) {
        executor.execute(() -> uncommitted.readResults(group, deadlineNanos));
        executor.execute(() -> committed.readResults(group, deadlineNanos));
      }
      for (List<Integer> group : pool.groupPartitions(partitions, PRODUCER_COUNT)) {
        executor.execute(() -> sendEvents(group));
      }
      for (Schedule.Step step : schedule.steps) {
        sleepUntil(step.firstSecond());
        var importStart = ConnectorMetrics.fetchMetrics(imports);
        var exportStart = ConnectorMetrics.fetchMetrics(exports);
        sleepUntil(step.endSecond());
        int seconds = step.endSecond() - step.firstSecond();
        stages.add(
            "import %s; export %s"
                .formatted(
                    ConnectorMetrics.fetchMetrics(imports)
                        .formatStages(importStart, seconds, "fetch", "decode", "check", "commit"),
                    ConnectorMetrics.fetchMetrics(exports)
                        .formatStages(exportStart, seconds, "write", "commit")));
      }
    }
    return stages;
  }

  private void sleepUntil(int second) throws InterruptedException {
    Thread.sleep(Duration.ofNanos(schedule.getStartNanos(second) - System.nanoTime()));
  }

  private void sendEvents(List<Integer> group) {
    EventPool.PartitionIds ids = pool.listIds(group);
    Latencies.Recorder recorder = appended.createRecorder();
    long nowNanos = System.nanoTime();
    try (var producer = KafkaLoad.createProducer()) {
      for (long id = ids.takeId(); id < schedule.getEventCount(); id = ids.takeId()) {
        long sendNanos = schedule.computeSendNanos(id, schedule.findSecond(id));
        while (sendNanos > nowNanos) {
          LockSupport.parkNanos(Math.max(sendNanos - System.nanoTime(), 0) + 500_000);
          nowNanos = System.nanoTime();
        }
        long sentId = id;
        producer.send(
            pool.createRecord("events", id),
            id % ACKNOWLEDGEMENT_SAMPLE_INTERVAL == 0
                ? (_, _) -> recorder.recordArrival(sentId, System.nanoTime())
                : null);
      }
    }
  }

  /** Checks on another thread, so that the check does not count as latency. */
  private void readSubscription(Subscriber subscriber) {
    Latencies.Recorder recorder = scored.createRecorder();
    boolean[] isOwnPartition = new boolean[EventPool.PARTITION_COUNT];
    partitions.forEach(partition -> isOwnPartition[partition] = true);
    try (ExecutorService checker = Executors.newSingleThreadExecutor()) {
      while (subscriber.getNextOffset() < schedule.getEventCount()
          && System.nanoTime() < deadlineNanos) {
        List<ResultColumns> parts = subscriber.poll(KafkaLoad.POLL_INTERVAL);
        long nowNanos = System.nanoTime();
        for (ResultColumns part : parts) {
          checker.execute(() -> check.addResults(part));
          for (int row = 0; row < part.getRowCount(); row++) {
            if (isOwnPartition[pool.getPartition(part.getEventId(row))]) {
              recorder.recordArrival(part.getEventId(row), nowNanos);
            }
          }
        }
        subscriber.commitAsync(subscriber.getNextOffset());
      }
      checker.execute(check::checkBatch);
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }

  private void printLatencies(List<String> stages) {
    System.out.println("ms from the scheduled send, as p50/p99.9; then the stages' means");
    for (int index = 0; index < stages.size(); index++) {
      Schedule.Step step = schedule.steps.get(index);
      System.out.printf(
          "%,d/s: appended %s scored %s written %s read_uncommitted %s read_committed %s%n  %s%n",
          step.rate(),
          formatPercentiles(appended, step),
          formatPercentiles(scored, step),
          formatPercentiles(committed.written, step),
          formatPercentiles(uncommitted.received, step),
          formatPercentiles(committed.received, step),
          stages.get(index));
      System.out.print("  maximum of each second:");
      for (int second = step.firstSecond(); second < step.endSecond(); second++) {
        System.out.print(" " + committed.received.computeMillis(second, second + 1, 100));
      }
      System.out.println();
    }
  }

  private static String formatPercentiles(Latencies latencies, Schedule.Step step) {
    return latencies.computeMillis(step.firstSecond(), step.endSecond(), 50)
        + "/"
        + latencies.computeMillis(step.firstSecond(), step.endSecond(), 99.9);
  }

  private void verifyResults() {
    System.out.printf("cluster: %,d results, %d wrong%n", check.resultCount, check.wrongCount);
    boolean isUncommittedRight = uncommitted.verifyResults(partitions, check.digests);
    boolean isCommittedRight = committed.verifyResults(partitions, check.digests);
    if (!isUncommittedRight || !isCommittedRight || check.wrongCount > 0) {
      System.exit(1);
    }
  }
}
