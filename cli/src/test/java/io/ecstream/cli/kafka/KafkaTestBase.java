package io.ecstream.cli.kafka;

import io.ecstream.cli.SmallCluster;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Starts a real broker and a real cluster, which all nested cases of a subclass share. */
@Timeout(600)
abstract class KafkaTestBase {
  @RegisterExtension static final SmallCluster cluster = KafkaFixture.cluster;

  @BeforeAll
  static void startServers(@TempDir Path directory) throws Exception {
    KafkaFixture.startServers(directory);
  }

  @AfterAll
  static void stopServers() {
    KafkaFixture.stopServers();
  }
}
