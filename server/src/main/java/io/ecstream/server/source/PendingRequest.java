package io.ecstream.server.source;

import io.ecstream.server.wire.ProducerRange;

/**
 * A request that awaits its commit.
 *
 * @param chargedBytes what it counts against the bounds meanwhile
 */
record PendingRequest(
    ProduceCall call, PreparedRequest prepared, long chargedBytes, long arrivalNanos) {
  ProducerRange getRange() {
    return prepared.range();
  }
}
