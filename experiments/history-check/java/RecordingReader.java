import io.ecstream.client.ClientConfig;
import io.ecstream.client.Result;
import io.ecstream.client.ResultColumns;
import io.ecstream.client.Subscriber;
import io.ecstream.client.SubscriberFencedException;
import java.time.Duration;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Reads a filtered subscription or a shard, and replaces its subscriber every few seconds, while
 * that has results that it has not committed. A replaced shard reader continues until it is fenced.
 */
final class RecordingReader {
  private final ClientConfig config;
  private final int index;
  private final String subscription;
  private final int shardIndex;
  private final RecordFile rows;
  private final RecordFile positions;
  private final Random random;

  /** {@code description} is {@code INDEX:SUBSCRIPTION:SHARD}, where a shard of -1 is none. */
  RecordingReader(ClientConfig config, String description, RecordFile rows, RecordFile positions) {
    String[] fields = description.split(":");
    this.config = config;
    this.index = Integer.parseInt(fields[0]);
    this.subscription = fields[1];
    this.shardIndex = Integer.parseInt(fields[2]);
    this.rows = rows;
    this.positions = positions;
    this.random = new Random(index);
  }

  void readResults(AtomicLong endOffset) throws Exception {
    Instance current = openInstance(0, null);
    while (true) {
      int pollCount = random.nextInt(shardIndex < 0 ? 200 : 40);
      for (; pollCount > 0 && !current.hasReached(endOffset.get()); pollCount--) {
        current.pollResults();
        current.commitPosition().join();
        Thread.sleep(random.nextInt(500));
      }
      current.pollResults();
      if (current.hasReached(endOffset.get())) {
        current.close();
        return;
      }
      current = shardIndex < 0 ? reopenSubscription(current) : fenceShard(current);
    }
  }

  /** The delay leaves the new subscriber behind the periodic scan. */
  private Instance reopenSubscription(Instance previous) throws InterruptedException {
    previous.close();
    Thread.sleep(random.nextInt(4000));
    return openInstance(previous.number + 1, random.nextBoolean() ? previous.subscriber : null);
  }

  private Instance fenceShard(Instance previous) throws Exception {
    CompletableFuture<Void> racingCommit =
        random.nextBoolean() ? previous.commitPosition() : CompletableFuture.completedFuture(null);
    Thread.sleep(random.nextInt(150));
    Instance successor =
        openInstance(previous.number + 1, random.nextBoolean() ? previous.subscriber : null);
    previous.awaitCommitOrFencing(racingCommit);
    previous.awaitCommitOrFencing(previous.commitPosition());
    previous.pollUntilFenced();
    previous.close();
    return successor;
  }

  /** Continues at the next offset of {@code resumed}, or else at the committed position. */
  private Instance openInstance(int number, Subscriber resumed) throws InterruptedException {
    Subscriber subscriber;
    if (resumed == null) {
      subscriber =
          shardIndex < 0
              ? Subscriber.open(config, subscription)
              : Subscriber.openShard(config, subscription, shardIndex);
    } else {
      long offset = resumed.getNextOffset();
      String token = resumed.getHistoryToken();
      subscriber =
          shardIndex < 0
              ? Subscriber.open(config, subscription, offset, token)
              : Subscriber.openShard(config, subscription, shardIndex, offset, token);
      positions.appendRecord(index, number, "resume", offset);
    }
    positions.appendRecord(index, number, "open", subscriber.getNextOffset());
    return new Instance(number, subscriber);
  }

  private final class Instance {
    final int number;
    final Subscriber subscriber;

    Instance(int number, Subscriber subscriber) {
      this.number = number;
      this.subscriber = subscriber;
    }

    boolean hasReached(long offset) {
      return subscriber.getNextOffset() >= offset;
    }

    void pollResults() throws InterruptedException {
      StringBuilder text = new StringBuilder();
      for (ResultColumns batch : subscriber.poll(Duration.ofMillis(300))) {
        for (Result result : batch) {
          text.append(result.offset()).append(',').append(result.batch()).append(',');
          text.append(result.modelVersion()).append(',').append(result.stream()).append(',');
          text.append(result.eventId()).append(',').append(result.label()).append(',');
          text.append(result.prediction()).append(',');
          text.append(index).append(',').append(number).append('\n');
        }
      }
      rows.appendText(text.toString());
    }

    CompletableFuture<Void> commitPosition() {
      long offset = subscriber.getNextOffset();
      positions.appendRecord(index, number, "commit", offset);
      return subscriber
          .commitAsync(offset)
          .thenRun(() -> positions.appendRecord(index, number, "committed", offset));
    }

    void awaitCommitOrFencing(CompletableFuture<Void> commit) {
      try {
        commit.join();
      } catch (CompletionException e) {
        if (!(e.getCause() instanceof SubscriberFencedException)) {
          throw e;
        }
        positions.appendRecord(index, number, "fenced", subscriber.getNextOffset());
      }
    }

    void pollUntilFenced() throws InterruptedException, TimeoutException {
      long startNanos = System.nanoTime();
      try {
        while (System.nanoTime() - startNanos < JavaClients.TIMEOUT.toNanos()) {
          pollResults();
        }
      } catch (SubscriberFencedException expected) {
        return;
      }
      throw new TimeoutException("replaced reader " + index + " polled for " + JavaClients.TIMEOUT);
    }

    void close() {
      positions.appendRecord(index, number, "close", subscriber.getNextOffset());
      subscriber.close();
    }
  }
}
