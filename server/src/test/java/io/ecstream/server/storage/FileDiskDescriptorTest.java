package io.ecstream.server.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.ecstream.files.FileLostException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileDiskDescriptorTest {
  private static final int FILE_COUNT = 4 * FileDisk.MAX_DESCRIPTOR_COUNT;

  @TempDir Path directory;

  @Test
  void keepsFewFilesOpenAndReadsAllOfThem() throws IOException {
    try (FileDisk disk = new FileDisk(directory)) {
      writeFile(disk, "unsynced");
      writeSyncedFiles(disk);

      for (int index = 0; index < FILE_COUNT; index++) {
        String name = "file-" + index;
        assertThat(disk.read(name, 0, name.length()).toStringUtf8()).isEqualTo(name);
      }
      assertThat(listOpenFileNames())
          .contains("storage.lock", "unsynced")
          .hasSize(FileDisk.MAX_DESCRIPTOR_COUNT + 1);
    }
  }

  @Test
  void detectsTheLossOfAFileWithoutADescriptor() throws IOException {
    try (FileDisk disk = new FileDisk(directory)) {
      writeSyncedFiles(disk);
      Files.delete(directory.resolve("file-0"));

      assertThatThrownBy(() -> disk.read("file-0", 0, 1)).isInstanceOf(FileLostException.class);
      assertThatThrownBy(() -> disk.verifyFiles(null)).isInstanceOf(FileLostException.class);
    }
  }

  @Test
  void aFailureToOpenAFileAgainIsNotReportedAsAFailedRead() throws IOException {
    Set<OpenOption> options = new HashSet<>(Set.of(StandardOpenOption.WRITE));
    try (OpenFile file =
        new OpenFile(Files.createFile(directory.resolve("file")), options, _ -> {})) {
      assertThat(file.useChannel(FileChannel::size)).isZero();
      assertThat(file.tryCloseChannel()).isTrue();
      // Like the lack of a descriptor, this fails the opening of an intact file.
      options.add(StandardOpenOption.CREATE_NEW);

      assertThatThrownBy(() -> file.useChannel(FileChannel::size))
          .isInstanceOf(FileLostException.class)
          .hasMessageContaining("cannot be opened again");
    }
  }

  private static void writeSyncedFiles(FileDisk disk) throws IOException {
    for (int index = 0; index < FILE_COUNT; index++) {
      writeFile(disk, "file-" + index);
      disk.syncFile("file-" + index);
    }
  }

  private static void writeFile(FileDisk disk, String name) throws IOException {
    disk.createFile(name);
    disk.write(name, 0, List.of(ByteString.copyFromUtf8(name)));
  }

  private List<String> listOpenFileNames() throws IOException {
    List<String> names = new ArrayList<>();
    try (Stream<Path> descriptors = Files.list(Path.of("/proc/self/fd"))) {
      for (Path descriptor : descriptors.toList()) {
        // Unlike Files.readSymbolicLink, this accepts a descriptor that was closed meanwhile.
        Path target = descriptor.toFile().getCanonicalFile().toPath();
        if (target.startsWith(directory.toRealPath())) {
          names.add(target.getFileName().toString());
        }
      }
    }
    return names;
  }
}
