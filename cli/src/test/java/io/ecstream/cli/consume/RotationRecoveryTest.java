package io.ecstream.cli.consume;

import static io.ecstream.cli.consume.ResultFileTest.ROWS;
import static io.ecstream.cli.consume.ResultFileTest.createSubscription;
import static io.ecstream.cli.consume.ResultFileTest.joinRows;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ecstream.cli.csv.ResultFormat;
import io.ecstream.protocol.v1.Subscription;
import java.io.IOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Only the files connect the run that writes the rows with the run that completes the rotation. */
@SuppressWarnings("NullAway.Init") // JUnit calls resolvePaths before a test.
class RotationRecoveryTest {
  private static final String COMPLETE = joinRows(ROWS.size());
  private static final int BOOT_HASH_OFFSET = 12;

  @TempDir Path directory;
  private Path file;
  private Path stateFile;

  private interface FileAction {
    void apply(ResultFile output) throws IOException;
  }

  @BeforeEach
  void resolvePaths() {
    file = directory.resolve("results.csv");
    stateFile = directory.resolve(".results.csv.state");
  }

  @ParameterizedTest
  @CsvSource({"results.csv.1, false", "results.csv.1.gz, false", "results.csv-20270108, true"})
  void restoresTheRowsThatACopyLacks(String copyName, boolean deletesFile) throws IOException {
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

  @Test
  void repeatsARestorationThatWasKilled() throws IOException {
    String expected = joinRows(0) + ROWS.get(2) + ROWS.get(3);
    writeCopy("results.csv.1", joinRows(2));
    writeRows(_ -> Files.writeString(file, expected.substring(0, expected.length() - 5)));

    completeRotation(4);
    assertThat(file).hasContent(expected);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repeatsNoRestorationWhoseFileWasRenamedAfterAKill(boolean deletesFile) throws IOException {
    writeCopy("results.csv.1", joinRows(2));
    writeRows(output -> eraseFile(output, deletesFile));
    completeRotation(4);
    Files.move(file, directory.resolve("archive.csv"));

    assertThat(completeRotation(4)).isEqualTo(4);
    assertThat(file).doesNotExist();
  }

  @Test
  void restoresRowsAcrossTheEndOfTheRingBuffer() throws IOException {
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
  void savesTheRecentRowsAndFailsOnceIfNoCopyIsFound(boolean deletesFile) throws IOException {
    writeRows(output -> eraseFile(output, deletesFile));

    assertThatThrownBy(() -> completeRotation(4))
        .hasMessageContainingAll("truncated or deleted", "recovered-");
    try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, "recovered-*")) {
      assertThat(Files.readString(files.iterator().next())).isEqualTo(COMPLETE);
    }
    assertThat(completeRotation(4)).isEqualTo(4);
  }

  @Test
  void restoresNoUnsyncedRowsAfterAPowerLoss() throws IOException {
    writeCopy("results.csv.1", joinRows(1));
    writeRows(_ -> Files.writeString(file, ""));
    overwriteState(BOOT_HASH_OFFSET, 1);

    assertThatThrownBy(() -> completeRotation(4)).hasMessageContaining("recovered-");
    assertThat(file).isEmptyFile();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void skipsTheUncommittedRowsOfARenamedFile(boolean isCompressed) throws IOException {
    writeRows(_ -> Files.move(file, directory.resolve("archive.csv")));
    if (isCompressed) {
      Files.delete(directory.resolve("archive.csv"));
      writeCopy("results.csv.1.gz", COMPLETE);
    }
    assertThat(completeRotation(1)).isEqualTo(4);
  }

  @Test
  void dropsTheTornRowOfARenamedFile() throws IOException {
    Path archive = directory.resolve("archive.csv");
    writeRows(_ -> Files.move(Files.writeString(file, joinRows(3) + "3,1"), archive));

    assertThat(completeRotation(1)).isEqualTo(3);
    assertThat(Files.readString(archive)).isEqualTo(joinRows(3));
  }

  @Test
  void refusesAFileInAnotherDirectoryOnlyIfItMayHaveUncommittedRows() throws IOException {
    Path archive = Files.createDirectory(directory.resolve("old")).resolve("results.csv");
    writeRows(_ -> Files.move(file, archive));

    assertThatThrownBy(() -> completeRotation(1))
        .hasMessageContainingAll("from offset 1", "Move it back", ".results.csv.state");
    assertThat(completeRotation(4)).isEqualTo(4);
    overwriteState(BOOT_HASH_OFFSET, 1);
    assertThatThrownBy(() -> completeRotation(4)).hasMessageContaining("Move it back");
  }

  @Test
  void ignoresAnEarlierCopyOfAFileThatWasMovedWhileItWasOpen() throws IOException {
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
  void ignoresTheStateOfAnotherClusterOrSubscriptionOrOfALaterPosition() throws IOException {
    writeRows(_ -> Files.move(file, directory.resolve("results.csv.1")));

    assertThat(completeRotation("other", createSubscription(1))).isOne();
    Subscription recreated = createSubscription(1).toBuilder().setCreationToken(7).build();
    assertThat(completeRotation("cluster", recreated)).isOne();
    assertThat(completeRotation(0)).isZero();
  }

  @Test
  void keepsTheStateOfAFileThatIsTruncatedWhileItIsOpened() throws IOException {
    writeCopy("results.csv.1", joinRows(3));
    writeRows(_ -> Files.writeString(file, ""));
    try (OutputState state = OutputState.open(file)) {
      assertThat(ResultFile.tryOpen(file, state, createSubscription(4), ResultFormat.DEFAULT))
          .isNull();
    }
    completeRotation(4);
    assertThat(file).hasContent(joinRows(0) + ROWS.get(3));
  }

  @Test
  void refusesAStateOfAnUnknownVersion() throws IOException {
    overwriteState(0, 2L << 32);
    assertThatThrownBy(() -> completeRotation(0)).hasMessageContaining("format version 2");
  }

  /** Continues a file of one committed row with the other rows, and applies {@code action}. */
  private void writeRows(FileAction action) throws IOException {
    Files.writeString(file, joinRows(1));
    try (OutputState state = OutputState.open(file);
        ResultFile output = openOutput(state, 1)) {
      output.tryWriteRows((ROWS.get(1) + ROWS.get(2)).getBytes(UTF_8), 3);
      output.tryWriteRows(ROWS.get(3).getBytes(UTF_8), 4);
      action.apply(output);
    }
  }

  private ResultFile openOutput(OutputState state, int position) throws IOException {
    Subscription subscription = createSubscription(position);
    state.selectOwner("cluster", subscription);
    return Objects.requireNonNull(
        ResultFile.tryOpen(file, state, subscription, ResultFormat.DEFAULT));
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

  private long completeRotation(int position) throws IOException {
    return completeRotation("cluster", createSubscription(position));
  }

  /** Returns the offset at which the subscription continues. */
  private long completeRotation(String clusterId, Subscription subscription) throws IOException {
    try (OutputState state = OutputState.open(file)) {
      state.selectOwner(clusterId, subscription);
      RotationRecovery recovery = new RotationRecovery(state, subscription);
      return recovery.isNeeded() ? recovery.completeRotation() : subscription.getPosition();
    }
  }

  private void writeCopy(String name, String content) throws IOException {
    try (OutputStream bytes = Files.newOutputStream(directory.resolve(name));
        OutputStream stream = name.endsWith(".gz") ? new GZIPOutputStream(bytes) : bytes) {
      stream.write(content.getBytes(UTF_8));
    }
  }

  private void overwriteState(long position, long value) throws IOException {
    try (RandomAccessFile state = new RandomAccessFile(stateFile.toFile(), "rw")) {
      state.seek(position);
      state.writeLong(value);
    }
  }
}
