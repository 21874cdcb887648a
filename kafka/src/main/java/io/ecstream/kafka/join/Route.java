package io.ecstream.kafka.join;

import static java.nio.charset.StandardCharsets.UTF_8;

import org.jspecify.annotations.Nullable;

/** The key that a processor forwards: the topic of the record, and its key there. */
@SuppressWarnings("ArrayRecordComponent")
record Route(Destination destination, byte @Nullable [] key) {
  enum Destination {
    REPARTITION_TOPIC,
    OUTPUT_TOPIC,
    DEAD_LETTER_TOPIC
  }

  static Route createInputRoute(JoinInput input) {
    return new Route(Destination.REPARTITION_TOPIC, input.getRoutingId().getBytes(UTF_8));
  }
}
