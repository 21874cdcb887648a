package io.ecstream.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.config.NodeRole;
import io.ecstream.core.plan.Plan;
import io.ecstream.server.simulation.LoadedCluster.Figures;
import io.ecstream.server.sink.SinkRole;
import io.ecstream.server.wire.NodeMessage;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One of three pairs trains. The subscriber checks the bits of every result. */
final class TrainingPairTest {
  private static final Duration INTERVAL = Duration.ofMillis(500);

  private final LoadedCluster run =
      new LoadedCluster(1, CongestionTest.createScenario(Plan.LOOKAHEAD, 3).withSinkPairs(3));
  private final NodeFaults faults = new NodeFaults(run.cluster);

  @ParameterizedTest
  @ValueSource(strings = {"sink-0", "sink-1"})
  void onlyTheFirstPairTrainsAndTheLossOfOneOfItsSinksCausesNoPause(String sinkId) {
    assertThat(measureTrainersWithoutPause()).containsExactly("sink-0", "sink-1");

    Fault fault = faults.pauseNode(run.cluster.getNode(sinkId));
    assertThat(measureTrainersWithoutPause()).hasSize(1).isSubsetOf("sink-0", "sink-1");

    fault.repair().run();
    assertThat(measureTrainersWithoutPause()).isSubsetOf("sink-0", "sink-1");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void theOtherPairsKeepScoringWithoutAWholePair(int pairNumber) {
    List<Fault> kills =
        Stream.of(2 * pairNumber, 2 * pairNumber + 1)
            .map(index -> faults.killNode(run.cluster.getNode("sink-" + index)))
            .toList();
    run.cluster.scheduler.runFor(INTERVAL);
    long endOffset = run.cluster.history.getExpectedResults().getEndOffset();
    run.cluster.scheduler.runFor(INTERVAL);
    SinkRole sink = (SinkRole) run.cluster.getNode("sink-4").findInstance().orElseThrow().role();
    assertThat(sink.getCheckpoint().getNextOffset()).isGreaterThan(endOffset);

    kills.forEach(fault -> fault.repair().run());
    Figures figures = run.measureInterval(Duration.ofSeconds(2));
    assertThat(figures.finalLagMillis()).as("%s", figures).isLessThan(200);

    Map<String, Double> startCounts = countTrainedEvents();
    run.measureInterval(INTERVAL);
    assertThat(listTrainersSince(startCounts)).containsExactly("sink-0", "sink-1");
  }

  @Test
  void outputContinuesWithoutAnyModelOfTheTrainingPair() {
    Runnable reconnectSinks =
        run.cluster.network.addPartition(
            (senderId, receiverId) ->
                senderId.matches("sink-[01]") && receiverId.matches("sink-[2-5]"));
    Figures figures = run.measureInterval(Duration.ofSeconds(2));
    assertThat(figures.maxGapMillis()).as("%s", figures).isLessThan(1000);
    assertThat(figures.finalLagMillis()).as("%s", figures).isLessThan(200);

    reconnectSinks.run();
    assertThat(run.measureInterval(Duration.ofSeconds(1)).finalLagMillis()).isLessThan(200);
  }

  @Test
  void outputContinuesIfOnlyTheModelsOfTheTrainingPairAreLost() {
    for (SimulatedNode sink : run.cluster.getNodes(NodeRole.SINK)) {
      sink.setMessageFilter(
          message -> message.hasTrainedModels() ? NodeMessage.getDefaultInstance() : message);
    }

    Figures figures = run.measureInterval(Duration.ofMillis(1200));

    assertThat(figures.maxGapMillis()).as("%s", figures).isLessThan(1000);
  }

  /** Runs the cluster for an interval, and returns the sinks that have trained in it. */
  private List<String> measureTrainersWithoutPause() {
    Map<String, Double> startCounts = countTrainedEvents();
    Figures figures = run.measureInterval(INTERVAL);
    assertThat(figures.maxGapMillis()).as("%s", figures).isLessThan(50);
    assertThat(figures.finalLagMillis()).as("%s", figures).isLessThan(200);
    assertThat(figures.dispatchesPerBatch()).as("%s", figures).isLessThan(1.2);
    return listTrainersSince(startCounts);
  }

  private List<String> listTrainersSince(Map<String, Double> startCounts) {
    return countTrainedEvents().entrySet().stream()
        .filter(entry -> entry.getValue() > startCounts.getOrDefault(entry.getKey(), 0.0))
        .map(Map.Entry::getKey)
        .toList();
  }

  private Map<String, Double> countTrainedEvents() {
    Map<String, Double> countsBySink = new TreeMap<>();
    for (SimulatedNode sink : run.cluster.getNodes(NodeRole.SINK)) {
      SimulatedProcess process = sink.findInstance().orElseThrow().process();
      countsBySink.put(
          sink.config.id(),
          process.getMeterRegistry().counter("ecstream.sink.trained.events").count());
    }
    return countsBySink;
  }
}
