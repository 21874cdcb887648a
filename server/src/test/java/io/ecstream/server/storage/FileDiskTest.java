package io.ecstream.server.storage;

import static io.ecstream.server.storage.StorageHarness.createValue;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.ecstream.files.FileLostException;
import io.ecstream.files.FileSync;
import io.ecstream.server.runtime.FatalNodeException;
import io.ecstream.server.storage.RecordLog.StoredRecord;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class FileDiskTest {
  @TempDir Path directory;

  @Test
  void recoversRecordsOfEverySize() throws IOException {
    List<Integer> sizes = List.of(0, 1, 4075, 4096, 172_000, 2 << 20, RecordLog.MAX_VALUE_BYTES);
    Path dataDirectory = directory.resolve("new/data");
    try (FileDisk disk = new FileDisk(dataDirectory)) {
      StorageHarness harness = new StorageHarness(disk, 1);
      sizes.forEach(size -> harness.append("k", createValue(size, size)));
    }
    try (FileDisk disk = new FileDisk(dataDirectory)) {
      StorageHarness harness = new StorageHarness(disk, 2);
      List<StoredRecord> records = harness.log.takeRecoveredRecords();
      assertThat(records)
          .map(StoredRecord::getValueBytes)
          .containsExactlyInAnyOrderElementsOf(sizes);
      for (StoredRecord record : records) {
        int size = record.getValueBytes();
        assertThat(harness.read(record)).contains(createValue(size, size));
      }
    }
  }

  /**
   * They may be those of a failed write-back, which no later sync writes. The reference is dd(1),
   * because tmpfs cannot evict any page.
   */
  @Test
  void evictsTheCachedPagesOfAnEarlierProcessBeforeItUsesAFile() throws Exception {
    byte[] content = createValue(1, 1 << 20).toByteArray();
    Path file = Files.write(directory.resolve("file"), content);
    Path reference = Files.write(directory.resolve("reference"), content);
    FileSync.syncPath(reference);
    Process eviction =
        new ProcessBuilder("dd", "if=" + reference, "iflag=nocache", "count=0").start();
    assertThat(eviction.waitFor()).isZero();
    boolean isEvictionSupported = !isCached(reference);

    try (FileDisk disk = new FileDisk(directory)) {
      disk.syncFile("file");
    }

    assertThat(isEvictionSupported && isCached(file)).isFalse();
  }

  @Test
  void readsUnalignedRangesAndReportsTheEndOfFile() throws IOException {
    ByteString content = createValue(1, 5_000_000);
    try (FileDisk disk = new FileDisk(directory)) {
      disk.createFile("file");
      disk.write("file", 0, List.of(content.substring(0, 7), content.substring(7)));
      assertThat(disk.read("file", 4099, 4_500_001)).isEqualTo(content.substring(4099, 4_504_100));
      long fileBytes = disk.getFileBytes("file");
      assertThat(fileBytes).isEqualTo(Disk.roundUpToBlock(content.size()));
      assertThatThrownBy(() -> disk.read("file", fileBytes - 1, 2))
          .isInstanceOf(EOFException.class);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"moved", "deleted", "replaced", "truncated"})
  void stopsInsteadOfConfirmingAWriteToALostFile(String change) throws IOException {
    Path file = directory.resolve("data/payload-0.segment");
    try (FileDisk disk = new FileDisk(directory.resolve("data"))) {
      StorageHarness harness = new StorageHarness(disk, 1);
      harness.append("first", createValue(1, 100));
      disk.verifyFiles(null);
      switch (change) {
        case "moved" -> Files.move(directory.resolve("data"), directory.resolve("moved"));
        case "deleted" -> Files.delete(file);
        case "replaced" ->
            Files.move(
                Files.copy(file, directory.resolve("copy")), file, StandardCopyOption.ATOMIC_MOVE);
        default -> Files.write(file, new byte[0]);
      }
      assertThatThrownBy(() -> disk.verifyFiles(null)).isInstanceOf(FileLostException.class);
      AtomicInteger deletionCount = new AtomicInteger();
      if (change.equals("deleted")) {
        disk.verifyFiles(deletionCount::incrementAndGet);
        assertThat(deletionCount).hasValue(1);
      } else {
        assertThatThrownBy(() -> disk.verifyFiles(deletionCount::incrementAndGet))
            .isInstanceOf(FileLostException.class);
      }
      assertThatThrownBy(() -> harness.append("second", createValue(2, 100)))
          .isInstanceOf(FatalNodeException.class)
          .hasMessageContainingAll(file.toString(), change);
    }
  }

  @Test
  void refusesADirectoryThatIsInUse() throws IOException {
    try (FileDisk _ = new FileDisk(directory)) {
      assertThatThrownBy(() -> new FileDisk(directory))
          .isInstanceOf(UncheckedIOException.class)
          .hasMessageContaining(directory.toString())
          .hasMessageContaining("another node holds storage.lock");
    }
  }

  private static boolean isCached(Path file) throws IOException {
    try (FileChannel channel = FileChannel.open(file);
        Arena arena = Arena.ofConfined()) {
      return channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena).isLoaded();
    }
  }
}
