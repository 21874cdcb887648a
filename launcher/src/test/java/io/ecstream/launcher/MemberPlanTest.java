package io.ecstream.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ecstream.config.ClusterConfig;
import io.ecstream.config.ClusterConfigValidator;
import io.ecstream.config.Members;
import io.ecstream.config.NodeConfig;
import io.ecstream.config.NodeRole;
import io.ecstream.core.model.Feature;
import io.ecstream.core.model.Job;
import io.ecstream.protocol.v1.Member;
import io.ecstream.protocol.v1.MemberList;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@SuppressWarnings("NullAway.Init") // JUnit calls writeConfig before a test.
class MemberPlanTest {
  private ClusterConfig config;
  private MemberList.Builder log;

  @BeforeEach
  void writeConfig(@TempDir Path directory) throws IOException {
    Job job = Job.withDefaults(List.of(new Feature("a", 0, 1)));
    config =
        ConfigGenerator.writeConfig(
            new ClusterDirectory(directory),
            new ClusterSpec(job, 1, new CodeParameters(1, 0), 3, 4, List.of(), false),
            new HostPlacement(List.of("a", "b", "c"), Map.of(), 7400, "0.0.0.0"),
            Path.of("/srv/data"));
    log = MemberList.newBuilder().addAllMembers(Members.listMembers(config));
  }

  @Test
  void addsNodesWithUnusedIdsAndPorts() {
    log.addRemovedIds("source-3");
    Map<NodeRole, List<String>> hosts =
        Map.of(NodeRole.SOURCE, List.of("a"), NodeRole.SINK, List.of("d", "e"));

    ClusterConfig extended =
        createPlan(Map.of(NodeRole.SOURCE, 4, NodeRole.SINK, 6))
            .addNodes(HostPlacement.extendCluster(config, hosts, 9000));

    ClusterConfigValidator.validate(extended);
    assertThat(extended.getNodes(NodeRole.SOURCE).getLast())
        .isEqualTo(
            new NodeConfig(
                "source-4",
                NodeRole.SOURCE,
                "a:7412",
                "a:7413",
                "a:7414",
                Path.of("/srv/data/source-4"),
                null,
                "0.0.0.0",
                null));
    assertThat(extended.getSinkPairs().getLast())
        .extracting(NodeConfig::address)
        .containsExactly("d:9000", "e:9000");
  }

  @Test
  void removesTheLastNodesOrTheNamedOnes() {
    Map<NodeRole, Integer> counts = Map.of(NodeRole.SOURCE, 2, NodeRole.SINK, 2);

    assertThat(createPlan(counts).getRemovedIds()).containsExactly("source-2", "sink-2", "sink-3");
    assertThat(createPlan(counts, "source-0", "sink-0", "sink-1").getRemovedIds())
        .containsExactly("source-0", "sink-0", "sink-1");
  }

  @Test
  void countsNoLeavingNodeAndCompletesItsRemoval() {
    log.getMembersBuilder(0).setState(Member.State.STATE_LEAVING);

    MemberPlan plan = createPlan(Map.of(NodeRole.SOURCE, 3));

    assertThat(plan.getRemovedIds()).containsExactly("source-0");
    assertThat(plan.countAddedNodes(NodeRole.SOURCE)).isEqualTo(1);
  }

  @Test
  void refusesAnInvalidChangeAndAnOutdatedFile() {
    assertThatThrownBy(() -> createPlan(Map.of(), "sink-1", "sink-2"))
        .hasMessageContaining("[sink-0, sink-1] form a pair");
    assertThatThrownBy(() -> createPlan(Map.of(), "processor-0"))
        .hasMessageContaining("no such source or sink");
    assertThatThrownBy(() -> createPlan(Map.of(NodeRole.SOURCE, -1)))
        .hasMessageContaining("at least 2 sources, found -1");

    log.addMembers(Member.newBuilder().setId("source-7"));
    assertThatThrownBy(() -> createPlan(Map.of()))
        .hasMessageContaining("cluster.yaml lacks source-7");
  }

  @Test
  void addsNoNodeWhileTheZonesOfTheFileAreNotTheRecordedOnes() {
    log.getMembersBuilder(0).setZone("eu-a");

    assertThatThrownBy(() -> createPlan(Map.of(NodeRole.SOURCE, 4)))
        .hasMessageContaining("has source-0 in zone '', but the cluster has recorded 'eu-a'");
    assertThat(createPlan(Map.of(NodeRole.SOURCE, 2)).getRemovedIds()).containsExactly("source-2");
  }

  private MemberPlan createPlan(Map<NodeRole, Integer> nodeCounts, String... removedIds) {
    return new MemberPlan(
        config,
        log.build(),
        new ResizeRequest(nodeCounts, List.of(removedIds), Map.of(), 7400, List.of()));
  }
}
