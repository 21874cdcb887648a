package io.ecstream.kafka.join;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableList;
import java.time.Duration;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.streams.processor.PunctuationType;
import org.apache.kafka.streams.processor.api.Processor;
import org.apache.kafka.streams.processor.api.ProcessorContext;
import org.apache.kafka.streams.processor.api.Record;
import org.apache.kafka.streams.state.KeyValueStore;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CacheFlushTest extends TopologyFixture {
  private static final Duration REWRITE_INTERVAL = Duration.ofSeconds(5);

  /** A cache that still had the tick's change would merge it with the rewrite of its key. */
  @ParameterizedTest
  @CsvSource({"entries, p", "counters, LABELLED_EVENTS"})
  void writesTheChangesOfATickToTheChangelogBeforeTheCommit(String storeName, String key) {
    extendTopology =
        topology ->
            topology
                .addSource(
                    "rewrite-source", new StringDeserializer(), new StringDeserializer(), "unused")
                .addProcessor("rewriter", () -> new StoreRewriter(storeName), "rewrite-source")
                .connectProcessorAndStateStores("rewriter", storeName);
    startJoin(1, false);
    sendScoredEvent("a", "p", 1);
    sendLabel("p", 1);
    passRequestedBarrier();
    sendToRepartitionTopic(null, requestedBarriers.remove().toBytes());
    var changelog =
        driver.createOutputTopic(
            "join-%s-changelog".formatted(storeName),
            new StringDeserializer(),
            new ByteArrayDeserializer());
    changelog.readRecordsToList();

    driver.advanceWallClockTime(REWRITE_INTERVAL);

    assertThat(readOutputWithoutBarrier()).hasSize(1);
    assertThat(changelog.readKeyValuesToList())
        .filteredOn(record -> record.key.equals(key))
        .hasSize(2);
  }

  /** Writes each value of a store again, between a tick and its commit. */
  private record StoreRewriter(String storeName) implements Processor<Object, Object, Void, Void> {
    @Override
    public void init(ProcessorContext<Void, Void> context) {
      KeyValueStore<Object, Object> store = context.getStateStore(storeName);
      context.schedule(
          REWRITE_INTERVAL,
          PunctuationType.WALL_CLOCK_TIME,
          _ -> {
            try (var records = store.all()) {
              store.putAll(ImmutableList.copyOf(records));
            }
          });
    }

    @Override
    public void process(Record<Object, Object> record) {}
  }
}
