package io.ecstream.server.node;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LogRotatorTest {
  @Test
  void keepsOneOlderFileWhileTheDescriptorStaysOpen(@TempDir Path directory) throws IOException {
    Path logFile = directory.resolve("node.log");
    LogRotator rotator = new LogRotator(logFile, 5);
    try (PrintStream output = new PrintStream(Files.newOutputStream(logFile, CREATE, APPEND))) {
      for (String text : new String[] {"oldest", "old", "er!", "new"}) {
        output.print(text);
        rotator.rotateIfOversized();
      }
    }

    assertThat(directory.resolve("node.log.1")).hasContent("older!");
    assertThat(logFile).hasContent("new");
  }
}
