package io.ecstream.cli.kafka;

import com.google.common.base.Throwables;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.apache.kafka.common.KafkaException;

/**
 * Restarts a connector when a broker becomes isolated. Kafka's clients keep such a broker as a
 * leader, a coordinator and the source of their metadata, since it reports no error. A connector
 * resumes at its committed position, as after a kill.
 */
record ConnectorRunner(BootstrapServers servers, PrintWriter errors) {
  private static final Duration STOP_TIMEOUT = Duration.ofMinutes(1);

  /** Creates all of its Kafka clients, and closes them when its thread is interrupted. */
  interface Connector {
    void runConnector() throws IOException, InterruptedException;
  }

  /** Returns or throws with the first run of {@code connector} that no isolation interrupts. */
  void runConnector(Connector connector) throws IOException, InterruptedException {
    while (true) {
      CompletableFuture<String> isolation = servers.getNextIsolation();
      CountDownLatch firstEvent = new CountDownLatch(1);
      var _ = isolation.thenRun(firstEvent::countDown);
      FutureTask<Boolean> run =
          new FutureTask<>(
              () -> {
                connector.runConnector();
                return true;
              }) {
            @Override
            protected void done() {
              firstEvent.countDown();
            }
          };
      Thread thread = Thread.ofPlatform().name("kafka-connector").start(run);
      boolean hasStopped;
      try {
        firstEvent.await();
      } finally {
        run.cancel(true);
        hasStopped = thread.join(STOP_TIMEOUT);
      }
      if (run.state() == Future.State.SUCCESS) {
        return;
      }
      if (!isolation.isDone() && run.exceptionNow() instanceof KafkaException) {
        servers.refreshAddresses(); // An isolated broker can cause a failure before it is found.
      }
      if (!isolation.isDone()) {
        throwFailure(run.exceptionNow());
      }
      String cause =
          "Kafka has fenced broker %s, which answers clients but cannot reach the controller"
              .formatted(isolation.resultNow());
      if (!hasStopped) {
        throw new KafkaException(cause + "; run the command again to continue without it");
      }
      errors.println("warning: " + cause + "; the command continues without it");
    }
  }

  private static void throwFailure(Throwable failure) throws IOException, InterruptedException {
    Throwables.throwIfInstanceOf(failure, IOException.class);
    Throwables.throwIfInstanceOf(failure, InterruptedException.class);
    Throwables.throwIfUnchecked(failure);
    throw new IllegalStateException(failure);
  }
}
