package io.ecstream.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.config.NodeRole;
import io.ecstream.core.plan.Plan;
import io.ecstream.server.metadata.order.RunBoundaries;
import io.ecstream.server.runtime.Protobufs;
import io.ecstream.server.wire.Command;
import io.ecstream.server.wire.CommitRecord;
import io.ecstream.server.wire.NodeMessage;
import io.ecstream.server.wire.OrderedBatch;
import io.ecstream.server.wire.ProducerRange;
import io.ecstream.server.wire.Proposal;
import io.ecstream.server.wire.RecordId;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The commits of three sources reject some requests of runs that have many micro-batches. The
 * subscriber checks the bits of every result.
 */
final class RejectedRequestTest {
  private static final int PRODUCER_COUNT = 24;
  private static final long MEAN_REQUEST_GAP_NANOS = 6_000_000;
  private static final int FENCED_PRODUCER_COUNT = 100;

  private final Map<RecordId, CommitRecord> commitsByRecord = new HashMap<>();

  @ParameterizedTest
  @CsvSource({"LOOKAHEAD, 1, 0.3", "LOOKAHEAD, 2, 0.02", "LOOKAHEAD, 2, 1", "HANDOFF, 2, 0.3"})
  void onlyTheMicroBatchOfARejectedRequestIsDispatchedAgain(
      Plan plan, int pairCount, double labelShare) {
    SimulatedCluster cluster =
        new SimulatedCluster(
            new SplittableRandom(1),
            CongestionTest.createScenario(plan, 3).withSinkPairs(pairCount));
    ModelSubscriber subscriber = new ModelSubscriber(cluster, "default", () -> {});
    EventGenerator generator =
        new EventGenerator(new SplittableRandom(1), cluster.config.job(), labelShare);
    Queue<ModelProducer> producers = new ArrayDeque<>();
    for (int index = 0; index < PRODUCER_COUNT; index++) {
      producers.add(
          new ModelProducer(
              cluster, "producer-" + index, generator, _ -> {}, MEAN_REQUEST_GAP_NANOS));
    }
    cluster
        .getNodes(NodeRole.CONTROLLER)
        .forEach(node -> node.setMessageFilter(this::recordCommits));
    List<OrderedBatch> entries = new ArrayList<>();
    cluster.history.addBatchListener(entries::add);
    cluster.getAllNodes().forEach(SimulatedNode::start);
    cluster.scheduler.runFor(Duration.ofSeconds(1));
    entries.clear();
    double repeatedCount = countRepeatedBatches(cluster);
    double hedgedCount = countHedgedBatches(cluster);

    // The commit rejects the requests in flight of a producer that has been fenced.
    for (int index = 0; index < FENCED_PRODUCER_COUNT; index++) {
      producers.add(producers.remove().startSuccessor());
      cluster.scheduler.runFor(Duration.ofMillis(10));
    }
    cluster.scheduler.runFor(Duration.ofMillis(200));

    assertThat(entries.stream().filter(this::lacksRequests).count())
        .as("the micro-batches that have lost a request")
        .isGreaterThan(10)
        .isEqualTo((long) (countRepeatedBatches(cluster) - repeatedCount));
    long endOffset = cluster.history.getState().getOrder().getNextOffset();
    cluster.scheduler.runFor(Duration.ofMillis(100));
    assertThat(subscriber.getNextOffset()).isGreaterThanOrEqualTo(endOffset);
    assertThat(countHedgedBatches(cluster)).as("hedged micro-batches").isEqualTo(hedgedCount);
  }

  private NodeMessage recordCommits(NodeMessage message) {
    Proposal proposal =
        Protobufs.parseMessage(Proposal.parser(), message.getPropose().getProposal());
    for (Command command : proposal.getCommandList().getCommandsList()) {
      commitsByRecord.put(command.getCommitRecord().getRecord().getId(), command.getCommitRecord());
    }
    return message;
  }

  /** Returns whether {@code entry} is a proper part of one micro-batch of its early dispatch. */
  private boolean lacksRequests(OrderedBatch entry) {
    CommitRecord commit = Objects.requireNonNull(commitsByRecord.get(entry.getRecord().getId()));
    int firstRow = entry.getAcceptedRowsCount() == 0 ? 0 : entry.getAcceptedRows(0).getFirstRow();
    int endRow = 0;
    for (List<ProducerRange> batch :
        RunBoundaries.splitRequests(
            commit.getRangesList(), ProducerRange::getEventCount, commit.getMaxBatchEvents())) {
      int eventCount = batch.stream().mapToInt(ProducerRange::getEventCount).sum();
      endRow += eventCount;
      if (firstRow < endRow) {
        return entry.getEventCount() < eventCount;
      }
    }
    throw new AssertionError("micro-batch " + entry.getBatch() + " starts beyond its record");
  }

  private static double countRepeatedBatches(SimulatedCluster cluster) {
    return sumCounters(
        cluster, NodeRole.SOURCE, "ecstream.holder.early.batches", "outcome", "repeated");
  }

  private static double countHedgedBatches(SimulatedCluster cluster) {
    return sumCounters(cluster, NodeRole.SINK, "ecstream.sink.hedged.batches");
  }

  private static double sumCounters(
      SimulatedCluster cluster, NodeRole role, String name, String... tags) {
    return cluster.getNodes(role).stream()
        .map(node -> node.findInstance().orElseThrow().process().getMeterRegistry())
        .mapToDouble(registry -> registry.get(name).tags(tags).counter().count())
        .sum();
  }
}
