package io.ecstream.server.source;

import io.ecstream.server.payload.RequestEvents;
import io.ecstream.server.wire.ProducerRange;
import org.jspecify.annotations.Nullable;

/** Observes the requests of a {@link SourceRole}, on its role thread. */
public interface SourceListener {
  /** {@code events} are those of one request that passed the backlog bound. */
  default void handleAdmission(RequestEvents events) {}

  /** {@code reason} is null if the request only follows a refused one of its call. */
  default void handleRefusal(int eventCount, @Nullable String reason) {}

  default void handleAcknowledgement(ProducerRange range, long admissionNanos) {}

  /** A record is formed, whose oldest request was admitted at {@code admissionNanos}. */
  default void handleRecordStart(long admissionNanos) {}

  /** {@code orderedEventCount} is 0 if the record did not enter the order. */
  default void handleRecordEnd(long admissionNanos, int orderedEventCount) {}
}
