package io.ecstream.launcher.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.ecstream.protocol.v1.BackupManifest;
import io.ecstream.protocol.v1.BackupResults;
import io.ecstream.protocol.v1.BackupState;
import io.ecstream.server.wire.MetadataSnapshot;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupFileTest {
  private static final BackupManifest MANIFEST =
      BackupManifest.newBuilder().setClusterFile("cluster_id: a").build();
  private static final BackupResults RESULTS =
      BackupResults.newBuilder().addBatches(ByteString.copyFromUtf8("batch")).build();

  @TempDir Path directory;
  private Path file;
  private byte[] content;

  @BeforeEach
  void writeBackup() throws IOException {
    file = directory.resolve("backup");
    try (BackupFileWriter writer = new BackupFileWriter(file)) {
      writer.appendManifest(MANIFEST);
      writer.appendMessage(RESULTS);
      writer.commitFile();
    }
    content = Files.readAllBytes(file);
  }

  @Test
  void readsTheWrittenMessagesFromAPrivateFile() throws IOException {
    try (BackupFileReader reader = new BackupFileReader(file)) {
      assertThat(reader.getManifest()).isEqualTo(MANIFEST);
      assertThat(reader.iterateResults()).toIterable().containsExactly(RESULTS);
    }
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
        .isEqualTo("rw-------");
  }

  @Test
  void refusesEveryTruncationAndAnExtension() throws IOException {
    for (int length = 0; length < content.length; length++) {
      assertRefusal(Arrays.copyOf(content, length), length < 8 ? "lacks the header" : "truncated");
    }
    assertRefusal(Arrays.copyOf(content, content.length + 1), "damaged");
  }

  @Test
  void refusesEveryChangedByte() throws IOException {
    for (int index = 0; index < content.length; index++) {
      byte[] changed = content.clone();
      changed[index] ^= 1;
      assertRefusal(
          changed,
          index < 8
              ? "lacks the header"
              : index < 12 ? "format version" : index < 20 ? "its header states" : "checksum");
    }
  }

  @Test
  void keepsTheEarlierBackupUntilTheNextIsComplete() throws IOException {
    try (BackupFileWriter writer = new BackupFileWriter(file)) {
      writer.appendManifest(MANIFEST);
    }
    assertThat(file).hasBinaryContent(content);
    assertThat(directory.toFile().list()).containsExactly("backup");

    try (BackupFileWriter writer = new BackupFileWriter(file)) {
      writer.appendManifest(MANIFEST);
      writer.commitFile();
    }
    try (BackupFileReader reader = new BackupFileReader(file)) {
      assertThat(reader.iterateResults()).isExhausted();
    }
  }

  @Test
  void replacesNoOtherFile() throws IOException {
    Path otherFile = Files.writeString(directory.resolve("cluster.yaml"), "cluster_id: a");

    assertThatThrownBy(() -> new BackupFileWriter(otherFile))
        .hasMessageContaining("exists and is not a backup");
    assertThatThrownBy(() -> new BackupFileWriter(directory))
        .hasMessageContaining("exists and is not a backup");
  }

  @Test
  void replacesNoBackupOfAnotherClusterWithTheSameClusterId() throws IOException {
    try (BackupFileWriter writer = new BackupFileWriter(file)) {
      assertThatThrownBy(() -> writer.appendManifest(createOtherManifest()))
          .hasMessageContaining("a backup of another cluster");
    }
    assertThat(file).hasBinaryContent(content);
  }

  @Test
  void replacesNoBackupThatAnotherClusterWroteMeanwhile() throws IOException {
    Files.delete(file);
    try (BackupFileWriter writer = new BackupFileWriter(file)) {
      writer.appendManifest(createOtherManifest());
      Files.write(file, content);

      assertThatThrownBy(writer::commitFile).hasMessageContaining("a backup of another cluster");
    }
    assertThat(file).hasBinaryContent(content);
  }

  @Test
  void replacesNoBackupWithAnUnreadableManifest() throws IOException {
    Files.write(file, Arrays.copyOf(content, BackupHeader.HEADER_BYTES + 2));

    try (BackupFileWriter writer = new BackupFileWriter(file)) {
      assertThatThrownBy(() -> writer.appendManifest(MANIFEST))
          .hasMessageContaining("does not show which cluster");
    }
  }

  @Test
  void stopsWaitingForAHungFileCall() {
    Semaphore disk = new Semaphore(0);

    assertThatThrownBy(
            () ->
                new FileCallTimeout(Duration.ofMillis(1))
                    .runCall(file, disk::acquireUninterruptibly))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("did not complete a call");
    disk.release();
  }

  private static BackupManifest createOtherManifest() {
    MetadataSnapshot.Builder metadata = MetadataSnapshot.newBuilder();
    metadata.getDefinitionBuilder().setHistoryId(2);
    return MANIFEST.toBuilder()
        .setState(BackupState.newBuilder().setMetadata(metadata.build().toByteString()))
        .build();
  }

  private void assertRefusal(byte[] bytes, String expectedCause) throws IOException {
    Files.write(file, bytes);
    assertThatThrownBy(() -> new BackupFileReader(file))
        .isInstanceOf(IOException.class)
        .hasMessageContaining(expectedCause);
  }
}
