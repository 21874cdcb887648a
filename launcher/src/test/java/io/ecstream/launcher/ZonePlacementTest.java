package io.ecstream.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ecstream.config.ClusterConfig;
import io.ecstream.config.ClusterConfigFile;
import io.ecstream.config.Members;
import io.ecstream.config.NodeConfig;
import io.ecstream.config.NodeRole;
import io.ecstream.config.ZoneRules;
import io.ecstream.core.model.Feature;
import io.ecstream.core.model.Job;
import io.ecstream.protocol.v1.MemberList;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The first letter of a host names its zone. Each written file has passed the zone rules. */
class ZonePlacementTest {
  private static final Job JOB = Job.withDefaults(List.of(new Feature("a", 0, 1)));

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({"a1 b1 c1", "a1 a2 b1 b2 c1 c2", "a1 a2 a3 a4 b1 c1", "a1 b1 c1 d1 e1"})
  void placesEveryCountOfMembersSoThatTheFirstOnesSufficeAlone(String hosts) throws IOException {
    for (int sourceCount : List.of(2, 3, 4, 16)) {
      for (int sinkCount : List.of(2, 4, 8)) {
        ClusterConfig config = writeConfig(hosts, Map.of(), "8+2", 30, sourceCount, sinkCount);
        List<NodeConfig> firstMembers =
            Stream.of(NodeRole.SOURCE, NodeRole.SINK)
                .flatMap(role -> config.getNodes(role).stream().limit(2))
                .toList();

        assertThat(ZoneRules.findMemberError(firstMembers)).as("%d sources", sourceCount).isEmpty();
        Files.delete(directory.resolve("cluster.yaml"));
      }
    }
  }

  @ParameterizedTest
  @CsvSource({
    "a1 a2 a3 b1 b2 b3 c1 c2 c3, 2+1, 12, a b c a",
    "a1 b1 c1, 8+2, 20, a b",
    "a1 b1 c1, 8+4, 12, abc",
    "a1 a2 b1 b2 c1 c2, 8+2, 20, abc abc"
  })
  void keepsAGroupInOneZoneUnlessItIsAloneOrAHostWouldExceedItsParity(
      String hosts, String code, int processorCount, String expectedZones) throws IOException {
    ClusterConfig config = writeConfig(hosts, Map.of(), code, processorCount, 2, 2);

    assertThat(listGroupZones(config)).containsExactly(expectedZones.split(" ", -1));
  }

  @ParameterizedTest
  @CsvSource({"a1 a2 a3 b1 b2 b3 c1 c2 c3, 2+1, 12", "a1 a2 b1 b2 c1 c2, 8+2, 60"})
  void leavesNoRiskIfTheHostsSuffice(String hosts, String code, int processorCount)
      throws IOException {
    assertThat(HostPlacement.findRisks(writeConfig(hosts, Map.of(), code, processorCount, 4, 4)))
        .isEmpty();
  }

  @Test
  void usesOnlyTheHostsOfARole() throws IOException {
    ClusterConfig config =
        writeConfig(
            "a1 a2 b1 b2 c1 c2", Map.of(NodeRole.SOURCE, List.of("b2", "c2")), "2+1", 3, 2, 2);

    assertThat(config.getNodes(NodeRole.SOURCE))
        .extracting(NodeConfig::getHost)
        .containsExactly("b2", "c2");
  }

  @Test
  void refusesHostsThatAllowNoSafeLayout() {
    assertThatThrownBy(() -> writeConfig("a1 a2 b1", Map.of(), "2+1", 6, 2, 2))
        .hasMessageContaining("zones [a, b], but a cluster needs at least 3");
    assertThatThrownBy(() -> writeConfig("a1 b1 c1", Map.of(), "8+2", 10, 2, 2))
        .hasMessageContaining("zone a would leave 6 processors, but code 8+2 needs 8");
    assertRefused(NodeRole.CONTROLLER, "a1 a2 b1", "controllers are in the zones [a, b]");
    assertRefused(NodeRole.SOURCE, "a1 a2", "all sources are in zone a");
    assertRefused(NodeRole.SINK, "a1 a2", "[sink-0, sink-1] form a pair in zone a");
    assertRefused(NodeRole.SINK, "a1 b1", "sources and sinks are only in the zones [a, b]");
    assertRefused(NodeRole.SINK, "a1 d1", "host d1 is in no zone");
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void refusesAnEditedFileWithAMissingOrContradictoryZone() throws IOException {
    writeConfig("a1 b1 c1", Map.of(), "2+1", 3, 2, 2);
    Path file = directory.resolve("cluster.yaml");
    String text = Files.readString(file);

    for (Map.Entry<String, String> edit :
        Map.of(
                "", "node controller-0 has no zone",
                "zone: d, ", "host a1 has controller-0 in zone d and source-0 in zone a",
                "zone: a b, ", "node controller-0: zone 'a b' must be 1 to 63 letters")
            .entrySet()) {
      Files.writeString(file, text.replaceFirst("zone: a, ", edit.getKey()));
      assertThatThrownBy(() -> ClusterConfigFile.read(file)).hasMessageContaining(edit.getValue());
    }
  }

  @Test
  void addsMembersInTheZonesThatLackThem() throws IOException {
    ClusterConfig config = writeConfig("a1 b1 c1", Map.of(), "2+1", 3, 2, 2);
    ResizeRequest request =
        new ResizeRequest(
            Map.of(NodeRole.SOURCE, 2, NodeRole.SINK, 4),
            List.of("source-0"),
            Map.of(NodeRole.SOURCE, List.of("b2", "a2"), NodeRole.SINK, List.of("a1", "a2", "c1")),
            7400,
            parseLocations("a2 b2"));

    ClusterConfig extended = addMembers(config, request);

    assertThat(extended.getNode("source-2").getHost()).isEqualTo("a2");
    assertThat(extended.getSinkPairs().getLast())
        .extracting(NodeConfig::zone)
        .containsExactly("a", "c");
  }

  @Test
  void refusesToMoveAHostToAnotherZoneInAResize() throws IOException {
    ClusterConfig config = writeConfig("a1 b1 c1", Map.of(), "2+1", 3, 2, 2);
    ResizeRequest request =
        new ResizeRequest(
            Map.of(NodeRole.SOURCE, 3),
            List.of(),
            Map.of(),
            7400,
            List.of(new Location("a1", "b")));

    assertThatThrownBy(() -> addMembers(config, request))
        .hasMessageContaining("has it in another zone");
  }

  @Test
  void replacesAHostInItsZoneOrInASafeOne() throws IOException {
    writeConfig("a1 b1 c1", Map.of(), "2+1", 3, 2, 2);

    assertThat(HostReplacement.replaceHost(directory, "a1", "new", null).getMovedNodes())
        .extracting(NodeConfig::zone)
        .containsOnly("a");
    assertThatThrownBy(() -> HostReplacement.replaceHost(directory, "new", "b2", "b"))
        .hasMessageContaining("a cluster needs at least 3");
    assertThat(HostReplacement.replaceHost(directory, "new", "d1", "d").getMovedNodes())
        .extracting(NodeConfig::zone)
        .containsOnly("d");
  }

  @Test
  void resizesTheProcessorsOfALocalClusterOnlySafely() throws Exception {
    LocalCluster.create(
        directory, new ClusterSpec(JOB, 6, new CodeParameters(2, 1), 2, 2, List.of(), false, 3));

    resizeProcessors(12);
    assertThat(listGroupZones(LocalCluster.open(directory).getConfig()))
        .containsExactly("zone-0", "zone-1", "zone-2", "zone-0");
    assertThatThrownBy(() -> resizeProcessors(3))
        .hasMessageContaining(
            "after this change, the loss of zone zone-0 would leave 0 processors");
    assertThat(LocalCluster.open(directory).getConfig().getProcessorGroups()).hasSize(4);
  }

  private void resizeProcessors(int count) throws IOException, InterruptedException {
    new ClusterResizer(directory)
        .resizeCluster(
            new ResizeRequest(
                Map.of(NodeRole.PROCESSOR, count), List.of(), Map.of(), 7400, List.of()),
            _ -> {});
  }

  private static ClusterConfig addMembers(ClusterConfig config, ResizeRequest request) {
    MemberList log = MemberList.newBuilder().addAllMembers(Members.listMembers(config)).build();
    NodePlacement ports = HostPlacement.extendCluster(config, request.roleHosts(), 7400);
    return new MemberPlan(config, log, request)
        .addNodes(ZonePlacement.extendCluster(ports, config, request, request.removedIds()));
  }

  private void assertRefused(NodeRole role, String roleHosts, String expectedMessage) {
    Map<NodeRole, List<String>> hosts = Map.of(role, List.of(roleHosts.split(" ", -1)));
    assertThatThrownBy(() -> writeConfig("a1 a2 b1 c1", hosts, "2+1", 3, 2, 2))
        .hasMessageContaining(expectedMessage);
  }

  private static List<String> listGroupZones(ClusterConfig config) {
    List<String> groupZones = new ArrayList<>();
    for (List<String> ids : config.getProcessorGroups().values()) {
      List<String> zones = ZoneRules.listZones(ids.stream().map(config::getNode).toList());
      groupZones.add(String.join("", zones.stream().sorted().toList()));
    }
    return groupZones;
  }

  private static List<Location> parseLocations(String hosts) {
    return Stream.of(hosts.split(" ", -1))
        .map(host -> new Location(host, host.substring(0, 1)))
        .toList();
  }

  private ClusterConfig writeConfig(
      String hosts,
      Map<NodeRole, List<String>> roleHosts,
      String codeText,
      int processorCount,
      int sourceCount,
      int sinkCount)
      throws IOException {
    CodeParameters code = CodeParameters.parse(codeText);
    NodePlacement ports = new HostPlacement(List.of(), Map.of(), 7400, null);
    ConfigGenerator.writeConfig(
        new ClusterDirectory(directory),
        new ClusterSpec(JOB, processorCount, code, sourceCount, sinkCount, List.of(), false),
        new ZonePlacement(ports, parseLocations(hosts), roleHosts, code, processorCount),
        null);
    return ClusterConfigFile.read(directory.resolve("cluster.yaml"));
  }
}
