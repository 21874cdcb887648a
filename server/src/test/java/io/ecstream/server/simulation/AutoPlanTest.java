package io.ecstream.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.ecstream.config.ClusterConfig;
import io.ecstream.config.Settings;
import io.ecstream.core.model.Job;
import io.ecstream.protocol.Columns;
import io.ecstream.protocol.v1.EventColumns;
import io.ecstream.verify.workload.SyntheticData;
import io.micrometer.core.instrument.Counter;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The seeded scenarios have too few labelled bytes for {@code auto} to leave {@code lookahead}, and
 * no decimal or dictionary columns. This one sends enough {@code freight} rows.
 */
@ParameterizedClass
@ValueSource(ints = {2, 3})
final class AutoPlanTest {
  private static final Job JOB = SyntheticData.FREIGHT.createJob(40);
  private static final int REQUEST_EVENTS = 250;
  private static final int ROW_COUNT = 5000;

  private final int sourceCount;
  private final SimulatedCluster cluster;
  private final EventColumns rows =
      SyntheticData.FREIGHT.createRows(JOB, 1, ROW_COUNT).toBuilder()
          .setEventIds(ByteString.copyFrom(new byte[ROW_COUNT * Long.BYTES]))
          .build();
  private final TimingChecker timing;

  AutoPlanTest(int sourceCount) {
    this.sourceCount = sourceCount;
    cluster =
        new SimulatedCluster(
            new SplittableRandom(1),
            new Scenario(
                Scenario.Kind.CHAOS,
                new ClusterConfig(
                    "simulation",
                    JOB,
                    4,
                    2,
                    List.of("default"),
                    Settings.DEFAULTS,
                    null,
                    Scenario.createNodes(sourceCount, 2, 6)),
                Scenario.UNREACHED_QUEUE_BYTES));
    timing = new TimingChecker(cluster.scheduler, Scenario.Kind.FAILOVER);
  }

  @Test
  void keepsResultsExactThroughEveryPlanAndTheLossOfAHolderAndASink() {
    ModelSubscriber subscriber =
        new ModelSubscriber(cluster, "default", () -> timing.recordOutput("default"));
    ModelProducer slowProducer = startProducer("slow", 100_000_000);
    cluster.getAllNodes().forEach(SimulatedNode::start);
    waitUntil("the first result is delivered", () -> subscriber.getDurableOffset() > 0);

    String idlePlan = sourceCount > 2 ? "lookahead" : "coded";
    awaitUpdates("sink-0", idlePlan, 5);
    timing.startChecking();

    // Three sources leave lookahead only above 62 MB/s of labelled rows.
    int producerCount = sourceCount > 2 ? 20 : 8;
    List<ModelProducer> producers =
        IntStream.range(0, producerCount)
            .mapToObj(index -> startProducer("fast-" + index, 4_000_000))
            .toList();
    if (sourceCount > 2) {
      awaitUpdates("sink-0", "lookahead", 5);
    }
    awaitUpdates("sink-0", "handoff", 100);
    cluster.getNode("source-1").crash();
    cluster.getNode("processor-0").crash();
    awaitUpdates("sink-0", "handoff", 100);
    cluster.getNode("sink-0").crash();
    awaitUpdates("sink-1", "handoff", 100);
    timing.finishChecking();

    producers.forEach(ModelProducer::stopGenerating);
    awaitUpdates("sink-1", idlePlan, 1);
    slowProducer.stopGenerating();
    waitUntil(
        "every result is delivered",
        () ->
            slowProducer.isFinished()
                && subscriber.getDurableOffset()
                    == cluster.history.getExpectedResults().getEndOffset());
  }

  private ModelProducer startProducer(String producerId, long meanRequestGapNanos) {
    EventGenerator generator =
        new EventGenerator(cluster.random, JOB) {
          @Override
          EventColumns createEvents() {
            return Columns.sliceEvents(
                rows, cluster.random.nextInt(ROW_COUNT - REQUEST_EVENTS), REQUEST_EVENTS);
          }
        };
    return new ModelProducer(cluster, producerId, generator, timing, meanRequestGapNanos);
  }

  private void awaitUpdates(String sinkId, String plan, int updateCount) {
    Counter updates =
        cluster
            .getNode(sinkId)
            .findInstance()
            .orElseThrow()
            .process()
            .getMeterRegistry()
            .counter("ecstream.sink.updates", "plan", plan);
    double expectedCount = updates.count() + updateCount;
    waitUntil(sinkId + " uses the plan " + plan, () -> updates.count() >= expectedCount);
  }

  private void waitUntil(String description, BooleanSupplier condition) {
    assertThat(cluster.scheduler.runUntil(condition, Duration.ofSeconds(3)))
        .as(description)
        .isTrue();
  }
}
