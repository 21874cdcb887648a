package io.ecstream.cli.consume;

import static io.ecstream.cli.consume.OutputFixture.OWNER;
import static io.ecstream.cli.consume.OutputFixture.commitRows;
import static io.ecstream.cli.consume.OutputFixture.createSubscription;
import static io.ecstream.cli.consume.OutputFixture.joinRows;
import static io.ecstream.cli.consume.OutputFixture.writeRows;
import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.cli.consume.ResultDirectory.RotationLimits;
import io.ecstream.cli.csv.ResultFormat;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A run cannot tell whether its predecessor's sync has failed, so it writes those rows again. */
class FailedSyncTest {
  private interface DirectoryAction {
    void applyAction(ResultDirectory output) throws IOException;
  }

  private static final int UNCOMMITTED_BYTES = joinRows(0, 4).length() - joinRows(0, 1).length();

  private final Path directory;
  private final OutputPaths paths;

  FailedSyncTest(@TempDir Path directory) throws IOException {
    this.directory = directory;
    this.paths = OutputPaths.forDirectory(directory);
    runWriter(
        output -> {
          output.continueSubscription(createSubscription(0));
          writeRows(output, 0, 1);
          commitRows(output);
          writeRows(output, 1, 4);
        });
  }

  @Test
  void writesMatchingRowsAgainBeforeTheirCommit() throws IOException {
    long writtenBytes =
        countWrittenBytes(
            output -> {
              output.continueSubscription(createSubscription(1));
              writeRows(output, 1, 4);
              assertThat(output.confirmDelivery()).isEqualTo(4);
            });

    assertThat(writtenBytes).isGreaterThanOrEqualTo(UNCOMMITTED_BYTES);
    assertThat(Files.readString(paths.file())).isEqualTo(joinRows(0, 4));
  }

  @Test
  void writesTheRowsAgainThatAStatedOffsetCommits() throws IOException {
    assertThat(countWrittenBytes(ResultDirectory::syncHiddenFile)).isEqualTo(UNCOMMITTED_BYTES);
    assertThat(Files.readString(paths.file())).isEqualTo(joinRows(0, 4));
  }

  @Test
  void publishesOnlySyncedRowsOfAnAbandonedFile() throws IOException {
    runWriter(output -> assertThat(output.finishAbandonedFile(Long.MAX_VALUE)).isOne());

    assertThat(Files.readString(directory.resolve("results-0.csv"))).isEqualTo(joinRows(0, 1));
  }

  private long countWrittenBytes(DirectoryAction action) throws IOException {
    Path events = directory.resolve("events.jfr");
    try (Recording recording = new Recording()) {
      recording.enable("jdk.FileWrite").withoutThreshold().with("throttle", "off");
      // JDK 25 records a positional write only while this event is enabled too.
      recording.enable("jdk.FileRead");
      recording.start();
      runWriter(action);
      recording.stop();
      recording.dump(events);
    }
    return RecordingFile.readAllEvents(events).stream()
        .filter(event -> event.hasField("bytesWritten"))
        .filter(event -> paths.file().toString().equals(event.getString("path")))
        .mapToLong(event -> event.getLong("bytesWritten"))
        .sum();
  }

  private void runWriter(DirectoryAction action) throws IOException {
    RotationLimits limits = new RotationLimits(1 << 20, Duration.ofHours(1));
    try (OutputState state = OutputState.open(paths, OWNER);
        ResultDirectory output = new ResultDirectory(state, ResultFormat.DEFAULT, limits)) {
      action.applyAction(output);
    }
  }
}
