package io.ecstream.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.ecstream.client.AdminClient;
import io.ecstream.client.Producer;
import io.ecstream.config.ClusterConfig;
import io.ecstream.launcher.ClientConfigs;
import io.ecstream.launcher.LocalCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** {@code produce} with the {@code client} certificate, on a cluster that has an input of 0.2.0. */
@Timeout(300)
class LegacyInputCertificateTest {
  @TempDir Path directory;

  @BeforeEach
  void removeFeatureThroughApi() throws Exception {
    Files.writeString(directory.resolve("job.yaml"), "features: [{name: x}, {name: y}]");
    new CommandRunner(directory)
        .runSuccessfully("cluster start cluster --job job.yaml --processors 1 --code 1+0 --tls");
    ClusterConfig config = LocalCluster.open(directory.resolve("cluster")).getConfig();
    try (Producer producer = Producer.open(ClientConfigs.create(config), "csv-0");
        AdminClient admin = new AdminClient(ClientConfigs.createAdmin(config))) {
      // A cursor of format version 1.
      producer.commitCursor(ByteString.fromHex("01" + "00".repeat(40)));
      admin.updateJob("features: [{name: y}]", 0);
    }
  }

  @AfterEach
  void stopCluster() throws Exception {
    LocalCluster.open(directory.resolve("cluster")).stop();
  }

  @Test
  void refusesAnUnknownInputThatLacksAFirstFeature() throws Exception {
    Files.writeString(directory.resolve("events.csv"), "event_id,y\n1,5\n");

    CommandRunner runner = new CommandRunner(directory);
    assertThat(runner.runExpectingFailure("produce --config cluster events.csv"))
        .contains("inputs that ecstream 0.2.0 sent");

    runner.runSuccessfully("producer delete --config cluster csv-0.2.0-inputs");
    runner.runSuccessfully("produce --config cluster events.csv");
  }
}
