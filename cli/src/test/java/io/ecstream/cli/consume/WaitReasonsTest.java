package io.ecstream.cli.consume;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.client.ClientConfig;
import io.ecstream.client.TlsFiles;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WaitReasonsTest {
  @Test
  void namesAnUnusableTlsFileInsteadOfTheCluster(@TempDir Path directory) {
    Path missingFile = directory.resolve("ca.pem");
    ClientConfig config =
        new ClientConfig(List.of(), List.of("127.0.0.1:1"))
            .withTls(new TlsFiles(missingFile, missingFile, missingFile));

    assertThat(new WaitReasons(config).findReason()).contains("TLS", missingFile.toString());
  }
}
