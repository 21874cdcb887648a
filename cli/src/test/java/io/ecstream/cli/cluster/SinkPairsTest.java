package io.ecstream.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ecstream.bench.measure.MetricsSnapshot;
import io.ecstream.config.ClusterConfig;
import io.ecstream.config.NodeRole;
import io.ecstream.launcher.LocalCluster;
import io.ecstream.launcher.MonitoringClient;
import io.ecstream.protocol.v1.ResultsGrpc;
import io.ecstream.protocol.v1.SubscribeRequest;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The commands on a real cluster with two sink pairs. */
@Tag("process")
class SinkPairsTest {
  private static final String CONFIG = " --config cluster/cluster.yaml ";
  private static final int EVENT_COUNT = 6000;

  @TempDir Path directory;

  @AfterEach
  void stopCluster() throws Exception {
    openCluster().stop();
  }

  @Test
  void deliversTheResultsOfAllPairsInOrderAfterARestartAndWithASinkOfEachDown() throws Exception {
    CommandRunner runner = new CommandRunner(directory);
    Files.writeString(directory.resolve("job.yaml"), "features: [{name: x}, {name: y}]");
    writeEvents();
    runner.runSuccessfully(
        "cluster start cluster --job job.yaml --processors 3 --code 2+1 --sinks 4");
    runner.runSuccessfully("subscription create" + CONFIG + "depot --stream s3");
    runner.runSuccessfully("produce" + CONFIG + "--rate 3000 events.csv");
    runner.runSuccessfully("consume" + CONFIG + "--output results.csv --count " + EVENT_COUNT / 2);
    ClusterConfig config = openCluster().getConfig();
    for (String sinkId : config.getNodeIds(NodeRole.SINK)) {
      assertThat(countDecodedBatches(config, sinkId)).as(sinkId).isPositive();
    }
    assertClientWithoutMergeIsRefused(config);

    runner.runSuccessfully("cluster stop cluster");
    runner.runSuccessfully("cluster start cluster");
    openCluster().killNodes(List.of("sink-0", "sink-3"));
    runner.runSuccessfully("consume" + CONFIG + "--output results.csv --count " + EVENT_COUNT);
    runner.runSuccessfully(
        "consume" + CONFIG + "--subscription depot --output depot.csv --count " + EVENT_COUNT);

    runner.runSuccessfully("replay --job job.yaml --input events.csv --results results.csv");
    List<String> results = Files.readAllLines(directory.resolve("results.csv"));
    assertThat(results).hasSize(1 + EVENT_COUNT);
    assertThat(Files.readAllLines(directory.resolve("depot.csv")))
        .isEqualTo(results.stream().filter(line -> line.matches(".*,(s3|stream),.*")).toList());
  }

  private static void assertClientWithoutMergeIsRefused(ClusterConfig config) {
    String address = Objects.requireNonNull(config.getNode("sink-0").apiAddress());
    ManagedChannel channel =
        Grpc.newChannelBuilder(address, InsecureChannelCredentials.create()).build();
    try {
      SubscribeRequest request = SubscribeRequest.newBuilder().setSubscription("default").build();
      assertThatThrownBy(() -> ResultsGrpc.newBlockingStub(channel).subscribe(request).next())
          .hasMessageContainingAll("UNIMPLEMENTED", "accepts_sink_pairs");
    } finally {
      channel.shutdownNow();
    }
  }

  private static double countDecodedBatches(ClusterConfig config, String sinkId)
      throws IOException {
    return MetricsSnapshot.scrapeNode(new MonitoringClient(config), config.getNode(sinkId))
        .samples()
        .getOrDefault("ecstream_sink_dispatched_batches_total", 0.0);
  }

  private void writeEvents() throws IOException {
    Random random = new Random(1);
    StringBuilder rows = new StringBuilder("stream,event_id,label,x,y\n");
    for (int id = 0; id < EVENT_COUNT; id++) {
      double x = random.nextGaussian();
      rows.append(
          "s%d,%d,%d,%s,%s\n"
              .formatted(random.nextInt(10), id, x > 0 ? 1 : 0, x, random.nextDouble()));
    }
    Files.writeString(directory.resolve("events.csv"), rows);
  }

  private LocalCluster openCluster() {
    return LocalCluster.open(directory.resolve("cluster"));
  }
}
