import io.ecstream.client.ClientConfig;
import io.ecstream.client.Event;
import io.ecstream.client.EventColumnsBuilder;
import io.ecstream.client.Producer;
import io.ecstream.client.ProducerFencedException;
import io.ecstream.client.ProducerOptions;
import io.ecstream.protocol.TextHash;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Sends requests without waiting for their acknowledgements. About every 30 s it opens its id again
 * while the previous instance keeps sending, so that commits reject parts of runs.
 */
final class RecordingProducer {
  private static final int FIRST_PRODUCER = 100;
  private static final int NUMERIC_FEATURE_COUNT = 8;
  private static final ProducerOptions OPTIONS = ProducerOptions.DEFAULTS.withMaxConnectionCount(3);

  private final ClientConfig config;
  private final long index;
  private final int maxEventCount;
  private final List<Event> pool;
  private final RecordFile sends;
  private final Random random;

  /** The first producer sends packed requests, and the others small ones. */
  RecordingProducer(ClientConfig config, int ordinal, List<Event> pool, RecordFile sends) {
    this.config = config;
    this.index = FIRST_PRODUCER + ordinal;
    this.maxEventCount = ordinal == 0 ? 300 : 4;
    this.pool = pool;
    this.sends = sends;
    this.random = new Random(index);
  }

  static List<Event> readPool(Path path) throws IOException {
    return Files.readAllLines(path).stream().skip(1).map(RecordingProducer::parseEvent).toList();
  }

  private static Event parseEvent(String line) {
    String[] fields = line.split(",", -1);
    double[] features = new double[fields.length - 3];
    for (int column = 0; column < features.length; column++) {
      String text = fields[3 + column];
      boolean isHashed = column >= NUMERIC_FEATURE_COUNT && !text.isEmpty();
      features[column] = isHashed ? TextHash.hashText(text) : parseNumber(text);
    }
    return Event.createLabelled(fields[0], 0, parseNumber(fields[2]), features);
  }

  private static double parseNumber(String text) {
    return text.isEmpty() ? Double.NaN : Double.parseDouble(text);
  }

  void sendEvents(AtomicBoolean isStopped) throws Exception {
    long instance = Long.getLong("firstInstance");
    Producer producer = openInstance(instance);
    while (!isStopped.get()) {
      sendRequest(producer, instance);
      Thread.sleep(random.nextInt(400));
      if (random.nextInt(150) == 0) {
        producer = replaceInstance(producer, instance++);
      }
    }
    producer.close();
    sends.appendRecord(index, instance, "refusals", 0, producer.getStatus().refusalCount());
  }

  private Producer openInstance(long instance) throws InterruptedException {
    Producer producer = Producer.open(config, "producer-" + index, OPTIONS);
    long sequence = producer.getCommittedSequence();
    sends.appendRecord(index, instance, "open", sequence, sequence);
    return producer;
  }

  private Producer replaceInstance(Producer previous, long instance) throws Exception {
    CompletableFuture<Producer> successor = new CompletableFuture<>();
    JavaClients.startTask(() -> successor.complete(openInstance(instance + 1)));
    try (previous) {
      for (int count = 0; count < 10 && !successor.isDone(); count++) {
        sendRequest(previous, instance);
        Thread.sleep(1L << count / 2);
      }
      successor.join();
      sendRequest(previous, instance);
    } catch (ProducerFencedException e) {
      sends.appendRecord(index, instance, "fenced", 0, e.getCommittedSequence());
    }
    sends.appendRecord(index, instance, "refusals", 0, previous.getStatus().refusalCount());
    return successor.join();
  }

  /** The ids and rows are those of workload.py. */
  private void sendRequest(Producer producer, long instance) throws InterruptedException {
    long start = producer.getNextSequence();
    long end = start + 1 + random.nextInt(maxEventCount);
    EventColumnsBuilder builder = new EventColumnsBuilder();
    for (long sequence = start; sequence < end; sequence++) {
      Event row = pool.get((int) ((index * 97 + instance * 7919 + sequence) % pool.size()));
      long eventId = index << 40 | instance << 24 | sequence;
      builder.addEvent(Event.createLabelled(row.stream(), eventId, row.label(), row.features()));
    }
    sends.appendRecord(index, instance, "send", start, end);
    producer
        .send(builder.takeColumns())
        .thenRun(() -> sends.appendRecord(index, instance, "ack", start, end));
  }
}
