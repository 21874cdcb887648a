package io.ecstream.kafka.join;

import io.ecstream.kafka.DeadLetters;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.streams.AutoOffsetReset;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.Topology;
import org.apache.kafka.streams.kstream.Consumed;
import org.apache.kafka.streams.kstream.Produced;
import org.apache.kafka.streams.kstream.Repartitioned;
import org.apache.kafka.streams.state.StoreBuilder;

/**
 * Merges the three inputs, repartitions them by id and joins them. The names determine those of the
 * internal topics.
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

  static Topology createTopology(JoinOptions options, JoinServices services) {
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
    DeadLetters deadLetters = services.deadLetters();
    if (deadLetters != null) {
      inputs
          .filter((key, _) -> key.id() == null)
          .selectKey((key, _) -> key.letterKey())
          .to(deadLetters.topic(), Produced.with(Serdes.ByteArray(), Serdes.ByteArray()));
    }
    inputs
        .filter((key, _) -> key.id() != null)
        .selectKey((key, _) -> key.id())
        .repartition(
            Repartitioned.with(Serdes.String(), Serdes.ByteArray())
                .withName(REPARTITION_NAME)
                .withNumberOfPartitions(options.partitionCount()))
        .process(
            () -> new JoinProcessor(options, services),
            stores.stream().map(StoreBuilder::name).toArray(String[]::new))
        .to(topics.output(), Produced.with(Serdes.ByteArray(), Serdes.ByteArray()));
    return builder.build();
  }
}
