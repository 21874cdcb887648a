package io.ecstream.cli.csv;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Changes a file that is larger than the read-ahead buffers after it was opened. */
class OverwrittenInputTest {
  private static final int LINE_COUNT = 2_000_000;

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(ints = {0, LINE_COUNT, 2 * LINE_COUNT})
  void failsIfTheFileIsOverwritten(int newLineCount) throws IOException {
    Path file = Files.writeString(directory.resolve("events.csv"), "1,2\n".repeat(LINE_COUNT));
    try (TextInput input = TextInput.open(file, UTF_8)) {
      Files.writeString(file, "3,4\n".repeat(newLineCount));
      assertThatThrownBy(() -> input.reader().transferTo(Writer.nullWriter()))
          .hasMessageContaining("events.csv was overwritten or truncated");
    }
  }

  @Test
  void readsTheOpenFileAgainAfterItWasDeleted() throws IOException {
    Path file = Files.writeString(directory.resolve("events.csv"), "1,2\n".repeat(LINE_COUNT));
    try (TextInput input = TextInput.open(file, UTF_8)) {
      Files.delete(file);
      input.reopenInput(UTF_8).close();
      try (TextInput secondInput = input.reopenInput(UTF_8)) {
        assertThat(secondInput.reader().lines().count()).isEqualTo(LINE_COUNT);
      }
      assertThat(input.reader().lines().count()).isEqualTo(LINE_COUNT);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reportsThatARenamedFileWithAWriterMayGrow(boolean hasCopyAtPath) throws Exception {
    Path file = Files.writeString(directory.resolve("events.csv"), "x,y\n1,71");
    try (Writer writer = Files.newBufferedWriter(file, StandardOpenOption.APPEND);
        TextInput input = TextInput.open(file, UTF_8)) {
      input.reader().transferTo(Writer.nullWriter());
      Path archive = Files.move(file, directory.resolve("events.csv.1"));
      if (hasCopyAtPath) {
        Files.copy(archive, file);
      }
      assertThat(Objects.requireNonNull(input.file()).mayGrow()).isTrue();
      writer.write("5\n");
    }
  }

  @Test
  void readsAFileThatGrowsAndIsThenReplacedByARename() throws IOException {
    Path file = Files.writeString(directory.resolve("events.csv"), "1,2\n".repeat(LINE_COUNT));
    try (TextInput input = TextInput.open(file, UTF_8)) {
      Files.writeString(file, "1,2\n", StandardOpenOption.APPEND);
      Path next = Files.writeString(directory.resolve("next.csv"), "3,4\n");
      Files.move(next, file, StandardCopyOption.ATOMIC_MOVE);
      assertThat(input.reader().lines().filter("1,2"::equals).count()).isEqualTo(LINE_COUNT + 1);
    }
  }
}
