package io.ecstream.cli.consume;

import static io.ecstream.cli.consume.ResultFileTest.ROWS;
import static io.ecstream.cli.consume.ResultFileTest.createSubscription;
import static io.ecstream.cli.consume.ResultFileTest.joinRows;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ecstream.cli.csv.ResultFormat;
import io.ecstream.protocol.v1.Subscription;
import io.ecstream.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RotationRecoveryTest extends RotationFixture {
  @ParameterizedTest
  @CsvSource({"results.csv.1, false", "results.csv.1.gz, false", "results.csv-20270108, true"})
  void restoresTheRowsThatACopyLacks(String copyName, boolean deletesFile) throws Exception {
    Files.writeString(directory.resolve("results.csv.2"), joinRows(0) + "9" + COMPLETE);
    Files.writeString(directory.resolve("another-subscription.csv"), COMPLETE);
    Files.writeString(directory.resolve("results.csv-audit"), COMPLETE + "4,1,1,e,14,0,0.5\n");
    for (int length = joinRows(1).length(), rowCount = 1; length <= COMPLETE.length(); length++) {
      rowCount += length == joinRows(Math.min(rowCount + 1, 4)).length() ? 1 : 0;
      writeCopy(copyName, COMPLETE.substring(0, length));
      writeRows(output -> eraseFile(output, deletesFile));

      assertThat(completeRotation(4)).isEqualTo(4);
      assertThat(Files.exists(file) ? Files.readString(file) : "")
          .isEqualTo(
              rowCount == 4 ? "" : joinRows(0) + COMPLETE.substring(joinRows(rowCount).length()));
    }
  }

  @ParameterizedTest
  @CsvSource({
    "results.csv-b, results.csv-b",
    "results.csv-b, results.csv-b.1.gz",
    "results.csv-2, results.csv-2-20270108"
  })
  void ignoresTheFilesOfAnotherOutput(String otherOutput, String otherFile) throws Exception {
    OutputState.open(directory.resolve(otherOutput)).close();
    writeCopy(otherFile, COMPLETE);
    writeCopy("results.csv-20270108", joinRows(2));
    writeRows(_ -> Files.writeString(file, ""));

    assertThat(completeRotation(4)).isEqualTo(4);
    assertThat(file).hasContent(joinRows(0) + ROWS.get(2) + ROWS.get(3));
  }

  @Test
  @ExpectedFailure("a redirected output has no state file, and looks like a later copy")
  void ignoresTheRedirectedOutputOfAnotherSubscription() throws Exception {
    writeCopy("results.csv-b", COMPLETE);
    writeCopy("results.csv.1", joinRows(2));
    writeRows(_ -> Files.writeString(file, ""));

    assertThat(completeRotation(4)).isEqualTo(4);
    assertThat(file).hasContent(joinRows(0) + ROWS.get(2) + ROWS.get(3));
  }

  @Test
  void ignoresAnotherOutputThatIsASymbolicLink() throws Exception {
    writeCopy("target.csv", COMPLETE);
    Path link = Files.createSymbolicLink(directory.resolve("results.csv-b"), Path.of("target.csv"));
    OutputState.open(link).close();
    writeCopy("results.csv.1", joinRows(2));
    writeRows(_ -> Files.writeString(file, ""));

    assertThat(completeRotation(4)).isEqualTo(4);
    assertThat(file).hasContent(joinRows(0) + ROWS.get(2) + ROWS.get(3));
  }

  @Test
  void repeatsARestorationThatWasKilled() throws Exception {
    String expected = joinRows(0) + ROWS.get(2) + ROWS.get(3);
    writeCopy("results.csv.1", joinRows(2));
    writeRows(_ -> Files.writeString(file, expected.substring(0, expected.length() - 5)));

    completeRotation(4);
    assertThat(file).hasContent(expected);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repeatsNoRestorationWhoseFileWasRenamedAfterAKill(boolean deletesFile) throws Exception {
    writeCopy("results.csv.1", joinRows(2));
    writeRows(output -> eraseFile(output, deletesFile));
    completeRotation(4);
    Files.move(file, directory.resolve("archive.csv"));

    assertThat(completeRotation(4)).isEqualTo(4);
    assertThat(file).doesNotExist();
  }

  @Test
  void restoresRowsAcrossTheEndOfTheRingBuffer() throws Exception {
    String padding = "s".repeat(1 << 20);
    StringBuilder expected = new StringBuilder(joinRows(0));
    try (OutputState state = OutputState.open(file);
        ResultFile output = openOutput(state, 0)) {
      for (int offset = 0; offset < 66; offset++) {
        String row = offset + ",0,0," + padding + ",1,1,0.5\n";
        if (offset == 62) {
          Files.copy(file, directory.resolve("results.csv.1"));
        }
        expected.append(offset >= 62 ? row : "");
        output.tryWriteRows(row.getBytes(UTF_8), offset + 1);
      }
    }
    Files.writeString(file, "");

    completeRotation(66);
    assertThat(Files.readString(file).contentEquals(expected)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void savesTheRecentRowsAndFailsOnceIfNoCopyIsFound(boolean deletesFile) throws Exception {
    writeRows(output -> eraseFile(output, deletesFile));

    assertThatThrownBy(() -> completeRotation(4))
        .hasMessageContainingAll("truncated or deleted", "recovered-");
    try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, "recovered-*")) {
      assertThat(Files.readString(files.iterator().next())).isEqualTo(COMPLETE);
    }
    assertThat(completeRotation(4)).isEqualTo(4);
  }

  @Test
  void restoresNoUnsyncedRowsAfterAPowerLoss() throws Exception {
    writeCopy("results.csv.1", joinRows(1));
    writeRows(_ -> Files.writeString(file, ""));
    overwriteState(BOOT_HASH_OFFSET, 1);

    assertThatThrownBy(() -> completeRotation(4)).hasMessageContaining("recovered-");
    assertThat(file).isEmptyFile();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void skipsTheUncommittedRowsOfARenamedFile(boolean isCompressed) throws Exception {
    writeRows(_ -> Files.move(file, directory.resolve("archive.csv")));
    if (isCompressed) {
      Files.delete(directory.resolve("archive.csv"));
      writeCopy("results.csv.1.gz", COMPLETE);
    }
    assertThat(completeRotation(1)).isEqualTo(4);
  }

  @Test
  void dropsTheTornRowOfARenamedFile() throws Exception {
    Path archive = directory.resolve("archive.csv");
    writeRows(_ -> Files.move(Files.writeString(file, joinRows(3) + "3,1"), archive));

    assertThat(completeRotation(1)).isEqualTo(3);
    assertThat(Files.readString(archive)).isEqualTo(joinRows(3));
  }

  @Test
  void refusesAFileInAnotherDirectoryOnlyIfItMayHaveUncommittedRows() throws Exception {
    Path archive = Files.createDirectory(directory.resolve("old")).resolve("results.csv");
    writeRows(_ -> Files.move(file, archive));

    assertThatThrownBy(() -> completeRotation(1))
        .hasMessageContainingAll("from offset 1", "Move it back", ".results.csv.state");
    assertThat(completeRotation(4)).isEqualTo(4);
    overwriteState(BOOT_HASH_OFFSET, 1);
    assertThatThrownBy(() -> completeRotation(4)).hasMessageContaining("Move it back");
  }

  @Test
  void ignoresAnEarlierCopyOfAFileThatWasMovedWhileItWasOpen() throws Exception {
    Path archive = Files.createDirectory(directory.resolve("old")).resolve("results.csv");
    writeCopy("results.csv.backup", joinRows(1));
    writeRows(
        output -> {
          Files.move(file, archive);
          output.finishWrites();
        });

    assertThat(completeRotation(4)).isEqualTo(4);
    assertThat(file).doesNotExist();
  }

  @Test
  void ignoresTheStateOfAnotherClusterOrSubscriptionOrOfALaterPosition() throws Exception {
    writeRows(_ -> Files.move(file, directory.resolve("results.csv.1")));

    assertThat(completeRotation("other", createSubscription(1))).isOne();
    Subscription recreated = createSubscription(1).toBuilder().setCreationToken(7).build();
    assertThat(completeRotation("cluster", recreated)).isOne();
    assertThat(completeRotation(0)).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoresOnlyTheRowsBelowThePositionOfARestoredCluster(boolean deletesFile) throws Exception {
    writeCopy("results.csv.1", joinRows(1));
    writeRows(
        output -> {
          output.recordCommit(4);
          eraseFile(output, deletesFile);
        });

    assertThat(completeRotation(3)).isEqualTo(3);
    assertThat(file).hasContent(joinRows(0) + ROWS.get(1) + ROWS.get(2));
  }

  @Test
  void savesTheRecentRowsOfATruncatedFileAfterARestoreOfTheCluster() throws Exception {
    writeRows(
        output -> {
          output.recordCommit(4);
          eraseFile(output, /* deletesFile= */ false);
        });

    assertThatThrownBy(() -> completeRotation(3)).hasMessageContaining("recovered-");
    assertThat(completeRotation(3)).isEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(strings = {"results.csv.1", "old/results.csv"})
  void skipsNoResultForRowsThatARestoreOfTheClusterHasDiscarded(String archiveName)
      throws Exception {
    Files.createDirectory(directory.resolve("old"));
    writeRows(
        output -> {
          output.recordCommit(4);
          Files.move(file, directory.resolve(archiveName));
        });

    assertThat(completeRotation(3)).isEqualTo(3);
    assertThat(file).doesNotExist();
  }

  @Test
  void keepsTheStateOfAFileThatIsTruncatedWhileItIsOpened() throws Exception {
    writeCopy("results.csv.1", joinRows(3));
    writeRows(_ -> Files.writeString(file, ""));
    try (OutputState state = OutputState.open(file)) {
      assertThat(ResultFile.tryOpen(file, state, createSubscription(4), ResultFormat.DEFAULT))
          .isNull();
    }
    completeRotation(4);
    assertThat(file).hasContent(joinRows(0) + ROWS.get(3));
  }

  @ParameterizedTest
  @CsvSource({"0, false", "1, true"})
  void countsOnlyAFileWithRowsAsACopy(int rowCount, boolean expected) throws Exception {
    writeCopy("results.csv.1", joinRows(rowCount));
    writeRows(_ -> {});
    try (OutputState state = OutputState.open(file)) {
      assertThat(new ArchiveFinder(state, createSubscription(4)).hasCopy()).isEqualTo(expected);
    }
  }

  @Test
  void refusesAStateOfAnUnknownVersion() throws Exception {
    overwriteState(0, 3L << 32);
    assertThatThrownBy(() -> completeRotation(0)).hasMessageContaining("format version 3");
  }

  @Test
  void restoresTheRowsAfterATruncationThatKeepsTheHeader() throws Exception {
    writeCopy("results.csv.1", joinRows(3));
    writeRows(_ -> Files.writeString(file, joinRows(0)));

    assertThat(completeRotation(4)).isEqualTo(4);
    assertThat(Files.readString(file)).isEqualTo(joinRows(0) + ROWS.get(3));
  }

  @Test
  void skipsTheUncommittedRowsOfACopyAfterATruncationThatKeepsTheHeader() throws Exception {
    writeCopy("results.csv.1", joinRows(3));
    writeRows(_ -> Files.writeString(file, joinRows(0)));

    assertThat(completeRotation(1)).isEqualTo(3);
  }

  @ParameterizedTest
  @CsvSource({"'', false", "'', true", "0, false", "notes, true"})
  void savesTheRecentRowsIfTheyCannotBeRestoredAfterTheHeader(String suffix, boolean hasCopy)
      throws Exception {
    if (hasCopy) {
      writeCopy(suffix.isEmpty() ? "other-name.csv" : "results.csv.1", joinRows(3));
    }
    writeRows(_ -> Files.writeString(file, joinRows(0) + suffix));

    assertThatThrownBy(() -> completeRotation(4)).hasMessageContaining("recovered-");
    assertThat(Files.readString(file)).isEqualTo(joinRows(0) + suffix);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void continuesAFileWhoseUncommittedRowsAPowerLossZeroed(int position) throws Exception {
    try (OutputState state = OutputState.open(file);
        ResultFile output = openOutput(state, 0)) {
      output.tryWriteRows(String.join("", ROWS).getBytes(UTF_8), 4);
    }
    Files.writeString(file, joinRows(position) + "\0".repeat(20));
    overwriteState(BOOT_HASH_OFFSET, 1);

    assertThat(completeRotation(position)).isEqualTo(position);
    assertThat(Files.readString(file)).startsWith(joinRows(position));
  }

  @Test
  void restoresTheCommittedRowsAfterAPowerLoss() throws Exception {
    try (OutputState state = OutputState.open(file);
        ResultFile output = openOutput(state, 0)) {
      output.tryWriteRows(String.join("", ROWS.subList(0, 3)).getBytes(UTF_8), 3);
      assertThat(output.confirmDelivery()).isEqualTo(3);
      output.tryWriteRows(ROWS.get(3).getBytes(UTF_8), 4);
    }
    writeCopy("results.csv.1", joinRows(1));
    Files.writeString(file, "");
    overwriteState(BOOT_HASH_OFFSET, 1);
    overwriteState(4096 + joinRows(3).length(), -1);

    assertThat(completeRotation(3)).isEqualTo(3);
    assertThat(Files.readString(file)).isEqualTo(joinRows(0) + ROWS.get(1) + ROWS.get(2));
  }

  @Test
  void restoresMoreRowsThanTheRingBufferHoldsAcrossARestart() throws Exception {
    String padding = "s".repeat(1 << 20);
    Path expected = Files.writeString(directory.resolve("expected"), joinRows(0));
    for (int position : new int[] {0, 50}) {
      try (OutputState state = OutputState.open(file);
          ResultFile output = openOutput(state, position)) {
        for (int offset = position; offset < position + 50; offset++) {
          byte[] row = (offset + ",0,0," + padding + ",1,1,0.5\n").getBytes(UTF_8);
          if (offset == 2) {
            Files.copy(file, directory.resolve("results.csv.1"));
          }
          Files.write(expected, offset >= 2 ? row : new byte[0], StandardOpenOption.APPEND);
          output.tryWriteRows(row, offset + 1);
        }
      }
    }
    Files.writeString(file, "");

    assertThat(completeRotation(100)).isEqualTo(100);
    assertThat(Files.mismatch(file, expected)).isEqualTo(-1);
  }

  @Test
  void skipsTheUncommittedRowsOfAFileThatIsRenamedAfterItsRestoration() throws Exception {
    restoreLastThreeRows();
    Files.move(file, directory.resolve("results.csv.2"));

    assertThat(completeRotation(3)).isEqualTo(4);
  }

  @Test
  void restoresTheRowsOfAFileThatIsTruncatedAfterItsRestoration() throws Exception {
    restoreLastThreeRows();
    writeCopy("results.csv.2", joinRows(0) + ROWS.get(1));
    Files.writeString(file, "");

    assertThat(completeRotation(3)).isEqualTo(3);
    assertThat(Files.readString(file)).isEqualTo(joinRows(0) + ROWS.get(2) + ROWS.get(3));
  }

  @Test
  @ExpectedFailure("the end of a copy in another directory is unknown")
  void restoresTheRowsThatACopyInAnotherDirectoryLacks() throws Exception {
    Files.createDirectory(directory.resolve("old"));
    writeCopy("old/results.csv.1", joinRows(3));
    writeRows(output -> eraseFile(output, false));

    assertThat(completeRotation(4)).isEqualTo(4);
    assertThat(Files.readString(file)).isEqualTo(joinRows(0) + ROWS.get(3));
  }

  @Test
  @ExpectedFailure("a deletion between two runs cannot be distinguished from a move")
  void restoresTheRowsOfAFileThatWasDeletedBetweenTwoRuns() throws Exception {
    writeCopy("results.csv.1", joinRows(3));
    writeRows(_ -> {});
    Files.delete(file);

    assertThat(completeRotation(4)).isEqualTo(4);
    assertThat(Files.readString(file)).isEqualTo(joinRows(0) + ROWS.get(3));
  }

  @Test
  void restoresTheRowsFromAStateOfFormatVersion1() throws Exception {
    writeRows(_ -> Files.writeString(file, ""));
    ByteBuffer content = ByteBuffer.wrap(Files.readAllBytes(stateFile)).putInt(0, 1);
    byte[] head = joinRows(1).getBytes(UTF_8);
    content.putInt(52, head.length).put(56, Arrays.copyOf(head, 2048));
    Files.write(stateFile, content.array());
    writeCopy("results.csv.1", joinRows(3));

    assertThat(completeRotation(4)).isEqualTo(4);
    assertThat(Files.readString(file)).isEqualTo(joinRows(0) + ROWS.get(3));
  }

  /** Ends before the restored file is opened. Its last row is uncommitted. */
  private void restoreLastThreeRows() throws Exception {
    writeCopy("results.csv.1", joinRows(1));
    writeRows(_ -> Files.writeString(file, ""));
    try (OutputState state = OutputState.open(file)) {
      RotationRecovery recovery = new RotationRecovery(state, createSubscription(3));
      assertThat(recovery.completeRotation()).isEqualTo(3);
      recovery.recordCompletion();
    }
  }

  private void eraseFile(ResultFile output, boolean deletesFile) throws IOException {
    if (deletesFile) {
      Files.delete(file);
    } else {
      Files.writeString(file, "");
    }
    assertThat(output.isRotated()).isTrue();
    assertThat(output.finishWrites()).isTrue();
  }
}
