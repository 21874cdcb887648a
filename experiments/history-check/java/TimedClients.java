import io.ecstream.client.ClientConfig;
import io.ecstream.client.Producer;
import io.ecstream.client.ProducerOptions;
import io.ecstream.client.ProducerStatus;
import io.ecstream.client.Subscriber;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntSupplier;

/**
 * The open-loop producers, and a subscriber that records only when its results arrive. The lines
 * {@code flood} and {@code steady} of standard input start and end a flood. {@code stop} ends all.
 */
final class TimedClients {
  // The indexes of workload.py.
  private static final int PROBE_PRODUCER = 50;
  private static final int FLOOD_PRODUCER = 51;
  private static final int STEADY_PRODUCER_COUNT = 4;

  private final Path directory = Path.of(System.getProperty("directory"));
  private final long instance = Long.getLong("firstInstance");
  private final ClientConfig config = JavaClients.createConfig(directory, "client");
  private final Map<Integer, Producer> producers = new ConcurrentHashMap<>();
  private final RequestRecorder recorder;
  private volatile String mode = "steady";

  private TimedClients() throws IOException {
    var pool = RequestRecorder.readPool(directory.resolveSibling("pool.csv"));
    recorder = new RequestRecorder(pool, new RecordFile(directory.resolve("sends-timed.csv")));
  }

  public static void main(String[] arguments) throws Exception {
    new TimedClients().runClients();
    System.exit(0);
  }

  private void runClients() throws InterruptedException, IOException {
    JavaClients.startTask(this::recordDeliveries);
    JavaClients.startTask(this::recordRefusals);
    List<Thread> writers = new ArrayList<>();
    writers.add(startProducer(PROBE_PRODUCER, 5, () -> 1));
    writers.add(startProducer(FLOOD_PRODUCER, 2, () -> mode.equals("flood") ? 500 : 0));
    int eventCount = Integer.getInteger("rate") / STEADY_PRODUCER_COUNT / 50;
    for (int ordinal = 0; ordinal < STEADY_PRODUCER_COUNT; ordinal++) {
      writers.add(startProducer(FLOOD_PRODUCER + 1 + ordinal, 20, () -> eventCount));
    }
    while (!mode.equals("stop")) {
      mode = IO.readln();
    }
    JavaClients.joinThreads(writers);
  }

  private Thread startProducer(int index, long intervalMillis, IntSupplier eventCounts) {
    ProducerOptions options = ProducerOptions.DEFAULTS.withPreferredSourceIndex(index);
    return JavaClients.startTask(
        () -> {
          try (Producer producer =
              Producer.open(config, "producer-" + index, options.withMaxWindowBytes(8 << 20))) {
            recorder.recordOpening(producer, index, instance);
            producers.put(index, producer);
            recorder.sendRequest(producer, index, instance, 1);
            long sendNanos = System.nanoTime();
            while (!mode.equals("stop")) {
              sendNanos += intervalMillis * 1_000_000;
              Thread.sleep(Duration.ofNanos(sendNanos - System.nanoTime()));
              int eventCount = eventCounts.getAsInt();
              if (eventCount > 0) {
                recorder.sendRequest(producer, index, instance, eventCount);
              }
            }
          }
        });
  }

  private void recordDeliveries() throws InterruptedException, IOException {
    try (RecordFile deliveries = new RecordFile(directory.resolve("deliveries.csv"));
        Subscriber subscriber = Subscriber.open(config, "timed")) {
      for (long pollCount = 0; ; pollCount++) {
        boolean isIdle = subscriber.poll(Duration.ofMillis(100)).isEmpty();
        if (!isIdle) {
          deliveries.appendRecord(subscriber.getNextOffset());
        }
        if (isIdle || pollCount % 20 == 0) {
          subscriber.commitAsync(subscriber.getNextOffset());
        }
      }
    }
  }

  private void recordRefusals() throws InterruptedException, IOException {
    long[] refusalCounts = new long[FLOOD_PRODUCER + 1 + STEADY_PRODUCER_COUNT];
    try (RecordFile refusals = new RecordFile(directory.resolve("refusals.csv"))) {
      while (true) {
        Thread.sleep(10);
        producers.forEach(
            (index, producer) -> {
              ProducerStatus status = producer.getStatus();
              if (status.refusalCount() > refusalCounts[index]) {
                refusalCounts[index] = status.refusalCount();
                refusals.appendRecord(index, status.problem().replaceAll("[,\"\n]", " "));
              }
            });
      }
    }
  }
}
