package io.ecstream.server.source;

import io.ecstream.protocol.v1.ProduceResponse;
import io.ecstream.server.payload.RequestEvents;
import io.ecstream.server.wire.ProducerRange;
import org.jspecify.annotations.Nullable;

/**
 * A produce request after its validation.
 *
 * @param rejection the response if the events cannot be stored, unless an earlier attempt has
 *     committed them under an earlier job
 */
public record ValidatedRequest(
    ProducerRange range, RequestEvents events, @Nullable ProduceResponse rejection) {
  int getPayloadBytes() {
    return events.getByteCount();
  }
}
