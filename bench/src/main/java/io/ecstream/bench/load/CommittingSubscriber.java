package io.ecstream.bench.load;

import io.ecstream.client.ResultColumns;
import io.ecstream.client.Subscriber;
import io.ecstream.protocol.v1.ResultBatch;
import java.time.Duration;
import java.util.List;

/** A subscriber that commits what it has read every 100 ms, so that the cluster releases it. */
public final class CommittingSubscriber implements ResultSource, AutoCloseable {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(50);
  private static final long COMMIT_INTERVAL_NANOS = 100_000_000;

  private final Subscriber subscriber;
  private long lastCommitNanos = System.nanoTime();

  public CommittingSubscriber(Subscriber subscriber) {
    this.subscriber = subscriber;
  }

  @Override
  public List<ResultBatch> pollResults() throws InterruptedException {
    if (System.nanoTime() - lastCommitNanos >= COMMIT_INTERVAL_NANOS) {
      commitPosition();
    }
    return subscriber.poll(POLL_TIMEOUT).stream().map(ResultColumns::getMessage).toList();
  }

  @Override
  public void close() {
    commitPosition();
    subscriber.close();
  }

  /** A failed commit needs no handling: the next one supersedes it. */
  private void commitPosition() {
    lastCommitNanos = System.nanoTime();
    var _ = subscriber.commitAsync(subscriber.getNextOffset());
  }
}
