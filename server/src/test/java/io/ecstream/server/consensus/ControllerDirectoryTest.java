package io.ecstream.server.consensus;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import com.google.protobuf.ByteString;
import io.ecstream.server.runtime.Checksums;
import io.ecstream.server.runtime.FatalNodeException;
import io.ecstream.server.storage.FileDisk;
import io.ecstream.server.wire.RaftEntry;
import io.ecstream.server.wire.RatisEntry;
import io.ecstream.server.wire.RatisSnapshot;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Real files, and the migration of damaged and partly migrated ones. {@code
 * StoredDataCompatibilityTest} migrates directories that the releases themselves wrote.
 */
class ControllerDirectoryTest {
  private static final String CLUSTER_ID = "test";
  private static final LogPosition LAST_POSITION = new LogPosition(2, 10);

  @TempDir Path dataDirectory;
  private Path raftDirectory;
  private Path groupDirectory;

  /** Entries 0 to 9, a snapshot up to entry 3, and term 5. Entries 0 and 5 start terms 1 and 2. */
  @BeforeEach
  void writeRatisFiles() throws Exception {
    raftDirectory = dataDirectory.resolve("raft");
    groupDirectory =
        raftDirectory.resolve(UUID.nameUUIDFromBytes(CLUSTER_ID.getBytes(UTF_8)).toString());
    Path logDirectory = Files.createDirectories(groupDirectory.resolve("current"));
    Files.write(logDirectory.resolve("log_0-4"), createSegment(1, 0));
    Files.write(logDirectory.resolve("log_inprogress_5"), Arrays.copyOf(createSegment(2, 5), 999));
    Files.writeString(logDirectory.resolve("raft-meta"), "#\nterm=5\nvotedFor=controller-0\n");
    Path snapshotDirectory = Files.createDirectories(groupDirectory.resolve("sm"));
    byte[] snapshot =
        RatisSnapshot.newBuilder()
            .setFormatVersion(1)
            .setEntryCount(3)
            .setState(ByteString.copyFromUtf8("the state after 3 entries"))
            .build()
            .toByteArray();
    Files.write(snapshotDirectory.resolve("snapshot.1_3"), snapshot);
    Files.writeString(
        snapshotDirectory.resolve("snapshot.1_3.md5"),
        HexFormat.of().formatHex(MessageDigest.getInstance("MD5").digest(snapshot))
            + " *snapshot.1_3\n");
  }

  @Test
  void formatRefusesTheLogOfAnEarlierReleaseBeforeAndAfterItsMigration() throws Exception {
    Path emptyDirectory = dataDirectory.resolve("other");
    List<Path> directories = List.of(emptyDirectory, dataDirectory);

    assertThatThrownBy(() -> ControllerDirectory.formatDirectories(directories, CLUSTER_ID))
        .hasMessageContaining(dataDirectory + " has the log of an existing cluster");
    assertThat(groupDirectory).exists();
    ControllerDirectory.openDisk(dataDirectory, CLUSTER_ID).close();
    MoreFiles.deleteRecursively(raftDirectory.resolve(ControllerDirectory.MIGRATED_DIRECTORY_NAME));

    assertThatThrownBy(() -> ControllerDirectory.formatDirectories(directories, CLUSTER_ID))
        .hasMessageContaining(dataDirectory + " has the log of an existing cluster");
    assertThat(emptyDirectory.resolve("raft")).isDirectoryNotContaining("glob:**/log-*");
  }

  @Test
  void migratesTheSnapshotEntriesAndTermOnce() throws IOException {
    openLog(CLUSTER_ID);
    RaftLog log = openLog(CLUSTER_ID);

    assertThat(log.getTerm()).isEqualTo(5);
    assertThat(log.getSnapshot().getEntryCount()).isEqualTo(3);
    assertThat(log.getSnapshot().getState().toStringUtf8()).isEqualTo("the state after 3 entries");
    assertThat(log.readEntriesAfter(log.getBaseIndex(), Long.MAX_VALUE))
        .map((RaftEntry entry) -> entry.hasContent() ? entry.getContent().toStringUtf8() : null)
        .containsExactly("entry-4", null, "entry-6", "entry-7", "entry-8", "entry-9");
    assertThat(log.getLastPosition()).isEqualTo(LAST_POSITION);
    assertThat(groupDirectory).doesNotExist();
  }

  /** Releases 0.2.0 and 0.3.0 refuse any subdirectory but their own and {@code damaged}. */
  @Test
  void keepsEarlierReleasesFromStartingAfterTheOldFilesAreDeleted() throws IOException {
    openLog(CLUSTER_ID);
    MoreFiles.deleteRecursively(raftDirectory.resolve(ControllerDirectory.MIGRATED_DIRECTORY_NAME));

    assertThat(raftDirectory).isDirectoryContaining(Files::isDirectory);
    assertThat(openLog(CLUSTER_ID).getLastPosition()).isEqualTo(LAST_POSITION);
  }

  /** A crash leaves any part of the new file, and the old directory under its old name. */
  @ParameterizedTest
  @ValueSource(ints = {0, 40, 8192})
  void repeatsAnInterruptedMigration(int writtenBytes) throws IOException {
    openLog(CLUSTER_ID);
    Files.move(raftDirectory.resolve(ControllerDirectory.MIGRATED_DIRECTORY_NAME), groupDirectory);
    Path file = raftDirectory.resolve("log-1");
    Files.write(file, Arrays.copyOf(Files.readAllBytes(file), writtenBytes));

    assertThat(openLog(CLUSTER_ID).getLastPosition()).isEqualTo(LAST_POSITION);
  }

  @Test
  void migratesARestoredBackupOverTheNewFiles() throws Exception {
    openLog(CLUSTER_ID);
    writeRatisFiles();
    Files.delete(groupDirectory.resolve("current/log_inprogress_5"));

    assertThat(openLog(CLUSTER_ID).getLastPosition()).isEqualTo(new LogPosition(1, 5));
  }

  @ParameterizedTest
  @CsvSource({
    "current/log_inprogress_5, 45, 7",
    "current/log_0-4, 20, 4",
    "current/raft-meta, 7, 10",
    "sm/snapshot.1_3, 10, 10",
    "sm/snapshot.1_3.md5, 10, 10"
  })
  void migratesThePrefixBeforeAFlippedBit(String fileName, int byteIndex, long expectedLastIndex)
      throws IOException {
    byte[] content = Files.readAllBytes(groupDirectory.resolve(fileName));
    content[byteIndex] ^= 0x40;
    Files.write(groupDirectory.resolve(fileName), content);

    RaftLog log = openLog(CLUSTER_ID);

    assertThat(log.getLastIndex()).isEqualTo(expectedLastIndex);
    assertThat(log.getTerm()).isGreaterThanOrEqualTo(log.getLastPosition().term());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesTheLogOfAnotherCluster(boolean isMigrated) throws IOException {
    if (isMigrated) {
      openLog(CLUSTER_ID);
    }

    assertThatThrownBy(() -> openLog("another"))
        .isInstanceOf(FatalNodeException.class)
        .hasMessageContaining("another cluster_id");
  }

  @Test
  void refusesALaterFormatVersion() throws IOException {
    openLog(CLUSTER_ID);
    Path file = raftDirectory.resolve("log-1");
    ByteBuffer content = ByteBuffer.wrap(Files.readAllBytes(file)).putInt(4, 5);
    ByteString checked = ByteString.copyFrom(content.array(), 4, 24 + content.getInt(24));
    Files.write(file, content.putInt(0, Checksums.computeCrc32c(checked)).array());

    assertThatThrownBy(() -> openLog(CLUSTER_ID)).hasMessageContaining("format version 5");
  }

  @Test
  void needsNoFreeSpaceOnceBothLogFilesAreAllocated() throws IOException {
    try (FileDisk disk = ControllerDirectory.openDisk(dataDirectory, CLUSTER_ID)) {
      assertThat(ControllerDirectory.hasReservedSpace(raftDirectory)).isFalse();
      ControllerDirectory.reserveSpace(disk);
    }

    assertThat(ControllerDirectory.hasReservedSpace(raftDirectory)).isTrue();
    assertThat(openLog(CLUSTER_ID).getLastPosition()).isEqualTo(LAST_POSITION);
  }

  private RaftLog openLog(String clusterId) throws IOException {
    try (FileDisk disk = ControllerDirectory.openDisk(dataDirectory, clusterId)) {
      return new LogFiles(disk, clusterId).recoverLog();
    }
  }

  private static byte[] createSegment(long term, long firstIndex) throws IOException {
    ByteString.Output segment = ByteString.newOutput();
    segment.write("RaftLog1".getBytes(UTF_8));
    for (long index = firstIndex; index < firstIndex + 5; index++) {
      RatisEntry.Builder entry = RatisEntry.newBuilder().setTerm(term).setIndex(index);
      if (index > firstIndex) {
        entry.getSubmissionBuilder().setContent(ByteString.copyFromUtf8("entry-" + index));
      }
      int start = segment.size();
      entry.build().writeDelimitedTo(segment);
      int checksum = Checksums.computeCrc32c(segment.toByteString().substring(start));
      segment.write(ByteBuffer.allocate(Integer.BYTES).putInt(checksum).array());
    }
    return segment.toByteString().toByteArray();
  }
}
