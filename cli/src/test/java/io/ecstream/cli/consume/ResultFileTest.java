package io.ecstream.cli.consume;

import static io.ecstream.cli.consume.OutputFixture.ROWS;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ecstream.cli.csv.ResultFormat;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ResultFileTest {
  @TempDir Path directory;

  @Test
  void continuesAfterAKillAtEveryByte() throws IOException {
    String complete = joinRows(ROWS.size());
    for (int position = 0; position <= ROWS.size(); position++) {
      int syncedLength = position == 0 ? 0 : joinRows(position).length();
      for (int length = syncedLength; length <= complete.length(); length++) {
        assertThat(continueFile(complete.substring(0, length), position)).isEqualTo(complete);
      }
    }
  }

  @Test
  void rewritesUnsyncedRowsThatAPowerLossZeroed() throws IOException {
    String damaged = joinRows(1) + "1,0,0,\"" + "\0".repeat(30) + ",0.25\n" + ROWS.get(3);

    assertThat(continueFile(damaged, 1)).isEqualTo(joinRows(4));
    assertThat(continueFile("\0".repeat(joinRows(0).length()), 0)).isEqualTo(joinRows(4));
    assertThat(continueFile(joinRows(0) + "\0".repeat(4096), 0)).isEqualTo(joinRows(4));
  }

  @Test
  void refusesAFileThatStartsWithZeros() {
    assertRefusal("\0".repeat(4096), 0, "not the header");
    assertRefusal("\0".repeat(32_768) + "CD001", 0, "not the header");
    assertRefusal("\0".repeat(4096) + ROWS.get(3), 4, "not the header");
  }

  @Test
  void acceptsAnUncommittedRowWithAnUnescapedFormula() throws IOException {
    assertThat(continueFile(joinRows(2).replace("'=", "="), 0))
        .isEqualTo(joinRows(4).replace("'=", "="));
  }

  @Test
  void dropsATornLineEvenIfNothingFollows() throws IOException {
    assertThat(continueFile(joinRows(4) + "4,2,2,\"e", 4)).isEqualTo(joinRows(4));
  }

  @Test
  void startsANewFileAtThePosition() throws IOException {
    assertThat(continueFile("", 3)).isEqualTo(joinRows(0) + ROWS.get(3));
  }

  @Test
  void refusesAFileThatDoesNotFitAndLeavesItUnchanged() {
    assertRefusal("my notes", 0, "not the header");
    assertRefusal(
        joinRows(1) + "1,0", 3, "offsets 0 to 0, but the subscription continues at offset 3");
    assertRefusal(joinRows(0) + ROWS.get(3), 1, "offsets 3 to 3");
    assertRefusal(joinRows(1) + ROWS.get(3), 0, "does not have offset 1");
    assertRefusal(joinRows(4) + "4,1,1,e,14,0,0.5\n", 3, "the cluster has only 4 results");
    assertRefusal(joinRows(2).replace("0.5", "0.6") + "2,1", 0, "differs from the cluster's");
    assertRefusal(joinRows(2).replace("'=b", "x"), 1, "remove its rows from offset 1 on");
  }

  private void assertRefusal(String content, int position, String expectedMessage) {
    assertThatThrownBy(() -> continueFile(content, position))
        .hasMessageContainingAll("does not fit subscription 'default'", expectedMessage);
    assertThat(directory.resolve("results.csv")).hasBinaryContent(content.getBytes(UTF_8));
  }

  private String continueFile(String content, int position) throws IOException {
    Path file = Files.writeString(directory.resolve("results.csv"), content);
    OutputPaths paths = OutputPaths.forFile(file);
    Files.deleteIfExists(paths.stateFile());
    try (OutputState state = OutputState.open(paths, OutputFixture.OWNER);
        ResultFile output =
            ResultFile.open(
                state, OutputFixture.createSubscription(position), ResultFormat.DEFAULT)) {
      OutputFixture.writeRows(output, position, ROWS.size());
    }
    return Files.readString(file);
  }

  private static String joinRows(int rowCount) {
    return OutputFixture.joinRows(0, rowCount);
  }
}
