package io.ecstream.server.node;

import com.google.protobuf.ByteString;
import io.ecstream.client.ClientConfig;
import io.ecstream.client.Event;
import io.ecstream.client.EventColumnsBuilder;
import io.ecstream.client.PreparedRequest;
import io.ecstream.client.Producer;
import io.ecstream.client.ProducerOptions;
import io.ecstream.client.Subscriber;
import io.ecstream.core.model.Feature;
import io.ecstream.core.model.Job;
import io.ecstream.protocol.v1.EventColumns;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The clients of a {@link WarmUpCluster}. Rounds mix request sizes, label shares and kinds of
 * values, because the JIT discards compiled code at the first branch that it has not seen.
 */
final class WarmUpLoad implements AutoCloseable {
  private static final int FEATURE_COUNT = 16;

  static final Job JOB =
      Job.withDefaults(
          IntStream.range(0, FEATURE_COUNT)
              .mapToObj(index -> new Feature("x" + index, index % 3, 1 + index))
              .toList());

  private static final int REQUESTS_PER_ROUND = 60;
  private static final double[] LABEL_SHARES = {0.02, 1, 0.02, 0, 0.02, 0.5};
  private static final Duration RESULT_TIMEOUT = Duration.ofSeconds(30);

  private final SplittableRandom random = new SplittableRandom(1);
  private final List<Producer> producers = new ArrayList<>();
  private final Map<Double, List<PreparedRequest>> requestsByLabelShare = new HashMap<>();
  private @Nullable Subscriber subscriber;
  private long nextEventId;

  void connectClients(ClientConfig config) throws InterruptedException {
    for (int index = 0; index < config.sourceAddresses().size(); index++) {
      ProducerOptions options = ProducerOptions.DEFAULTS.withPreferredSourceIndex(index);
      producers.add(Producer.open(config, WarmUpCluster.NAME + "-" + index, options));
    }
    subscriber = Subscriber.open(config, WarmUpCluster.NAME);
  }

  /** Sends one request by itself and then a burst, and consumes their results. */
  void runRound(int round) throws InterruptedException {
    List<PreparedRequest> requests =
        requestsByLabelShare.computeIfAbsent(
            LABEL_SHARES[round % LABEL_SHARES.length], this::createRequests);
    sendRequests(requests, 1);
    sendRequests(requests, REQUESTS_PER_ROUND);
    var _ = getSubscriber().commitAsync(getResultCount());
  }

  long getResultCount() {
    return getSubscriber().getNextOffset();
  }

  @Override
  public void close() {
    try (var _ = subscriber) {
      producers.forEach(producer -> producer.close(Duration.ZERO));
    }
  }

  private Subscriber getSubscriber() {
    return Objects.requireNonNull(subscriber, "call connectClients first");
  }

  private void sendRequests(List<PreparedRequest> requests, int requestCount)
      throws InterruptedException {
    for (int index = 0; index < requestCount; index++) {
      PreparedRequest request = requests.get(random.nextInt(requests.size()));
      var _ = producers.get(index % producers.size()).send(request, ByteString.EMPTY);
    }
    long sentCount = producers.stream().mapToLong(Producer::getNextSequence).sum();
    while (getResultCount() < sentCount) {
      if (getSubscriber().poll(RESULT_TIMEOUT).isEmpty()) {
        throw new IllegalStateException("no result within " + RESULT_TIMEOUT.toSeconds() + " s");
      }
    }
    for (Producer producer : producers) {
      producer.flush(RESULT_TIMEOUT);
    }
  }

  private List<PreparedRequest> createRequests(double labelShare) {
    int limit = JOB.getBatchEventLimit();
    return IntStream.of(1, random.nextInt(2, 40), random.nextInt(40, limit), limit, limit)
        .mapToObj(count -> producers.getFirst().prepareRequest(createEvents(count, labelShare)))
        .toList();
  }

  private EventColumns createEvents(int eventCount, double labelShare) {
    EventColumnsBuilder events = new EventColumnsBuilder();
    for (int row = 0; row < eventCount; row++) {
      double[] features = new double[FEATURE_COUNT];
      Arrays.setAll(features, this::drawValue);
      String stream = "stream-" + random.nextInt(1 + random.nextInt(200));
      events.addEvent(
          random.nextDouble() < labelShare
              ? Event.createLabelled(stream, nextEventId++, random.nextInt(2), features)
              : Event.createUnlabelled(stream, nextEventId++, features));
    }
    return events.takeColumns();
  }

  /** Each kind of column has another encoding when it is packed. */
  private double drawValue(int column) {
    return switch (column % 8) {
      case 0 -> random.nextInt(2);
      case 1 -> random.nextInt(300) == 0 ? 1 : 0;
      case 2 -> random.nextInt(1 << column);
      case 3 -> Math.rint(random.nextGaussian() * 1e3) / 100;
      case 4 -> random.nextInt(8) == 0 ? Double.NaN : random.nextInt(100_000) / 10.0;
      case 5 -> Math.rint(Math.exp(2 * random.nextGaussian()) * 1e3) / 1e3;
      case 6 -> (float) random.nextGaussian();
      default -> random.nextGaussian();
    };
  }
}
