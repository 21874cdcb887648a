package io.ecstream.cli.kafka;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

final class KafkaOptionsTest {
  @ParameterizedTest
  @ValueSource(strings = {"UTF-16", "UTF-16LE", "ISO-8859-1"})
  void refusesPropertiesThatAreNotUtf8(String charsetName, @TempDir Path directory)
      throws IOException {
    String comment = charsetName.equals("ISO-8859-1") ? "# K\u00f6ln\n" : "";
    Path file =
        Files.writeString(
            directory.resolve("kafka.properties"),
            comment + "security.protocol=SSL\n",
            Charset.forName(charsetName));

    try (KafkaOptions options =
        CommandLine.populateCommand(
            new KafkaOptions(),
            "--bootstrap-server=127.0.0.1:1",
            "--topic=events",
            "--kafka-config=" + file)) {
      assertThatThrownBy(options::createClients)
          .hasMessage("--kafka-config %s is not UTF-8 text; save it as UTF-8", file);
    }
  }
}
