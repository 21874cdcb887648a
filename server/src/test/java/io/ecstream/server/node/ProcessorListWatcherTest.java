package io.ecstream.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.config.ClusterConfig;
import io.ecstream.config.ClusterConfigFile;
import io.ecstream.config.NodeConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ProcessorListWatcherTest {
  private static final String CONFIG =
      """
      format_version: 1
      cluster_id: test
      code: {data_pieces: 1, parity_pieces: 0}
      job: {features: [{name: x}]}
      nodes:
        - {id: controller-0, data_directory: controller-0, role: controller, address: "127.0.0.1:7000"}
        - {id: controller-1, data_directory: controller-1, role: controller, address: "127.0.0.1:7001"}
        - {id: controller-2, data_directory: controller-2, role: controller, address: "127.0.0.1:7002"}
        - {id: source-0, data_directory: source-0, role: source, address: "127.0.0.1:7010", api_address: "127.0.0.1:7110"}
        - {id: source-1, data_directory: source-1, role: source, address: "127.0.0.1:7011", api_address: "127.0.0.1:7111"}
        - {id: sink-0, data_directory: sink-0, role: sink, address: "127.0.0.1:7020", api_address: "127.0.0.1:7120"}
        - {id: sink-1, data_directory: sink-1, role: sink, address: "127.0.0.1:7021", api_address: "127.0.0.1:7121"}
        - {id: processor-0, data_directory: processor-0, role: processor, address: "127.0.0.1:7030", group: 0}
      """;

  @TempDir Path directory;

  @Test
  void reloadsTheZonesOfTheControllers() throws IOException {
    Path file = directory.resolve("cluster.yaml");
    ProcessorListWatcher watcher =
        new ProcessorListWatcher(
            file, ClusterConfigFile.read(Files.writeString(file, labelNodes("old-"))));
    Files.writeString(file, labelNodes("new-"));

    assertThat(watcher.findChange()).isPresent();

    assertThat(watcher.listControllers())
        .extracting(NodeConfig::zone)
        .containsExactly("new-0", "new-1", "new-2");
  }

  /** Each node is in the zone of its index, but the first sink in the third zone. */
  private static String labelNodes(String prefix) {
    String secondProcessor =
        "  - {id: processor-1, data_directory: processor-1, role: processor, address: '127.0.0.1:7031', group: 1}";
    return (CONFIG + secondProcessor)
        .replaceAll("\\{id: (\\w+)-(\\d),", "{id: $1-$2, zone: " + prefix + "$2,")
        .replace("sink-0, zone: " + prefix + "0", "sink-0, zone: " + prefix + "2");
  }

  @Test
  void acceptsAProcessorAtTheAddressOfARemovedSource() throws IOException {
    Path file = directory.resolve("cluster.yaml");
    ClusterConfig config =
        ClusterConfigFile.read(
            Files.writeString(
                file,
                CONFIG
                    + "  - {id: source-2, data_directory: source-2, role: source, address: '127.0.0.1:7012', api_address: '127.0.0.1:7112'}"));
    Files.writeString(
        file,
        CONFIG
            + "  - {id: processor-1, data_directory: processor-1, role: processor, address: '127.0.0.1:7012', group: 1}");

    assertThat(new ProcessorListWatcher(file, config).findChange().orElseThrow())
        .extracting(NodeConfig::id)
        .containsExactly("processor-0", "processor-1");
  }
}
