package io.ecstream.server.source;

import io.ecstream.server.wire.ProducerRange;

/**
 * A request that awaits its commit.
 *
 * @param chargedBytes what it counts against the bounds meanwhile
 * @param isSparse whether its call had no other unanswered request at its arrival
 */
record AdmittedRequest(
    ProduceCall call,
    ValidatedRequest prepared,
    long chargedBytes,
    long arrivalNanos,
    boolean isSparse) {
  ProducerRange getRange() {
    return prepared.range();
  }
}
