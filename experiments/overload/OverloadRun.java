import io.ecstream.bench.load.CommittingSubscriber;
import io.ecstream.client.ClientConfig;
import io.ecstream.client.Producer;
import io.ecstream.client.ProducerOptions;
import io.ecstream.client.Subscriber;
import io.ecstream.config.ClusterConfig;
import io.ecstream.config.ClusterConfigFile;
import io.ecstream.launcher.ClientConfigs;
import io.ecstream.protocol.v1.ResultBatch;
import io.ecstream.verify.check.ReferenceKind;
import io.ecstream.verify.check.ResultChecker;
import io.ecstream.verify.check.StartState;
import io.ecstream.verify.check.Violations;
import io.ecstream.verify.workload.EventGenerator;
import io.ecstream.verify.workload.EventIds;
import io.ecstream.verify.workload.SyntheticData;
import io.ecstream.verify.workload.Workload;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.ToLongFunction;

/**
 * Offers a sequence of open-loop rates to a new cluster, and checks every result. A request that is
 * due while its producer's window is full counts as offered and is discarded, so one phase leaves
 * no queue in the generator for the next. Run it through the script {@code measure}.
 */
public final class OverloadRun {
  private static final int PRODUCER_COUNT = Integer.getInteger("producers", 8);
  private static final boolean PRINTS_EVERY_SECOND = Boolean.getBoolean("verbose");
  private static final int REQUEST_EVENTS = 500;
  private static final int QUIET_EVENTS_PER_SECOND = 100;
  private static final long LATENCY_LIMIT_MILLIS = 200;

  /** Just below the client's default window of 64 MiB, so that sending never blocks. */
  private static final int WINDOW_REQUESTS = 360;

  private static final AtomicLong offeredCount = new AtomicLong();
  private static final AtomicLong resultCount = new AtomicLong();
  private static final List<Sender> senders = new ArrayList<>();

  private static final class Sender {
    final Producer producer;
    final Queue<Long> dueTimesNanos = new ConcurrentLinkedQueue<>();
    final AtomicLong maxLatencyMillis = new AtomicLong();
    final int index;
    final int requestEvents;
    volatile double eventsPerSecond;

    Sender(ClientConfig config, int index) throws InterruptedException {
      this.index = index;
      requestEvents = index == PRODUCER_COUNT ? 1 : REQUEST_EVENTS;
      ProducerOptions options = ProducerOptions.DEFAULTS.withPreferredSourceIndex(index);
      producer = Producer.open(config, "producer-" + index, options);
    }

    Void sendRequests(Workload workload) throws InterruptedException {
      Semaphore window = new Semaphore(WINDOW_REQUESTS);
      long dueNanos = System.nanoTime();
      while (true) {
        Thread.sleep(1);
        double rate = eventsPerSecond;
        dueNanos = rate == 0 ? System.nanoTime() : dueNanos;
        while (rate > 0 && dueNanos < System.nanoTime()) {
          offeredCount.addAndGet(requestEvents);
          if (window.tryAcquire()) {
            long firstId = EventIds.createEventId(index, producer.getNextSequence());
            dueTimesNanos.add(dueNanos);
            producer
                .send(EventGenerator.generateEvents(workload, firstId, requestEvents))
                .thenRun(window::release);
          }
          dueNanos += (long) (requestEvents * 1e9 / rate);
          rate = eventsPerSecond;
        }
      }
    }
  }

  /** The arguments are the cluster file and phases: EVENTS_PER_SECOND:SECONDS[:quiet]. */
  public static void main(String[] arguments) throws Exception {
    ClusterConfig cluster = ClusterConfigFile.read(Path.of(arguments[0]));
    ClientConfig config = ClientConfigs.create(cluster);
    Workload workload = new Workload(cluster.job(), SyntheticData.FREIGHT, System.nanoTime(), 0.02);
    Violations violations = new Violations();
    StartState start = StartState.createInitial(cluster.job());
    ResultChecker checker =
        new ResultChecker(
            workload,
            ReferenceKind.FORMULA,
            PRODUCER_COUNT + 1,
            EventIds.UNIQUE_ID_PERIOD,
            start,
            violations);
    ExecutorService threads = Executors.newCachedThreadPool();
    ExecutorService checkerThread = Executors.newSingleThreadExecutor();
    for (int index = 0; index <= PRODUCER_COUNT; index++) {
      Sender sender = new Sender(config, index);
      senders.add(sender);
      threads.submit(() -> sender.sendRequests(workload));
    }
    var subscriber = new CommittingSubscriber(Subscriber.open(config, "default", 0));
    threads.submit(
        () -> {
          while (true) {
            for (ResultBatch batch : subscriber.pollResults()) {
              recordResults(batch);
              checkerThread.execute(() -> checker.checkBatch(batch));
            }
          }
        });
    for (String phase : List.of(arguments).subList(1, arguments.length)) {
      String[] fields = phase.split(":");
      runPhase(Double.parseDouble(fields[0]), Integer.parseInt(fields[1]), fields.length > 2);
    }
    senders.forEach(sender -> sender.eventsPerSecond = 0);
    for (long previousCount = -1; previousCount < resultCount.get(); Thread.sleep(1000)) {
      previousCount = resultCount.get();
    }
    checkerThread.close();
    long missingCount =
        sumSenders(sender -> sender.producer.getCommittedSequence()) - resultCount.get();
    System.out.printf(
        "%d checked, %d wrong, %d missing %s%n",
        checker.getCheckedCount(),
        checker.getWrongCount(),
        missingCount,
        violations.describeViolations());
    System.exit(missingCount == 0 && violations.describeViolations().isEmpty() ? 0 : 1);
  }

  private static void recordResults(ResultBatch batch) {
    long nowNanos = System.nanoTime();
    long[] eventIds = EventIds.readEventIds(batch);
    for (long eventId : eventIds) {
      Sender sender = senders.get(EventIds.getProducer(eventId));
      if (EventIds.getSequence(eventId) % sender.requestEvents == 0) {
        long latencyMillis = (nowNanos - sender.dueTimesNanos.remove()) / 1_000_000;
        sender.maxLatencyMillis.accumulateAndGet(latencyMillis, Math::max);
      }
    }
    resultCount.addAndGet(eventIds.length);
  }

  /** Prints the latency of the quiet producer if it sends, and else that of the others. */
  private static void runPhase(double eventsPerSecond, int seconds, boolean hasQuietProducer)
      throws InterruptedException {
    List<Sender> floodSenders = senders.subList(0, PRODUCER_COUNT);
    floodSenders.forEach(sender -> sender.eventsPerSecond = eventsPerSecond / PRODUCER_COUNT);
    senders.getLast().eventsPerSecond = hasQuietProducer ? QUIET_EVENTS_PER_SECOND : 0;
    long startNanos = System.nanoTime();
    long startOfferedCount = offeredCount.get();
    long startResultCount = resultCount.get();
    long maxLatencyMillis = 0;
    int lateSecondCount = 0;
    int lastLateSecond = 0;
    for (int second = 1; second <= seconds; second++) {
      long previousCount = resultCount.get();
      senders.forEach(sender -> sender.maxLatencyMillis.set(0));
      Thread.sleep(1000);
      long latencyMillis =
          (hasQuietProducer ? List.of(senders.getLast()) : floodSenders)
              .stream().mapToLong(sender -> sender.maxLatencyMillis.get()).max().orElseThrow();
      maxLatencyMillis = Math.max(maxLatencyMillis, latencyMillis);
      if (latencyMillis > LATENCY_LIMIT_MILLIS || latencyMillis == 0) {
        lateSecondCount++;
        lastLateSecond = second;
      }
      if (PRINTS_EVERY_SECOND) {
        System.out.printf(
            "  %2d s: %.2fM results, %d ms, %s%n",
            second, (resultCount.get() - previousCount) / 1e6, latencyMillis, describeProducers());
      }
    }
    double elapsedMicros = (System.nanoTime() - startNanos) / 1e3;
    System.out.printf(
        "offered %.2f, delivered %.2fM/s, %smax %d ms, late %d s (last %d), %s%n",
        (offeredCount.get() - startOfferedCount) / elapsedMicros,
        (resultCount.get() - startResultCount) / elapsedMicros,
        hasQuietProducer ? "quiet " : "",
        maxLatencyMillis,
        lateSecondCount,
        lastLateSecond,
        describeProducers());
  }

  private static String describeProducers() {
    return "unscored %.2fM, refusals %d (quiet %d), failovers %d"
        .formatted(
            (sumSenders(sender -> sender.producer.getCommittedSequence()) - resultCount.get()) / 1e6,
            sumSenders(sender -> sender.producer.getStatus().refusalCount()),
            senders.getLast().producer.getStatus().refusalCount(),
            sumSenders(sender -> sender.producer.getStatus().failoverCount()));
  }

  private static long sumSenders(ToLongFunction<Sender> getValue) {
    return senders.stream().mapToLong(getValue).sum();
  }
}
