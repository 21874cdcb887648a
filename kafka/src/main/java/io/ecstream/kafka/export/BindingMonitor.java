package io.ecstream.kafka.export;

import io.ecstream.client.UnknownOutcomeException;
import io.ecstream.protocol.v1.Subscription;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Checks the {@link DestinationBinding} of a running export on its own thread. The export releases
 * a result only after a check that began when the result was in Kafka. So an export that was paused
 * during a move releases none that it writes afterwards.
 */
final class BindingMonitor implements AutoCloseable {
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(100);

  private final Thread thread;
  private volatile long exportedOffset = -1;
  private volatile long releasableOffset = -1;
  private volatile @Nullable RuntimeException failure;

  BindingMonitor(DestinationBinding binding, Subscription subscription) {
    this.thread =
        Thread.ofPlatform()
            .daemon()
            .name("kafka-binding")
            .start(() -> repeatCheck(binding, subscription));
  }

  /** Records that the results below {@code nextOffset} are in Kafka. */
  void setExportedOffset(long nextOffset) {
    exportedOffset = nextOffset;
  }

  /** Returns the last exported offset that preceded a check, or -1. Throws after a move. */
  long getReleasableOffset() {
    RuntimeException checkFailure = failure;
    if (checkFailure != null) {
      throw checkFailure;
    }
    return releasableOffset;
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  private void repeatCheck(DestinationBinding binding, Subscription subscription) {
    try {
      while (true) {
        Thread.sleep(CHECK_INTERVAL);
        long offset = exportedOffset;
        try {
          binding.bindSubscription(subscription); // A restore can have removed the binding.
          releasableOffset = offset;
        } catch (UnknownOutcomeException _) {
          // The heartbeats report an outage of the cluster.
        }
      }
    } catch (InterruptedException _) {
      // The monitor is closed.
    } catch (RuntimeException e) {
      failure = e;
    }
  }
}
