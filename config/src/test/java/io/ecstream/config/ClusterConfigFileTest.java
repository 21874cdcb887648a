package io.ecstream.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import io.ecstream.core.plan.Plan;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClusterConfigFileTest {
  private static final String VALID_TEXT =
      """
      format_version: 1
      cluster_id: test
      code: {data_pieces: 1, parity_pieces: 1}
      settings: {backlog.max_bytes: 64MiB, plan: coded}
      job: {features: [{name: a}]}
      nodes:
        - {id: c0, role: controller, address: 'localhost:1', raft_address: 'localhost:2', data_directory: c0}
        - {id: c1, role: controller, address: 'localhost:3', raft_address: 'localhost:4', data_directory: c1}
        - {id: c2, role: controller, address: 'localhost:5', raft_address: 'localhost:6', data_directory: c2}
        - {id: s0, role: source, address: '[::1]:7', api_address: '[::1]:8', data_directory: data/s0}
        - {id: s1, role: source, address: 'localhost:9', api_address: 'localhost:10', data_directory: /var/s1}
        - {id: k0, role: sink, address: 'localhost:11', api_address: 'localhost:12', data_directory: k0}
        - {id: k1, role: sink, address: 'localhost:13', api_address: 'localhost:14', data_directory: k1}
        - {id: p0, role: processor, group: 0, address: '127.0.0.2:15', data_directory: p0}
        - {id: p1, role: processor, group: 0, address: '127.0.0.2:16', data_directory: p1}
      """;

  @TempDir Path directory;

  @Test
  void resolvesPathsAgainstTheFileAndAppliesDefaults() throws IOException {
    ClusterConfig config = readConfig(VALID_TEXT);

    assertThat(config.getNode("s0").dataDirectory()).isEqualTo(directory.resolve("data/s0"));
    assertThat(config.getNode("s1").dataDirectory()).isEqualTo(Path.of("/var/s1"));
    assertThat(config.subscriptions()).containsExactly("default");
    assertThat(config.settings().maxBacklogBytes()).isEqualTo(64 << 20);
    assertThat(config.settings().plan()).isEqualTo(Plan.CODED);
    assertThat(config.settings().maxHedgeDelay()).isEqualTo(Settings.DEFAULTS.maxHedgeDelay());
  }

  @Test
  void readsAndWritesTheOptionsOfSubscriptions() throws IOException {
    ClusterConfig config =
        readConfig(
            VALID_TEXT
                + "subscriptions: [all, {name: a, unlabelled_only: true, shards: 4},"
                + " {name: b, streams: ['no'], stream_prefixes: [nl-], max_lag: 5000000000}]");
    Path file = directory.resolve("written.yaml");
    ClusterConfigFile.write(config, file);

    assertThat(ClusterConfigFile.read(file)).isEqualTo(config);
    assertThat(config.subscriptions()).containsExactly("all", "a", "b");
    assertThat(config.subscriptionOptions().values())
        .extracting(
            options -> options.getFilter().getUnlabelledOnly(),
            options -> SubscriptionRequests.countEntries(options.getFilter()),
            options -> options.getMaxLag(),
            options -> options.getShardCount())
        .containsExactly(tuple(true, 0, 0L, 4), tuple(false, 2, 5_000_000_000L, 0));
    assertThatThrownBy(() -> readConfig(VALID_TEXT + "subscriptions: [{name: a, shards: 0}]"))
        .hasMessageContaining("1 to 256, found 0");
    assertThatThrownBy(() -> readConfig(VALID_TEXT + "subscriptions: [{name: a, streams: []}]"))
        .hasMessageContaining("subscriptions[0].streams");
    assertThatThrownBy(() -> readConfig(VALID_TEXT + "subscriptions: [{name: a, max_lag: -1}]"))
        .hasMessageContainingAll("subscriptions[0]", "max_lag must be");
  }

  @Test
  void writesAFileThatReadsBackEqualAndCanBeMoved() throws IOException {
    ClusterConfig config = readConfig(VALID_TEXT + "tls_directory: tls\nsubscriptions: [a, 'no']");
    Path file = directory.resolve("written.yaml");

    ClusterConfigFile.write(config, file);

    assertThat(ClusterConfigFile.read(file)).isEqualTo(config);
    Path otherDirectory = Files.createDirectory(directory.resolve("other"));
    ClusterConfig moved =
        ClusterConfigFile.read(Files.move(file, otherDirectory.resolve("c.yaml")));
    assertThat(moved.tlsDirectory()).isEqualTo(otherDirectory.resolve("tls"));
    assertThat(moved.getNode("s0").dataDirectory()).isEqualTo(otherDirectory.resolve("data/s0"));
    assertThat(moved.getNode("s1").dataDirectory()).isEqualTo(Path.of("/var/s1"));
  }

  @Test
  void writesAnAddedNodeWithThePathFormOfItsRole() throws IOException {
    Path file = directory.resolve("rewritten.yaml");
    Files.writeString(file, VALID_TEXT.replace("/var/s1", "../volume/s1"));
    ClusterConfig config = ClusterConfigFile.read(file);
    List<NodeConfig> nodes = new ArrayList<>(config.nodes());
    Path dataDirectory = config.getNode("s1").dataDirectory().resolveSibling("s2");
    nodes.add(
        new NodeConfig(
            "s2", NodeRole.SOURCE, "localhost:17", "localhost:18", null, dataDirectory, null));

    ClusterConfigFile.rewriteFile(config.withNodes(nodes), file);

    assertThat(ClusterConfigFile.read(file)).isEqualTo(config.withNodes(nodes));
    assertThat(Files.readString(file)).contains(" data/s0", " ../volume/s1", " ../volume/s2");
  }

  @Test
  void requiresTlsBeyondLoopbackUnlessPlaintextIsAllowed() throws IOException {
    String text = VALID_TEXT.replace("localhost:12", "sink.example:12");

    assertThatThrownBy(() -> readConfig(text))
        .hasMessageContaining("sink.example:12 is not a loopback address");
    assertThatThrownBy(() -> readConfig(text + "allow_plaintext: false"))
        .hasMessageContaining("requires mutual TLS");
    assertThat(readConfig(text + "tls_directory: tls").tlsDirectory()).isNotNull();
    assertThat(readConfig(text + "allow_plaintext: true").tlsDirectory()).isNull();
  }

  @Test
  void acceptsAnUnderscoreInAProcessorHostOnlyWithoutTls() throws IOException {
    String text = VALID_TEXT.replace("127.0.0.2", "worker_1");

    assertThat(readConfig(text + "allow_plaintext: true").getNode("p0").getHost())
        .isEqualTo("worker_1");
    assertThatThrownBy(() -> readConfig(text + "tls_directory: tls"))
        .hasMessageContaining("reject the host 'worker_1'");
  }

  @Test
  void aListenHostReplacesOnlyTheBoundHostAndRequiresTlsBeyondLoopback() throws IOException {
    String text = VALID_TEXT.replace("id: s1,", "id: s1, listen_host: '::',");
    assertThatThrownBy(() -> readConfig(text)).hasMessageContaining("[::]:9 is not a loopback");

    Path file = directory.resolve("written.yaml");
    ClusterConfigFile.write(readConfig(text + "tls_directory: tls"), file);

    NodeConfig node = ClusterConfigFile.read(file).getNode("s1");
    assertThat(node.getListenAddresses()).containsExactly("[::]:9", "[::]:10");
    assertThat(node.getAddresses()).containsExactly("localhost:9", "localhost:10");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          format_version: 1 | format_version: 2  | line 1: format_version: this release reads version 1
          data_pieces: 1    | data_pieces: 17    | code 17+1 is not supported
          parity_pieces: 1  | parity_pieces: 5   | code 1+5 is not supported
          parity_pieces: 1  | parity_pieces: 2   | group 0 has 2 processors, but code 1+2 needs 3
          id: p1            | id: p0             | node id 'p0' is used twice
          id: p1            | id: ../p1          | node id '../p1' must be
          id: p1            | id: admin          | node id 'admin' is reserved
          127.0.0.2:16      | 127.0.0.2:15       | 127.0.0.2:15 is used twice
          127.0.0.2:16      | 127.0.0.2          | line 15: nodes[8].address: expected host:port
          127.0.0.2:16      | 127.0.0.2:70000    | port from 1 to 65535
          localhost:10      | db_1:10            | node s1: gRPC and TLS reject the host 'db_1'
          id: p1            | "id: p1, listen_host: 'a:1'" | listen_host 'a:1' must be a host name
          directory: p1     | directory: p0      | belongs to another node
          "group: 0,"       | ""                 | a processor must have the key group
          - {id: c2         | "# "               | exactly 3 controllers, found 2
          - {id: s1         | "# "               | at least 2 sources, found 1
          - {id: k1         | "# "               | even number of at least 2 sinks, found 1
          - {id: p          | "# "               | at least one group
          64MiB             | 1000               | backlog.max_bytes is 1000, but must be at least 144000
          plan: coded       | plan: fast         | line 4: settings.plan: expected one of coded
          plan: coded       | plans: coded       | line 4: settings: unknown key 'plans'
          {name: a}         | {nam: a}           | line 5: job.features[0]: unknown key 'nam'
          """)
  void refusesAnInvalidConfiguration(String original, String replacement, String expectedMessage) {
    assertThatThrownBy(() -> readConfig(VALID_TEXT.replace(original, replacement)))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining("cluster.yaml")
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void appliesSettingAssignments() {
    Settings settings =
        SettingsFormat.applyAssignments(
            Settings.DEFAULTS, List.of("backlog.max_bytes=3GiB", "hedge.max_delay_ms=7"));

    assertThat(settings.maxBacklogBytes()).isEqualTo(3L << 30);
    assertThat(settings.maxHedgeDelay()).isEqualTo(Duration.ofMillis(7));
    for (String invalid : List.of("plan", "x=1", "backlog.max_bytes=99999999TiB")) {
      assertThatThrownBy(() -> SettingsFormat.applyAssignments(settings, List.of(invalid)))
          .hasMessageStartingWith("setting '" + invalid + "'");
    }
  }

  @Test
  void parsesTheLargestBacklogAsItIsWritten() {
    Settings settings =
        SettingsFormat.applyAssignments(Settings.DEFAULTS, List.of("backlog.max_bytes=1048576TiB"));
    String writtenValue =
        String.valueOf(SettingsFormat.toDocument(settings).get("backlog.max_bytes"));

    assertThat(SettingsFormat.parseByteCount(writtenValue)).isEqualTo(1L << 60);
  }

  private ClusterConfig readConfig(String text) throws IOException {
    return ClusterConfigFile.read(Files.writeString(directory.resolve("cluster.yaml"), text));
  }
}
