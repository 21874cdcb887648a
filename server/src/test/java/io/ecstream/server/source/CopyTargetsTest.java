package io.ecstream.server.source;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.config.ClusterConfig;
import io.ecstream.config.NodeConfig;
import io.ecstream.config.NodeRole;
import io.ecstream.config.Settings;
import io.ecstream.core.model.Feature;
import io.ecstream.core.model.Job;
import io.ecstream.server.runtime.Network;
import io.ecstream.server.runtime.PeerMonitor;
import io.ecstream.server.wire.NodeMessage;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

class CopyTargetsTest {
  private boolean areSourcesConnected;
  private final Network network =
      new Network() {
        @Override
        public boolean send(String nodeId, NodeMessage message) {
          return isConnected(nodeId);
        }

        @Override
        public boolean isConnected(String nodeId) {
          return areSourcesConnected || nodeId.startsWith("sink");
        }
      };

  @Test
  void neverKeepsBothCopiesOnOneOfSeveralHosts() {
    assertThat(selectTarget("a", "b", "c", "a")).isEqualTo("sink-0");
    assertThat(selectTarget("a", "b", "a", "a")).isEqualTo("source-1");
  }

  @Test
  void usesTheStandbySinkOfASingleHost() {
    assertThat(selectTarget("a", "a", "a", "a")).isEqualTo("sink-1");
  }

  @Test
  void sharesCopiesBetweenTheOnlyOtherSourceAndTheCurrentStandby() {
    areSourcesConnected = true;
    CopyTargets targets = createTargets("a", "b", "c", "d");
    CopyTargets.Target first = targets.selectTarget(null, 0);
    first.unconfirmedBytes = 100_000;
    assertThat(targets.selectTarget(null, 0).nodeId).isEqualTo("source-1");

    first.unconfirmedBytes = 300_000;
    assertThat(targets.selectTarget(null, 0).nodeId).isEqualTo("sink-1");

    targets.recordDriver("sink-1");
    assertThat(targets.selectTarget(null, 0).nodeId).isEqualTo("sink-0");
  }

  /** Returns the target of source-0 while source-1 is down. */
  private String selectTarget(String... hosts) {
    return createTargets(hosts).selectTarget(null, 0).nodeId;
  }

  private CopyTargets createTargets(String... hosts) {
    List<NodeConfig> nodes =
        List.of(
            createNode("source-0", NodeRole.SOURCE, hosts[0]),
            createNode("source-1", NodeRole.SOURCE, hosts[1]),
            createNode("sink-0", NodeRole.SINK, hosts[2]),
            createNode("sink-1", NodeRole.SINK, hosts[3]));
    Job job = Job.withDefaults(List.of(new Feature("x", 0, 1)));
    ClusterConfig config =
        new ClusterConfig("test", job, 1, 0, List.of(), Settings.DEFAULTS, null, nodes);
    return new CopyTargets("source-0", config, new PeerMonitor(network), 0);
  }

  private static NodeConfig createNode(String id, NodeRole role, String host) {
    return new NodeConfig(id, role, host + ":1", null, null, null, Path.of(id), null);
  }
}
