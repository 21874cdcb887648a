package io.ecstream.cli.consume;

import static io.ecstream.cli.consume.OutputFixture.HEADER;
import static io.ecstream.cli.consume.OutputFixture.OWNER;
import static io.ecstream.cli.consume.OutputFixture.ROWS;
import static io.ecstream.cli.consume.OutputFixture.commitRows;
import static io.ecstream.cli.consume.OutputFixture.createSubscription;
import static io.ecstream.cli.consume.OutputFixture.joinRows;
import static io.ecstream.cli.consume.OutputFixture.writeRows;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.hash.Hashing;
import io.ecstream.cli.csv.ResultFormat;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.stream.LongStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Another program changes the file of {@code --output}, during a run or between two. */
class ChangedFileTest {
  enum Change {
    MOVE,
    MOVE_AND_CREATE,
    DELETE,
    TRUNCATE,
    TRUNCATE_TO_HEADER,
    TRUNCATE_TO_FIRST_ROW
  }

  private interface FileAction {
    void applyAction(ResultFile output) throws IOException;
  }

  private static final int BOOT_HASH_OFFSET = 12;

  private final Path directory;
  private final Path file;
  private final OutputPaths paths;

  ChangedFileTest(@TempDir Path directory) throws IOException {
    this.directory = directory;
    this.file = directory.resolve("results.csv");
    this.paths = OutputPaths.forFile(file);
  }

  @ParameterizedTest
  @EnumSource
  void commitsNothingAfterAChangeAndRefusesUntilTheFileIsBack(Change change) throws IOException {
    runWriter(
        0,
        output -> {
          writeRows(output, 0, 2);
          commitRows(output);
          writeRows(output, 2, 3);
          applyChange(change);

          assertRowsAreSaved(output::confirmDelivery, joinRows(0, 3));
          assertRowsAreSaved(() -> writeRows(output, 3, 4), joinRows(0, 3));
          assertRowsAreSaved(output::finishFile, joinRows(0, 3));
        });
    Files.delete(paths.recoveryFile());
    assertRowsAreSaved(() -> runWriter(2, _ -> {}), joinRows(0, 3));

    Files.copy(paths.recoveryFile(), file, StandardCopyOption.REPLACE_EXISTING);
    runWriter(2, output -> writeRows(output, 2, 4));
    assertThat(Files.readString(file)).isEqualTo(joinRows(0, 4));
  }

  /** The change falls between the check that precedes a write, and the write. */
  @ParameterizedTest
  @EnumSource
  void detectsAChangeThatRacesWithAWrite(Change change) throws IOException {
    runWriter(
        0,
        output -> {
          writeRows(output, 0, 3);
          commitRows(output);
          applyChange(change);

          assertRowsAreSaved(
              () -> output.appendRows(ROWS.get(3).getBytes(UTF_8), 4, ""), joinRows(0, 4));
          assertRowsAreSaved(output::confirmDelivery, joinRows(0, 4));
        });

    assertThatThrownBy(() -> runWriter(3, _ -> {}))
        .hasMessageContaining(paths.recoveryFile().toString());
  }

  @ParameterizedTest
  @EnumSource
  void refusesAChangeAfterAKill(Change change) throws IOException {
    runWriter(0, ChangedFileTest::commitThreeRows);
    applyChange(change);

    assertRowsAreSaved(() -> runWriter(3, _ -> {}), joinRows(0, 3));
    assertThat(Files.exists(file)).isEqualTo(change != Change.MOVE && change != Change.DELETE);
  }

  @Test
  void refusesAMovedFileThatHasOnlyUncommittedRows() throws IOException {
    runWriter(0, output -> writeRows(output, 0, 1));
    applyChange(Change.MOVE);

    // The row was never synced, and the cluster sends it again.
    assertRowsAreSaved(() -> runWriter(0, _ -> {}), HEADER);
  }

  @Test
  void keepsTheRowsOfAnEarlierRecoveryAndSavesTheSameRowsOnce() throws IOException {
    runWriter(0, ChangedFileTest::commitThreeRows);
    applyChange(Change.DELETE);
    assertRowsAreSaved(() -> runWriter(3, _ -> {}), joinRows(0, 3));
    try (OutputState state = OutputState.open(paths, OWNER)) {
      state.clearRows(3);
    }
    runWriter(
        3,
        output -> {
          writeRows(output, 3, 4);
          commitRows(output);
        });
    applyChange(Change.DELETE);

    Path secondFile = directory.resolve(".results.csv.recovered.1");
    for (int attempt = 0; attempt < 2; attempt++) {
      assertThatThrownBy(() -> runWriter(4, _ -> {})).hasMessageContaining(secondFile.toString());
    }
    assertThat(Files.readString(paths.recoveryFile())).isEqualTo(joinRows(0, 3));
    assertThat(Files.readString(secondFile)).isEqualTo(joinRows(3, 4));
    assertThat(directory.toFile().list()).hasSize(3);
  }

  @ParameterizedTest
  @EnumSource(names = {"MOVE", "MOVE_AND_CREATE", "DELETE"})
  void startsANewFileAfterAFinishedOneWasMoved(Change change) throws IOException {
    finishThreeRows();
    applyChange(change);

    runWriter(3, output -> writeRows(output, 3, 4));
    assertThat(Files.readString(file)).isEqualTo(joinRows(3, 4));
    assertThat(paths.recoveryFile()).doesNotExist();
  }

  /** The moved file has the offsets 1 and 2, which the restored cluster sends again. */
  @ParameterizedTest
  @EnumSource(names = {"MOVE", "MOVE_AND_CREATE", "DELETE"})
  void startsNoNewFileBelowTheEndOfAFinishedOne(Change change) throws IOException {
    finishThreeRows();
    applyChange(change);

    for (int attempt = 0; attempt < 2; attempt++) {
      assertThatThrownBy(() -> runWriter(1, _ -> {}))
          .hasMessageContainingAll("restore from a backup", "--first-offset 1");
    }
    Files.writeString(file, joinRows(0, 1));
    runWriter(1, output -> writeRows(output, 1, 4));
    assertThat(Files.readString(file)).isEqualTo(joinRows(0, 4));
  }

  /** A copy that preceded the truncation can lack the last rows. */
  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.MATCH_ALL, names = "TRUNCATE.*")
  void refusesAFinishedFileThatWasTruncated(Change change) throws IOException {
    finishThreeRows();
    applyChange(change);

    assertRowsAreSaved(() -> runWriter(3, _ -> {}), joinRows(0, 3));
  }

  @Test
  void leavesAFileWithUncommittedRowsOfAnEarlierRunUnfinished() throws IOException {
    runWriter(0, output -> writeRows(output, 0, 2));
    runWriter(
        0,
        output -> {
          writeRows(output, 0, 1);
          commitRows(output);
          output.finishFile();
        });
    applyChange(Change.MOVE);

    assertRowsAreSaved(() -> runWriter(1, _ -> {}), joinRows(0, 2));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void continuesAFileThatWasCutToThePositionOfARestoredCluster(int position) throws IOException {
    runWriter(0, ChangedFileTest::commitThreeRows);
    Files.writeString(file, joinRows(0, position));

    runWriter(position, output -> writeRows(output, position, 4));
    assertThat(Files.readString(file)).isEqualTo(joinRows(0, 4));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void rewritesTheUncommittedRowsThatAPowerLossZeroed(int position) throws IOException {
    runWriter(0, output -> writeRows(output, 0, 4));
    simulateReboot();
    Files.writeString(file, joinRows(0, position) + "\0".repeat(100));

    runWriter(position, output -> writeRows(output, position, 4));
    assertThat(Files.readString(file)).isEqualTo(joinRows(0, 4));
  }

  @Test
  void savesOnlyTheSyncedRowsAfterAPowerLoss() throws IOException {
    runWriter(
        0,
        output -> {
          commitThreeRows(output);
          writeRows(output, 3, 4);
        });
    simulateReboot();
    applyChange(Change.DELETE);

    assertRowsAreSaved(() -> runWriter(3, _ -> {}), joinRows(0, 3));
  }

  @Test
  void savesWholeRowsAcrossTheEndOfTheRingBuffer() throws IOException {
    String suffix = ",0,0," + "s".repeat(1 << 20) + ",1,,0.5\n";
    runWriter(
        0,
        output -> {
          for (int offset = 0; offset < 70; offset++) {
            output.writeRows((offset + suffix).getBytes(UTF_8), offset + 1, "");
          }
          applyChange(Change.TRUNCATE);
          assertThatThrownBy(output::verifyOutput).hasMessageContaining("recent rows are saved");
        });

    List<String> lines = Files.readAllLines(paths.recoveryFile());
    assertThat(lines.stream().skip(1).map(line -> Long.valueOf(line.replace(suffix.strip(), ""))))
        .isEqualTo(LongStream.range(15, 70).boxed().toList());
  }

  @Test
  void ignoresTheStateOfAnotherSubscription() throws IOException {
    runWriter(0, ChangedFileTest::commitThreeRows);
    applyChange(Change.MOVE);

    try (OutputState state =
        OutputState.open(paths, new OutputOwner("cluster", "default", 7, null))) {
      ResultFile.open(state, createSubscription(1), ResultFormat.DEFAULT).close();
    }
    assertThat(Files.readString(file)).isEqualTo(HEADER);
  }

  @Test
  void keepsTheStateBesideTheTargetOfASymbolicLink() throws IOException {
    Path link = Files.createSymbolicLink(directory.resolve("link.csv"), file);

    assertThat(OutputPaths.forFile(link).stateFile()).isEqualTo(paths.stateFile());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void opensTheStateOfAnEarlierRelease(int version) throws IOException {
    writeEarlierState(version, 4, 0);
    Files.writeString(file, joinRows(0, 3));
    runWriter(3, output -> writeRows(output, 3, 4));
    assertThat(Files.readString(file)).isEqualTo(joinRows(0, 4));

    Files.delete(file);
    writeEarlierState(version, 2, 0);
    assertRowsAreSaved(() -> runWriter(2, _ -> {}), joinRows(0, 3));
    writeEarlierState(version, 3, -1);
    assertRowsAreSaved(() -> runWriter(3, _ -> {}), joinRows(0, 3));

    writeEarlierState(version, 3, 0);
    runWriter(3, output -> writeRows(output, 3, 4));
    assertThat(Files.readString(file)).isEqualTo(joinRows(3, 4));
  }

  @Test
  void refusesAStateOfAnUnknownVersion() throws IOException {
    Files.write(paths.stateFile(), ByteBuffer.allocate(4).putInt(3).array());

    assertThatThrownBy(() -> runWriter(0, _ -> {})).hasMessageContaining("format version 3");
  }

  /**
   * Writes the state of a closed output with three rows. In version 2, the first row is in a
   * shifted ring buffer, and the others follow that buffer.
   */
  private void writeEarlierState(int version, long committedOffset, long inode) throws IOException {
    byte[] content = joinRows(0, 3).getBytes(UTF_8);
    int ringLength = version == 1 ? content.length : joinRows(0, 1).length();
    int ringOrigin = version == 1 ? 0 : 1000;
    ByteBuffer fields = ByteBuffer.allocate(4096).putInt(version);
    fields.putLong(
        Hashing.farmHashFingerprint64().hashString("cluster\ndefault\n0", UTF_8).asLong());
    fields.putLong(0).putLong(inode).putLong(committedOffset).putLong(3).putLong(content.length);
    if (version == 2) {
      fields.putLong(content.length).putLong(0).putLong(ringLength).putLong(ringOrigin);
      fields.put(new byte[40]);
    }
    fields.putInt(content.length).put(content);
    Files.write(paths.stateFile(), fields.array());
    try (RandomAccessFile state = new RandomAccessFile(paths.stateFile().toFile(), "rw")) {
      state.seek(4096 + ringOrigin);
      state.write(content, 0, ringLength);
      state.seek(4096 + (64 << 20));
      state.write(content, ringLength, content.length - ringLength);
    }
  }

  /** Unless {@code action} finishes the file, this leaves the files as a kill does. */
  private void runWriter(int position, FileAction action) throws IOException {
    try (OutputState state = OutputState.open(paths, OWNER);
        ResultFile output =
            ResultFile.open(state, createSubscription(position), ResultFormat.DEFAULT)) {
      action.applyAction(output);
    }
  }

  private static void commitThreeRows(ResultFile output) throws IOException {
    writeRows(output, 0, 3);
    commitRows(output);
  }

  private void finishThreeRows() throws IOException {
    runWriter(
        0,
        output -> {
          commitThreeRows(output);
          output.finishFile();
        });
  }

  private void applyChange(Change change) throws IOException {
    switch (change) {
      case MOVE, MOVE_AND_CREATE -> Files.move(file, directory.resolve("results.csv.1"));
      case DELETE -> Files.delete(file);
      case TRUNCATE -> Files.writeString(file, "");
      case TRUNCATE_TO_HEADER -> Files.writeString(file, HEADER);
      case TRUNCATE_TO_FIRST_ROW -> Files.writeString(file, joinRows(0, 1));
    }
    if (change == Change.MOVE_AND_CREATE) {
      Files.createFile(file);
    }
  }

  private void simulateReboot() throws IOException {
    try (RandomAccessFile state = new RandomAccessFile(paths.stateFile().toFile(), "rw")) {
      state.seek(BOOT_HASH_OFFSET);
      state.writeLong(1);
    }
  }

  private void assertRowsAreSaved(ThrowingCallable call, String expectedContent)
      throws IOException {
    assertThatThrownBy(call)
        .hasMessageContainingAll(
            directory.resolve(".results.csv.recovered").toString(),
            "--first-offset",
            "--output-directory");
    assertThat(Files.readString(paths.recoveryFile())).isEqualTo(expectedContent);
  }
}
