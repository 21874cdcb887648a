package io.ecstream.testing;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/** Reads the files named {@code *.log} to which processes write their output. */
final class ProcessLogs {
  private static final int MAX_TAIL_BYTES = 4 << 10;

  /** Excludes a broker's segments, whose names are numbers. */
  private static final Pattern LOG_NAME = Pattern.compile("(?!\\d{20}).*\\.log");

  private ProcessLogs() {}

  /** Returns the path, the state of the process and the end of each log below {@code directory}. */
  static List<String> describeLogs(Path directory) throws IOException {
    List<String> descriptions = new ArrayList<>();
    Files.walkFileTree(
        directory,
        new SimpleFileVisitor<>() {
          @Override
          public FileVisitResult visitFile(Path file, BasicFileAttributes attributes)
              throws IOException {
            if (attributes.isRegularFile()
                && LOG_NAME.matcher(file.getFileName().toString()).matches()) {
              descriptions.add(
                  "%s (%s) ends with:%n%s"
                      .formatted(file, describeProcess(file), readTail(file, attributes.size())));
            }
            return FileVisitResult.CONTINUE;
          }

          // Running nodes delete files meanwhile.
          @Override
          public FileVisitResult visitFileFailed(Path file, IOException failure) {
            return FileVisitResult.CONTINUE;
          }
        });
    return descriptions;
  }

  private static String describeProcess(Path logFile) {
    return ProcessHandle.allProcesses()
        .filter(process -> writesErrorsTo(process, logFile))
        .findAny()
        .map(process -> "process %d is running".formatted(process.pid()))
        .orElse("its process has exited");
  }

  private static boolean writesErrorsTo(ProcessHandle process, Path logFile) {
    try {
      return Files.isSameFile(Path.of("/proc/%d/fd/2".formatted(process.pid())), logFile);
    } catch (IOException _) {
      return false; // The process has exited, or belongs to another user.
    }
  }

  private static String readTail(Path file, long byteCount) throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      input.skipNBytes(Math.max(0, byteCount - MAX_TAIL_BYTES));
      return new String(input.readNBytes(MAX_TAIL_BYTES), UTF_8);
    }
  }
}
