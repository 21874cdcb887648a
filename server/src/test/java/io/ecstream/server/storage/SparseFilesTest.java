package io.ecstream.server.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class SparseFilesTest {
  @Test
  void allocatesAHoleOnlyIf8MebibytesStayFree() throws IOException {
    assertThat(listDiskCalls((8 << 20) + Disk.BLOCK_BYTES)).contains("write");
    assertThat(listDiskCalls(8 << 20)).doesNotContain("write");
  }

  @Test
  void rewritesOnlyHistorySegmentsAndKeepsTheirContent(@TempDir Path directory) throws IOException {
    byte[] content = new byte[3 * Disk.BLOCK_BYTES + 1];
    content[2 * Disk.BLOCK_BYTES - 1] = 1;
    Path historyFile = directory.resolve("history-0.segment");
    Path payloadFile = directory.resolve("payload-0.segment");
    FileTime oldTime = FileTime.fromMillis(0);
    for (Path file : List.of(historyFile, payloadFile)) {
      Files.setLastModifiedTime(Files.write(file, content), oldTime);
    }

    try (FileDisk disk = new FileDisk(directory)) {
      SparseFiles.allocateHistorySegments(disk);
    }

    assertThat(historyFile).hasBinaryContent(content);
    assertThat(Files.getLastModifiedTime(historyFile)).isGreaterThan(oldTime);
    assertThat(Files.getLastModifiedTime(payloadFile)).isEqualTo(oldTime);
  }

  private static List<String> listDiskCalls(long usableBytes) throws IOException {
    List<String> methodNames = new ArrayList<>();
    Disk disk =
        Reflection.newProxy(
            Disk.class,
            (_, method, _) -> {
              methodNames.add(method.getName());
              return switch (method.getName()) {
                case "getFileBytes" -> (long) Disk.BLOCK_BYTES;
                case "read" -> ByteString.copyFrom(new byte[Disk.BLOCK_BYTES]);
                case "getUsableBytes" -> usableBytes;
                default -> null;
              };
            });
    SparseFiles.rewriteZeroBlocks(disk, "log-0");
    return methodNames;
  }
}
