package io.ecstream.server.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CopyOnWriteCheckTest {
  @TempDir Path directory;

  @Test
  void reportsAFileSystemThatAlwaysCopiesOnWrite() throws IOException {
    assertThat(CopyOnWriteCheck.findProblem(directory, "btrfs").orElseThrow()).contains("btrfs");
    assertThat(CopyOnWriteCheck.findProblem(directory, "ext4")).isEmpty();
  }

  @Test
  void reportsAReservedFileWhoseBlocksXfsCannotUnshare() throws IOException {
    Files.writeString(directory.resolve("payload-1.segment"), "not reserved");
    assertThat(CopyOnWriteCheck.findProblem(directory, "xfs")).isEmpty();

    // On every file system, a directory cannot be opened for writing.
    Files.createFile(Files.createDirectory(directory.resolve("log-0")).resolve("entry"));

    assertThat(CopyOnWriteCheck.findProblem(directory, "xfs").orElseThrow()).contains("log-0");
  }
}
