package io.ecstream.bench.load;

import io.ecstream.protocol.v1.EventColumns;
import java.util.concurrent.CompletableFuture;

/** Takes the requests of a load. Each producer sends from only one thread. */
public interface RequestTarget {
  /** How a request came to be acknowledged. */
  enum Acknowledgement {
    ACCEPTED,
    ACCEPTED_AFTER_REFUSAL
  }

  /** Encoded events. Each call sends them as new events. */
  interface Request {
    /** Blocks while the target takes no more. */
    CompletableFuture<Acknowledgement> sendEvents() throws InterruptedException;
  }

  Request prepareRequest(int producer, EventColumns events);
}
