import io.ecstream.client.ClientConfig;
import io.ecstream.client.Producer;
import io.ecstream.client.ProducerFencedException;
import io.ecstream.client.ProducerOptions;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Sends requests without waiting for their acknowledgements. About every 30 s it opens its id again
 * while the previous instance keeps sending, so that commits reject parts of runs.
 */
final class RecordingProducer {
  private static final int FIRST_PRODUCER = 100;
  private static final ProducerOptions OPTIONS = ProducerOptions.DEFAULTS.withMaxConnectionCount(3);

  private final ClientConfig config;
  private final long index;
  private final int maxEventCount;
  private final RequestRecorder recorder;
  private final RecordFile sends;
  private final Random random;

  /** The first producer sends packed requests, and the others small ones. */
  RecordingProducer(ClientConfig config, int ordinal, RequestRecorder recorder) {
    this.config = config;
    this.index = FIRST_PRODUCER + ordinal;
    this.maxEventCount = ordinal == 0 ? 300 : 4;
    this.recorder = recorder;
    this.sends = recorder.sends();
    this.random = new Random(index);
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
    recorder.recordOpening(producer, index, instance);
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

  private void sendRequest(Producer producer, long instance) throws InterruptedException {
    recorder.sendRequest(producer, index, instance, 1 + random.nextInt(maxEventCount));
  }
}
