package io.ecstream.launcher;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.config.ClusterConfig;
import io.ecstream.config.ClusterConfigFile;
import io.ecstream.core.model.Feature;
import io.ecstream.core.model.Job;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClientConfigsTest {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({"admin.key, admin.key", "admin.key client.key, client.key", "ca.key, client.key"})
  void selectsTheLeastPrivilegedKeyThatTheMachineHas(String fileNames, String expectedName)
      throws IOException {
    Job job = Job.withDefaults(List.of(new Feature("a", 0, 1)));
    Path configFile =
        LocalCluster.create(directory, new ClusterSpec(job, 1, new CodeParameters(1, 0)))
            .getConfigFile();
    Files.writeString(configFile, "tls_directory: tls\n", StandardOpenOption.APPEND);
    Path tlsDirectory = Files.createDirectory(directory.resolve("tls"));
    for (String name : fileNames.split(" ", -1)) {
      Files.createFile(tlsDirectory.resolve(name));
    }
    ClusterConfig config = ClusterConfigFile.read(configFile);

    assertThat(Objects.requireNonNull(ClientConfigs.create(config).tls()).privateKey())
        .hasFileName(expectedName);
  }
}
