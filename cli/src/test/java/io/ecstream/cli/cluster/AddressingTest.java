package io.ecstream.cli.cluster;

import static io.ecstream.cli.CommandResult.runForFailure;
import static io.ecstream.cli.CommandResult.runSuccessfully;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.ecstream.cli.SmallCluster;
import io.ecstream.launcher.ClusterSpec;
import io.ecstream.launcher.CodeParameters;
import io.ecstream.launcher.LocalCluster;
import java.io.IOException;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("process")
class AddressingTest {
  @TempDir Path directory;

  @Test
  void initRefusesAnUnderscoreInAHostNameAndWritesNothing() throws IOException {
    Path jobFile = Files.writeString(directory.resolve("job.yaml"), "features: [{name: x}]");
    Path clusterDirectory = directory.resolve("cluster");

    assertThat(runForFailure("cluster", "init", clusterDirectory, "--job", jobFile, "--hosts=db_1"))
        .contains("reject the host 'db_1'");
    assertThat(clusterDirectory).doesNotExist();
  }

  @Test
  void commandsReachAClusterOnTheIpv6Loopback() throws IOException {
    assumeTrue(NetworkInterface.getByInetAddress(InetAddress.ofLiteral("::1")) != null);
    Path configFile =
        LocalCluster.create(
                directory, new ClusterSpec(SmallCluster.JOB, 1, new CodeParameters(1, 0)))
            .getConfigFile();
    Files.writeString(
        configFile,
        Files.readString(configFile)
            .replaceAll("['\"]?127\\.0\\.0\\.1:(\\d+)['\"]?", "'[::1]:$1'"));
    assertThat(configFile).content().contains("[::1]").doesNotContain("127.0.0.1");
    Path input =
        Files.writeString(
            directory.resolve("in.csv"), "stream,event_id,label,x,y\ndepot,7,1,2,3\n");
    try {
      runSuccessfully("cluster", "start", directory);
      runSuccessfully("produce", "--config", directory, input);
      Path output = directory.resolve("out.csv");
      runSuccessfully("consume", "--config", directory, "--until-end", "--output", output);
      assertThat(output).content().contains("depot,7");
    } finally {
      runSuccessfully("cluster", "stop", directory);
    }
  }
}
