package io.ecstream.server.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import com.google.protobuf.ByteString;
import io.ecstream.server.runtime.Checksums;
import io.ecstream.server.simulation.SimulatedDisk;
import io.ecstream.server.storage.Disk;
import io.ecstream.server.wire.RaftEntry;
import io.ecstream.server.wire.RaftLogRecord;
import io.ecstream.server.wire.RaftSnapshot;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One record per block: entry 1 of term 1, its replacement of term 2, and entry 2 of term 2. */
final class LogFilesTest {
  private static final String FILE_NAME = "log-1";
  private static final int RECORD_COUNT = 3;

  private final SimulatedDisk disk = new SimulatedDisk(new SplittableRandom(1), 1 << 30);
  private long foreignBytes;

  @BeforeEach
  void writeRecords() throws IOException {
    LogFiles files = new LogFiles(disk, "cluster");
    files.writeRecord(createRecord(1, 1).setSnapshot(RaftSnapshot.getDefaultInstance()), 7);
    files.writeRecord(createRecord(2, 1), 7);
    files.writeRecord(createRecord(2, 2), 7);
    assertThat(recoverEntryTerms()).containsExactly(2L, 2L);
  }

  /** Raft would take entry 2 as proof that entry 1 equals the leader's. */
  @Test
  void aMisdirectedRecordDoesNotContinueAnEntryThatWasReplaced() throws IOException {
    disk.write(FILE_NAME, Disk.BLOCK_BYTES, List.of(readBlock(2)));

    assertThat(recoverEntryTerms()).containsExactly(1L);
  }

  @Test
  void readsFormatVersion2WhoseChecksumOmitsThePosition() throws IOException {
    for (int index = 0; index < RECORD_COUNT; index++) {
      ByteBuffer block = ByteBuffer.wrap(readBlock(index).toByteArray()).putInt(4, 2);
      block.putInt(
          0, Checksums.computeCrc32c(ByteString.copyFrom(block.array(), 4, 24 + block.getInt(24))));
      disk.write(FILE_NAME, (long) index * Disk.BLOCK_BYTES, List.of(ByteString.copyFrom(block)));
    }

    assertThat(recoverEntryTerms()).containsExactly(2L, 2L);
  }

  @Test
  void continuesInTheReservedFilesOnAFullDisk() throws IOException {
    LogFiles.reserveSpace(disk);
    disk.setForeignBytes(disk.getTotalBytes());
    assertThat(recoverEntryTerms()).containsExactly(2L, 2L);
    LogFiles files = new LogFiles(disk, "cluster");
    files.recoverLog();
    int blockCount = LogFiles.MIN_FILE_BYTES / Disk.BLOCK_BYTES;

    for (long term : List.of(3L, 4L, 5L)) {
      files.writeRecord(createRecord(term, 1).setSnapshot(RaftSnapshot.getDefaultInstance()), term);
      for (int index = 2; index <= blockCount; index++) {
        files.writeRecord(createRecord(term, index), term);
      }

      assertThatThrownBy(() -> files.writeRecord(createRecord(term, blockCount + 1), term))
          .hasMessageContaining("No space left");
      assertThat(recoverEntryTerms()).hasSize(blockCount).containsOnly(term);
    }
  }

  @Test
  void writesExactlyTheBlocksThatASparseCopyOmits() throws IOException {
    LogFiles.reserveSpace(disk);
    disk.write(FILE_NAME, 100L * Disk.BLOCK_BYTES, List.of(ByteString.copyFromUtf8("stale")));
    List<String> writes = new ArrayList<>();

    LogFiles.reserveSpace(
        Reflection.newProxy(
            Disk.class,
            (_, method, arguments) -> {
              if (method.getName().equals("write")) {
                int byteCount =
                    ((List<?>) arguments[2])
                        .stream().mapToInt(part -> ((ByteString) part).size()).sum();
                writes.add(
                    "%s %d+%d"
                        .formatted(
                            arguments[0],
                            (long) arguments[1] / Disk.BLOCK_BYTES,
                            byteCount / Disk.BLOCK_BYTES));
              }
              return method.invoke(disk, arguments);
            }));

    assertThat(writes).containsExactly("log-0 0+256", "log-1 3+97", "log-1 101+155");
    assertThat(recoverEntryTerms()).containsExactly(2L, 2L);
  }

  @Test
  void storesALargeSnapshotOnce8MebibytesAreFree() throws IOException {
    LogFiles files = openWithFreeBytes(8 << 20);
    RaftSnapshot snapshot = createSnapshot(2 << 20, 10 << 20);

    for (long term : List.of(3L, 4L, 5L)) {
      files.writeRecord(createRecord(term, 1).setSnapshot(snapshot), term);
      files.writeRecord(createRecord(term, 2), term);

      assertThat(recoverEntryTerms()).containsExactly(term, term);
      assertThat(new LogFiles(disk, "cluster").recoverLog().getSnapshot().equals(snapshot))
          .isTrue();
    }
  }

  @Test
  void theSpaceThatAFailedWriteNamesSufficesForBothFiles() throws IOException {
    LogFiles files = openWithFreeBytes(8 << 20);
    RaftSnapshot snapshot = createSnapshot(12 << 20, 0);
    assertThatThrownBy(() -> files.writeRecord(createRecord(3, 1).setSnapshot(snapshot), 3))
        .hasMessageContaining("need 16 MiB more");

    disk.setForeignBytes(foreignBytes - (16 << 20));

    for (long term : List.of(4L, 5L, 6L)) {
      files.writeRecord(createRecord(term, 1).setSnapshot(snapshot), term);
    }
    assertThat(recoverEntryTerms()).containsExactly(6L);
  }

  @Test
  void startsAGenerationOfSeveralMebibytesOnAFullDisk() throws IOException {
    LogFiles.reserveSpace(disk);
    LogFiles files = new LogFiles(disk, "cluster");
    files.recoverLog();
    files.writeRecord(createRecord(3, 1).setSnapshot(RaftSnapshot.getDefaultInstance()), 3);
    for (int index = 2; index <= 4; index++) {
      RaftLogRecord.Builder record = createRecord(3, index);
      record.getEntriesBuilder(0).setContent(ByteString.copyFrom(new byte[1 << 20]));
      files.writeRecord(record, 3);
    }
    disk.setForeignBytes(disk.getTotalBytes());

    for (long token : List.of(4L, 5L)) {
      LogFiles restartedFiles = new LogFiles(disk, "cluster");
      restartedFiles.writeRecord(restartedFiles.recoverLog().startWrite().orElseThrow(), token);
    }

    assertThat(recoverEntryTerms()).containsExactly(3L, 3L, 3L, 3L);
  }

  private LogFiles openWithFreeBytes(long freeBytes) throws IOException {
    LogFiles.reserveSpace(disk);
    foreignBytes = disk.getUsableBytes() - freeBytes;
    disk.setForeignBytes(foreignBytes);
    LogFiles files = new LogFiles(disk, "cluster");
    files.recoverLog();
    return files;
  }

  private static RaftSnapshot createSnapshot(int randomByteCount, int zeroByteCount) {
    byte[] randomBytes = new byte[randomByteCount];
    new SplittableRandom(1).nextBytes(randomBytes);
    return RaftSnapshot.newBuilder()
        .setState(
            ByteString.copyFrom(randomBytes).concat(ByteString.copyFrom(new byte[zeroByteCount])))
        .build();
  }

  private ByteString readBlock(int index) throws IOException {
    return disk.read(FILE_NAME, (long) index * Disk.BLOCK_BYTES, Disk.BLOCK_BYTES);
  }

  private List<Long> recoverEntryTerms() throws IOException {
    RaftLog log = new LogFiles(disk, "cluster").recoverLog();
    return LongStream.rangeClosed(1, log.getLastIndex())
        .mapToObj(index -> log.getEntry(index).getTerm())
        .toList();
  }

  private static RaftLogRecord.Builder createRecord(long term, long index) {
    return RaftLogRecord.newBuilder()
        .setTerm(term)
        .setFirstIndex(index)
        .addEntries(RaftEntry.newBuilder().setTerm(term));
  }
}
