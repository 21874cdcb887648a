package io.ecstream.server.dispatch;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import io.ecstream.config.ClusterConfig;
import io.ecstream.config.NodeConfig;
import io.ecstream.config.Settings;
import io.ecstream.core.model.Feature;
import io.ecstream.core.model.Job;
import io.ecstream.server.dispatch.ProcessorPool.RunLoad;
import io.ecstream.server.simulation.Scenario;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

class ProcessorPoolTest {
  private static final int GROUP_COUNT = 10;

  private final ClusterConfig config =
      new ClusterConfig(
          "test",
          Job.withDefaults(List.of(new Feature("x", 0, 1))),
          8,
          2,
          List.of("default"),
          Settings.DEFAULTS,
          null,
          Scenario.createNodes(1, GROUP_COUNT, 10));
  private final List<List<String>> groups = List.copyOf(config.getProcessorGroups().values());
  private ProcessorPool pool = new ProcessorPool("source-0", config, 0);
  private Predicate<String> isAvailable = _ -> true;
  private long nowNanos;

  @Test
  void lightLoadReachesEveryGroup() {
    assertThat(dispatchRuns(createRun(1), 400, 8)).hasSize(GROUP_COUNT);
  }

  @Test
  void heavyLoadStaysOnTheFirstGroups() {
    dispatchRuns(createRun(1), 100, 8);

    assertThat(dispatchRuns(createRun(18_000), 1000, 8)).containsExactly(0, 1);
  }

  @Test
  void aBacklogDrainsOnTheGroupsThatTheCommitsKeepBusy() {
    assertThat(dispatchRuns(createRun(36_000), 1000, 8)).containsExactlyInAnyOrder(0, 1, 2);

    // A whole window at once, and then twice the rate of the commits.
    assertThat(dispatchRuns(createRun(36_000), 13, 0, createRun(0)))
        .containsExactlyInAnyOrder(0, 1, 2);
    assertThat(dispatchRuns(createRun(36_000), 1000, 4, createRun(18_000)))
        .containsExactlyInAnyOrder(0, 1, 2);
  }

  @Test
  void aBurstAboveTheSendQueuesUsesMoreGroups() {
    assertThat(dispatchRuns(createRun(12_000), 17, 0, createRun(0))).containsExactly(0);
    assertThat(dispatchRuns(createRun(12_000), 16, 0, createRun(0))).containsExactly(1);
  }

  @Test
  void rowsThatDoNotPackUseMoreGroups() {
    assertThat(dispatchRuns(new RunLoad(12_000 * 320, 12_000 * 320), 1000, 8)).hasSize(4);
  }

  @Test
  void replacesUnavailableMembersAndAvoidsTheGroupOfAFailedAttempt() {
    List<String> unavailableIds = groups.get(1).subList(0, 3);
    ProcessorPool.Choice choice =
        new ProcessorPool.Choice(id -> !unavailableIds.contains(id), groups.get(0).getFirst());

    assertThat(pool.selectProcessors(createRun(12_000), choice, 0))
        .hasSize(10)
        .containsAll(groups.get(1).subList(3, 10))
        .doesNotContainAnyElementsOf(unavailableIds)
        .doesNotContainAnyElementsOf(groups.get(0));
  }

  @Test
  void takesTheSameSparesFromAnIdleGroup() {
    assertThat(listUsedProcessors(createRun(6000)))
        .containsExactlyInAnyOrderElementsOf(
            Iterables.concat(groups.get(0).subList(2, 10), groups.get(1).subList(2, 4)));
  }

  @Test
  void takesSparesFromTheOtherActiveGroup() {
    assertThat(listUsedProcessors(createRun(18_000)))
        .containsExactlyInAnyOrderElementsOf(
            Iterables.concat(groups.get(0).subList(2, 10), groups.get(1).subList(2, 10)));
  }

  @Test
  void usesOnlyTheGroupsOfItsZoneWhileTheySuffice() {
    declareZones("zone-1");

    assertThat(dispatchRuns(createRun(1), 400, 8)).containsExactlyInAnyOrder(1, 4, 7);
    assertThat(dispatchRuns(createRun(18_000), 1000, 8)).containsExactly(1, 4);
  }

  @Test
  void countsNoCommitsOfOtherZones() {
    declareZones("zone-1");
    pool.recordCommits(createRun(10_000_000), createRun(0), nowNanos);

    assertThat(dispatchRuns(createRun(6000), 100, 8)).containsExactly(1);
  }

  @Test
  void usesAsManyGroupsAsWithoutZonesOnceItsZoneIsFull() {
    int expectedCount = dispatchRuns(createRun(72_000), 1000, 8).size();
    declareZones("zone-1");

    assertThat(dispatchRuns(createRun(72_000), 1000, 8))
        .hasSize(expectedCount)
        .containsExactlyInAnyOrder(1, 4, 7, 9, 8, 6);
  }

  @Test
  void usesAllGroupsIfItsZoneHasNone() {
    declareZones("other");

    assertThat(dispatchRuns(createRun(1), 400, 8)).hasSize(GROUP_COUNT);
  }

  @Test
  void takesSparesFromItsZoneFirst() {
    declareZones("zone-1");
    ProcessorPool.Choice choice =
        new ProcessorPool.Choice(id -> !id.equals(groups.get(1).getFirst()), "");

    assertThat(pool.selectProcessors(createRun(12_000), choice, 0))
        .containsAll(groups.get(1).subList(1, 10))
        .containsAnyElementsOf(groups.get(4));
  }

  @Test
  void spreadsTheLoadOfUnavailableGroupsOverAsManyOthers() {
    declareZones("zone-1");
    isAvailable = id -> !"zone-1".equals(getGroupZone(config.getNode(id)));

    assertThat(dispatchRuns(createRun(18_000), 1000, 8)).containsExactly(9, 8);
  }

  /** Returns the processors of a steady load, while the first two of every group are down. */
  private Set<String> listUsedProcessors(RunLoad run) {
    Set<String> usedIds = new LinkedHashSet<>();
    ProcessorPool.Choice choice =
        new ProcessorPool.Choice(
            id -> groups.stream().noneMatch(group -> group.subList(0, 2).contains(id)), "");
    for (int index = 0; index < 1000; index++) {
      nowNanos += MILLISECONDS.toNanos(8);
      pool.recordCommits(run, run, nowNanos);
      List<String> selectedIds = pool.selectProcessors(run, choice, nowNanos);
      assertThat(selectedIds).hasSize(10).doesNotHaveDuplicates();
      usedIds.addAll(selectedIds);
    }
    return usedIds;
  }

  /** Puts group n in zone n modulo 3, and the other nodes in {@code sourceZone}. */
  private void declareZones(String sourceZone) {
    List<NodeConfig> nodes =
        config.nodes().stream()
            .map(node -> node.withZone(node.group() == null ? sourceZone : getGroupZone(node)))
            .toList();
    pool = new ProcessorPool("source-0", config.withNodes(nodes), nowNanos);
  }

  private static String getGroupZone(NodeConfig processor) {
    return "zone-" + Objects.requireNonNull(processor.group()) % 3;
  }

  private static RunLoad createRun(long eventCount) {
    return new RunLoad(eventCount * 80, eventCount * 320);
  }

  /** Returns the indexes of the selected groups, in the order of their first use. */
  private Set<Integer> dispatchRuns(RunLoad run, int runCount, long intervalMillis) {
    return dispatchRuns(run, runCount, intervalMillis, run);
  }

  private Set<Integer> dispatchRuns(
      RunLoad run, int runCount, long intervalMillis, RunLoad commits) {
    Set<Integer> groupIndexes = new LinkedHashSet<>();
    for (int index = 0; index < runCount; index++) {
      nowNanos += MILLISECONDS.toNanos(intervalMillis);
      pool.recordCommits(commits, commits, nowNanos);
      List<String> processorIds =
          pool.selectProcessors(run, new ProcessorPool.Choice(isAvailable, ""), nowNanos);
      groupIndexes.add(Iterables.indexOf(groups, processorIds::containsAll));
    }
    return groupIndexes;
  }
}
