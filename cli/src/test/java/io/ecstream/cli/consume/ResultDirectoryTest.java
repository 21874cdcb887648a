package io.ecstream.cli.consume;

import static io.ecstream.cli.consume.OutputFixture.HEADER;
import static io.ecstream.cli.consume.OutputFixture.OWNER;
import static io.ecstream.cli.consume.OutputFixture.commitRows;
import static io.ecstream.cli.consume.OutputFixture.createSubscription;
import static io.ecstream.cli.consume.OutputFixture.joinRows;
import static io.ecstream.cli.consume.OutputFixture.listFinishedFiles;
import static io.ecstream.cli.consume.OutputFixture.writeRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ecstream.cli.consume.ResultDirectory.RotationLimits;
import io.ecstream.cli.csv.ResultFormat;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class ResultDirectoryTest {
  /** The last step before a kill, in the order of their execution. */
  enum Step {
    CREATE_FILE,
    RECORD_ROWS,
    WRITE_PART,
    WRITE,
    SYNC,
    COMMIT,
    RECORD_COMMIT,
    RECORD_FINISH,
    RENAME,
    CLEAR_STATE
  }

  private interface DirectoryAction {
    void applyAction(ResultDirectory output) throws IOException;
  }

  private final Path directory;
  private final OutputPaths paths;
  private OutputOwner owner = OWNER;
  private RotationLimits limits = new RotationLimits(1 << 20, Duration.ofHours(1));

  ResultDirectoryTest(@TempDir Path directory) {
    this.directory = directory;
    this.paths = OutputPaths.forDirectory(directory);
  }

  /** The finished files are deleted after the kill, so the next run cannot depend on them. */
  @ParameterizedTest
  @EnumSource
  void writesEachRowOnceAfterAKillAtEveryStepOfARotation(Step lastStep) throws IOException {
    rotateTwoRowsUntil(lastStep);
    List<String> contents = takeFinishedFiles();
    int position = lastStep.compareTo(Step.COMMIT) >= 0 ? 2 : 0;

    runWriter(position, output -> finishRows(output, position, 4));
    contents.addAll(takeFinishedFiles());

    assertThat(contents)
        .isEqualTo(
            lastStep.compareTo(Step.RECORD_FINISH) >= 0
                ? List.of(joinRows(0, 2), joinRows(2, 4))
                : List.of(joinRows(0, 4)));
    assertThat(directory.toFile().list()).containsExactly(".ecstream-consume.state");
  }

  @ParameterizedTest
  @EnumSource(names = {"CREATE_FILE", "RECORD_ROWS", "WRITE_PART"})
  void publishesNoFileWithoutRows(Step lastStep) throws IOException {
    rotateTwoRowsUntil(lastStep);

    runWriter(0, ResultDirectory::finishFile);

    assertThat(listFinishedFiles(directory)).isEmpty();
  }

  @Test
  void isDueAtTheSizeLimitAndAtTheAgeLimit() throws IOException {
    limits = new RotationLimits(joinRows(0, 2).length(), Duration.ofHours(1));
    runWriter(
        0,
        output -> {
          writeRows(output, 0, 1);
          assertThat(output.countRemainingBytes()).isPositive();
          writeRows(output, 1, 2);
          assertThat(output.countRemainingBytes()).isZero();
          commitRows(output);
        });
    limits = new RotationLimits(1 << 20, Duration.ZERO);
    runWriter(
        2,
        output -> {
          assertThat(output.countRemainingBytes()).isZero();
          output.finishFile();
          assertThat(output.countRemainingBytes()).isPositive();
        });

    assertThat(directory.resolve("results-0.csv")).hasContent(joinRows(0, 2));
  }

  @Test
  void publishesNoUncommittedRowOfAKilledRun() throws IOException {
    limits = new RotationLimits(1, Duration.ZERO);
    runWriter(0, output -> writeRows(output, 0, 2));

    runWriter(
        0,
        output -> {
          finishRows(output, 0, 1);
          assertThat(output.countRemainingBytes()).isPositive();
          assertThat(output.hasUnfinishedFile()).isTrue();
        });
    assertThat(listFinishedFiles(directory)).isEmpty();

    runWriter(1, output -> finishRows(output, 1, 3));
    assertThat(takeFinishedFiles()).containsExactly(joinRows(0, 3));
  }

  @Test
  void refusesAnotherClusterOrSubscriptionEvenWithoutFiles() throws IOException {
    runWriter(0, ResultDirectory::finishFile);

    for (OutputOwner other :
        List.of(
            new OutputOwner("other", "default", 0, null),
            new OutputOwner("cluster", "other", 0, null),
            new OutputOwner("cluster", "default", 0, 0),
            new OutputOwner("cluster", "default", 1, null))) {
      owner = other;
      assertRefusal(0, "another cluster, subscription or shard");
    }
    owner = OWNER;
    runWriter(0, output -> finishRows(output, 0, 1));
  }

  @Test
  void refusesAPositionThatDoesNotFollowTheFinishedFiles() throws IOException {
    rotateTwoRowsUntil(Step.CLEAR_STATE);

    assertRefusal(1, "restore from a backup. Discard the rows from offset 1 on");
    assertRefusal(3, "another reader has advanced subscription 'default' to offset 3");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void dropsTheDiscardedRowsOfTheHiddenFileAtAStatedOffset(int position) throws IOException {
    rotateTwoRowsUntil(Step.RECORD_COMMIT);
    assertRefusal(position, "pass --first-offset " + position);

    try (OutputState state = OutputState.open(paths, owner);
        ResultDirectory output = new ResultDirectory(state, ResultFormat.DEFAULT, limits)) {
      output.finishFileBelow(position);
    }
    runWriter(position, output -> finishRows(output, position, 4));

    assertThat(takeFinishedFiles())
        .isEqualTo(
            position == 0 ? List.of(joinRows(0, 4)) : List.of(joinRows(0, 1), joinRows(1, 4)));
  }

  @Test
  void savesTheRowsOfAHiddenFileThatWasDeleted() throws IOException {
    rotateTwoRowsUntil(Step.RECORD_COMMIT);
    Files.delete(paths.file());

    assertRefusal(2, paths.recoveryFile().toString());
    assertThat(Files.readString(paths.recoveryFile())).isEqualTo(joinRows(0, 2));
  }

  @Test
  void savesTheRowsOfTheHiddenFileIfTheWholeDirectoryIsDeleted() throws IOException {
    runWriter(
        0,
        output -> {
          writeRows(output, 0, 2);
          commitRows(output);
          PathUtils.deleteDirectory(directory);

          assertThatThrownBy(output::verifyOutput).hasMessageContaining("recent rows are saved");
        });

    assertThat(Files.readString(paths.recoveryFile())).isEqualTo(joinRows(0, 2));
  }

  @Test
  void namesTheUnfinishedRowsOfADeletedSubscription() throws IOException {
    rotateTwoRowsUntil(Step.RECORD_COMMIT);
    owner = new OutputOwner("cluster", "default", 1, null);

    assertRefusal(2, paths.file() + " has rows that no finished file has");
    assertThat(Files.readString(paths.file())).isEqualTo(joinRows(0, 2));
  }

  @Test
  void keepsAHiddenFileWhoseStateWasDeleted() throws IOException {
    rotateTwoRowsUntil(Step.RECORD_COMMIT);
    Files.delete(paths.stateFile());

    assertRefusal(2, "does not record");
    assertThat(Files.readString(paths.file())).isEqualTo(joinRows(0, 2));
  }

  @Test
  void startsNoFileAfterItsStateWasMoved() throws IOException {
    runWriter(
        0,
        output -> {
          finishRows(output, 0, 1);
          Files.move(paths.stateFile(), directory.resolve("moved"));

          assertThatThrownBy(() -> writeRows(output, 1, 2)).hasMessageContaining("moved");
        });
  }

  /** Leaves the files as a kill after {@code lastStep} does. */
  private void rotateTwoRowsUntil(Step lastStep) throws IOException {
    if (lastStep == Step.CREATE_FILE) {
      runWriter(0, _ -> Files.writeString(paths.file(), HEADER));
      return;
    }
    Path finishedFile = directory.resolve("results-0.csv");
    runWriter(
        0,
        output -> {
          writeRows(output, 0, 2);
          switch (lastStep) {
            case RECORD_ROWS -> Files.writeString(paths.file(), HEADER);
            case WRITE_PART -> Files.writeString(paths.file(), HEADER + "0,0,");
            case SYNC, COMMIT -> output.confirmDelivery();
            case RECORD_COMMIT, RECORD_FINISH, RENAME, CLEAR_STATE -> commitRows(output);
            case CREATE_FILE, WRITE -> {}
          }
          if (lastStep == Step.CLEAR_STATE) {
            output.finishFile();
          } else if (lastStep.compareTo(Step.RECORD_FINISH) >= 0) {
            // The rotation stops before its rename, because it never replaces a file.
            Files.writeString(finishedFile, "discarded");
            assertThatThrownBy(output::finishFile).hasMessageContaining(finishedFile + " exists");
            assertThat(finishedFile).hasContent("discarded");
            Files.delete(finishedFile);
          }
        });
    if (lastStep == Step.RENAME) {
      Files.move(paths.file(), finishedFile);
    }
  }

  private void runWriter(int position, DirectoryAction action) throws IOException {
    try (OutputState state = OutputState.open(paths, owner);
        ResultDirectory output = new ResultDirectory(state, ResultFormat.DEFAULT, limits)) {
      output.continueSubscription(createSubscription(position));
      action.applyAction(output);
    }
  }

  private static void finishRows(ResultDirectory output, int startOffset, int endOffset)
      throws IOException {
    writeRows(output, startOffset, endOffset);
    commitRows(output);
    output.finishFile();
  }

  private List<String> takeFinishedFiles() throws IOException {
    List<String> contents = new ArrayList<>();
    for (Path file : listFinishedFiles(directory)) {
      contents.add(Files.readString(file));
      Files.delete(file);
    }
    return contents;
  }

  private void assertRefusal(int position, String expectedMessage) {
    assertThatThrownBy(() -> runWriter(position, _ -> {})).hasMessageContaining(expectedMessage);
  }
}
