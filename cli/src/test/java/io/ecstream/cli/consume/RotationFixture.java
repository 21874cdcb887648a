package io.ecstream.cli.consume;

import static io.ecstream.cli.consume.ResultFileTest.ROWS;
import static io.ecstream.cli.consume.ResultFileTest.createSubscription;
import static io.ecstream.cli.consume.ResultFileTest.joinRows;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.ecstream.cli.csv.ResultFormat;
import io.ecstream.protocol.v1.Subscription;
import java.io.IOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Only the files connect the run that writes the rows with the run that completes the rotation. */
@SuppressWarnings("NullAway.Init") // JUnit calls resolvePaths before a test.
abstract class RotationFixture {
  static final String COMPLETE = joinRows(ROWS.size());
  static final int BOOT_HASH_OFFSET = 12;

  @TempDir Path directory;
  Path file;
  Path stateFile;

  interface FileAction {
    void apply(ResultFile output) throws IOException;
  }

  @BeforeEach
  void resolvePaths() {
    file = directory.resolve("results.csv");
    stateFile = directory.resolve(".results.csv.state");
  }

  /** Continues a file of one committed row with the other rows, and applies {@code action}. */
  void writeRows(FileAction action) throws IOException {
    Files.writeString(file, joinRows(1));
    try (OutputState state = OutputState.open(file);
        ResultFile output = openOutput(state, 1)) {
      output.tryWriteRows((ROWS.get(1) + ROWS.get(2)).getBytes(UTF_8), 3);
      output.tryWriteRows(ROWS.get(3).getBytes(UTF_8), 4);
      action.apply(output);
    }
  }

  ResultFile openOutput(OutputState state, int position) throws IOException {
    Subscription subscription = createSubscription(position);
    state.selectOwner("cluster", subscription);
    return Objects.requireNonNull(
        ResultFile.tryOpen(file, state, subscription, ResultFormat.DEFAULT));
  }

  long completeRotation(int position) throws IOException, InterruptedException {
    return completeRotation("cluster", createSubscription(position));
  }

  /** Returns the offset at which the subscription continues. */
  long completeRotation(String clusterId, Subscription subscription)
      throws IOException, InterruptedException {
    try (OutputState state = OutputState.open(file)) {
      state.selectOwner(clusterId, subscription);
      RotationRecovery recovery = new RotationRecovery(state, subscription);
      return recovery.isNeeded() ? recovery.completeRotation() : subscription.getPosition();
    }
  }

  void writeCopy(String name, String content) throws IOException {
    try (OutputStream bytes = Files.newOutputStream(directory.resolve(name));
        OutputStream stream = name.endsWith(".gz") ? new GZIPOutputStream(bytes) : bytes) {
      stream.write(content.getBytes(UTF_8));
    }
  }

  void overwriteState(long position, long value) throws IOException {
    try (RandomAccessFile state = new RandomAccessFile(stateFile.toFile(), "rw")) {
      state.seek(position);
      state.writeLong(value);
    }
  }
}
