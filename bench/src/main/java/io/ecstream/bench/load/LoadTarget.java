package io.ecstream.bench.load;

import io.ecstream.protocol.v1.EventColumns;
import io.ecstream.verify.check.StartState;
import java.util.concurrent.CompletableFuture;

/** The system under load. Each producer sends from its own thread, and one thread polls. */
public interface LoadTarget extends ResultSource, AutoCloseable {
  /** How a request came to be acknowledged. */
  enum Acknowledgement {
    ACCEPTED,
    ACCEPTED_AFTER_REFUSAL
  }

  StartState getStartState();

  /** Sends one request, and blocks while the target takes no more. */
  CompletableFuture<Acknowledgement> sendRequest(int producer, EventColumns events)
      throws InterruptedException;

  @Override
  void close();
}
