package io.ecstream.kafka.join;

import io.ecstream.kafka.DeadLetters;
import io.ecstream.kafka.join.Route.Destination;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.streams.AutoOffsetReset;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.Topology;
import org.apache.kafka.streams.kstream.Consumed;
import org.apache.kafka.streams.kstream.KStream;
import org.apache.kafka.streams.kstream.Produced;
import org.apache.kafka.streams.kstream.Repartitioned;
import org.apache.kafka.streams.state.StoreBuilder;

/**
 * Merges the three inputs, repartitions them by id and joins them. The label of a label_id passes
 * the repartition topic a second time, to reach the partitions of its events. The names determine
 * those of the internal topics.
 */
final class JoinTopology {
  private static final String REPARTITION_NAME = "by-id";

  private JoinTopology() {}

  static String getRepartitionTopic(String applicationId) {
    return "%s-%s-repartition".formatted(applicationId, REPARTITION_NAME);
  }

  /** Returns the repartition topic and the changelog topics. */
  static List<String> listInternalTopics(String applicationId) {
    return Stream.concat(
            Stream.of(getRepartitionTopic(applicationId)),
            JoinState.defineStores().stream()
                .map(store -> "%s-%s-changelog".formatted(applicationId, store.name())))
        .toList();
  }

  static Topology createTopology(String applicationId, JoinOptions options, JoinServices services) {
    JoinOptions.Topics topics = options.topics();
    StreamsBuilder builder = new StreamsBuilder();
    Set<StoreBuilder<?>> stores = JoinState.defineStores();
    stores.forEach(builder::addStateStore);
    // One source for all inputs makes a task read their backlogs in the order of the timestamps.
    var inputs =
        builder.stream(
                topics.listInputs(),
                Consumed.with(Serdes.ByteArray(), Serdes.ByteArray())
                    .withOffsetResetPolicy(AutoOffsetReset.earliest()) // InputConsumer needs this.
                    .withTimestampExtractor((record, _) -> Math.max(0, record.timestamp())))
            .process(() -> new InputProcessor(options, services));
    var outputs =
        selectRecords(inputs, Destination.REPARTITION_TOPIC)
            .repartition(
                Repartitioned.with(Serdes.ByteArray(), Serdes.ByteArray())
                    .withName(REPARTITION_NAME)
                    .withNumberOfPartitions(options.partitionCount()))
            .process(
                () -> new JoinProcessor(options, services),
                stores.stream().map(StoreBuilder::name).toArray(String[]::new));
    writeRecords(outputs, Destination.OUTPUT_TOPIC, topics.output());
    writeRecords(outputs, Destination.REPARTITION_TOPIC, getRepartitionTopic(applicationId));
    DeadLetters deadLetters = services.deadLetters();
    if (deadLetters != null) {
      writeRecords(inputs, Destination.DEAD_LETTER_TOPIC, deadLetters.topic());
      writeRecords(outputs, Destination.DEAD_LETTER_TOPIC, deadLetters.topic());
    }
    return builder.build();
  }

  private static void writeRecords(
      KStream<Route, byte[]> records, Destination destination, String topic) {
    selectRecords(records, destination)
        .to(topic, Produced.with(Serdes.ByteArray(), Serdes.ByteArray()));
  }

  private static KStream<byte[], byte[]> selectRecords(
      KStream<Route, byte[]> records, Destination destination) {
    return records
        .filter((route, _) -> route.destination() == destination)
        .selectKey((route, _) -> route.key());
  }
}
