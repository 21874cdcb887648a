package io.ecstream.architecture;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the shell blocks of docs/operations.md with a stub for {@code ecstream}. */
@Tag("process")
class BackupProcedureTest {
  private static final Pattern SHELL_BLOCK = Pattern.compile("```sh\n(.*?)```", Pattern.DOTALL);

  @TempDir Path directory;

  @BeforeEach
  void createBackupAndChangeData() throws Exception {
    Files.createDirectory(directory.resolve("prod"));
    Files.writeString(directory.resolve("prod/log-0"), "before");
    assertThat(runBlock("tar --create", 0)).isZero();
    Files.writeString(directory.resolve("prod/log-0"), "after");
    Files.writeString(directory.resolve("prod/log-1"), "after");
  }

  @Test
  void aRestoreLeavesNoFileFromAfterTheBackup() throws Exception {
    assertThat(runBlock("tar --extract", 0)).isZero();
    assertThat(directory.resolve("prod/log-0")).hasContent("before");
    assertThat(directory.resolve("prod/log-1")).doesNotExist();
  }

  @Test
  void aBackupHasTheFilesBehindASymbolicLink() throws Exception {
    Path volume = Files.createDirectory(directory.resolve("volume"));
    Path dataDirectory = Files.createSymbolicLink(directory.resolve("prod/data"), volume);
    Files.writeString(volume.resolve("log-0"), "before");
    assertThat(runBlock("tar --create", 0)).isZero();
    Files.delete(volume.resolve("log-0"));

    assertThat(runBlock("tar --extract", 0)).isZero();
    assertThat(dataDirectory.resolve("log-0")).hasContent("before");
  }

  @Test
  void aRestoreChangesNothingIfTheStopFails() throws Exception {
    assertThat(runBlock("tar --extract", 1)).isNotZero();
    assertThat(directory.resolve("prod/log-0")).hasContent("after");
  }

  @Test
  void aBackupKeepsTheEarlierArchiveIfTheStopFails() throws Exception {
    Path archive = directory.resolve("prod.tar.gz");
    byte[] expectedBytes = Files.readAllBytes(archive);
    assertThat(runBlock("tar --create", 1)).isNotZero();
    assertThat(archive).hasBinaryContent(expectedBytes);
  }

  /** Returns the exit code of the block that contains {@code text}. */
  private int runBlock(String text, int stopExitCode) throws IOException, InterruptedException {
    String block =
        SHELL_BLOCK
            .matcher(Files.readString(Path.of("../docs/operations.md")))
            .results()
            .map(match -> match.group(1))
            .filter(candidate -> candidate.contains(text))
            .findFirst()
            .orElseThrow();
    String stub = "ecstream() { [[ $2 != stop ]] || return " + stopExitCode + "; }\n";
    return new ProcessBuilder("bash", "-c", stub + block)
        .directory(directory.toFile())
        .start()
        .waitFor();
  }
}
