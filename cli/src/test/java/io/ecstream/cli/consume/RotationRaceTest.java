package io.ecstream.cli.consume;

import static io.ecstream.cli.consume.ResultFileTest.ROWS;
import static io.ecstream.cli.consume.ResultFileTest.joinRows;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rotates the output between the check of its path and the write of the last row. */
class RotationRaceTest extends RotationFixture {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void commitsNoRowThatIsAppendedAfterGzipHasReadTheRenamedFile(boolean isUnlinked)
      throws Exception {
    Path renamed = directory.resolve("results.csv.1");
    raceLastRow(
        _ -> {
          writeCopy("results.csv.1.gz", Files.readString(Files.move(file, renamed)));
          if (isUnlinked) {
            Files.delete(renamed);
          }
        });

    assertThat(completeRotation(3)).isEqualTo(3);
  }

  @Test
  void retractsTheRowFromAFileThatWasMovedToAnotherDirectory() throws Exception {
    Path archive = Files.createDirectory(directory.resolve("old")).resolve("results.csv");
    writeCopy("results.csv.backup", joinRows(1));
    raceLastRow(_ -> Files.move(file, archive));

    assertThat(completeRotation(3)).isEqualTo(3);
    assertThat(Files.readString(archive)).isEqualTo(joinRows(3));
  }

  @Test
  void waitsForARunningCompressionAndSkipsTheRetractedRowThatItHasRead() throws Exception {
    Path compressed = directory.resolve("results.csv.1.gz");
    FutureTask<Long> recovery = new FutureTask<>(() -> completeRotation(3));
    try (OutputStream gzip = new GZIPOutputStream(Files.newOutputStream(compressed))) {
      raceLastRow(_ -> Files.move(file, directory.resolve("results.csv.1")));
      Thread.ofVirtual().start(recovery);
      assertThatThrownBy(() -> recovery.get(500, TimeUnit.MILLISECONDS))
          .isInstanceOf(TimeoutException.class);
      gzip.write(COMPLETE.getBytes(UTF_8));
    }

    assertThat(recovery.get()).isEqualTo(4);
  }

  @Test
  void skipsNoRowOfAKilledRunThatOnlyTheUncompressedArchiveHas() throws Exception {
    Path renamed = directory.resolve("results.csv.1");
    writeRows(_ -> Files.move(file, renamed));
    writeCopy("results.csv.1.gz", joinRows(3));

    assertThat(completeRotation(1)).isEqualTo(3);
    assertThat(Files.readString(renamed)).isEqualTo(joinRows(3));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoresTheRowsAfterAWriteHasLeftAHole(boolean keepsHeader) throws Exception {
    writeCopy("results.csv.1", joinRows(1));
    raceLastRow(_ -> Files.writeString(file, keepsHeader ? joinRows(0) : ""));
    // A kill before the hole is cut off leaves this content.
    String start = keepsHeader ? joinRows(0) : "";
    Files.writeString(
        file, start + "\0".repeat(joinRows(3).length() - start.length()) + ROWS.get(3));

    assertThat(completeRotation(3)).isEqualTo(3);
    assertThat(Files.readString(file))
        .isEqualTo(joinRows(0) + COMPLETE.substring(joinRows(1).length()));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void leavesNoHoleForTheNextRotationToArchive(boolean keepsHeader) throws Exception {
    String truncated = keepsHeader ? joinRows(0) : "";
    raceLastRow(_ -> Files.writeString(file, truncated));

    assertThat(Files.readString(file)).isEqualTo(truncated);
  }

  @Test
  void opensAFileThatIsRenamedRepeatedly() throws Exception {
    AtomicBoolean isFinished = new AtomicBoolean();
    Thread rotator =
        Thread.ofPlatform()
            .start(
                () -> {
                  while (!isFinished.get()) {
                    var _ = file.toFile().renameTo(directory.resolve("results.csv.1").toFile());
                  }
                });
    try {
      for (int attempt = 0; attempt < 2000; attempt++) {
        try (OpenFile opened = OpenFile.tryOpen(file)) {
          assertThat(opened == null || opened.channel().isOpen()).isTrue();
        }
      }
    } finally {
      isFinished.set(true);
      rotator.join();
    }
  }

  private void raceLastRow(FileAction rotation) throws IOException {
    try (OutputState state = OutputState.open(file);
        ResultFile output = openOutput(state, 0)) {
      output.tryWriteRows(String.join("", ROWS.subList(0, 3)).getBytes(UTF_8), 3);
      rotation.apply(output);

      assertThat(output.tryAppendRows(ROWS.get(3).getBytes(UTF_8), 4)).isFalse();
      assertThat(output.confirmDelivery()).isEqualTo(3);
      output.finishWrites();
    }
  }
}
