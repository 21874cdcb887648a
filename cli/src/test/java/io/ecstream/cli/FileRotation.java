package io.ecstream.cli;

import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;

/** Replaces the input of a command that runs in this process. */
public final class FileRotation {
  /** Lines above a header, which keep a reader busy after it has opened the file. */
  public static final String SLOW_TITLE = ("title".repeat(40_000) + "\n").repeat(90);

  private FileRotation() {}

  /** Renames {@code nextFile} to {@code file} once {@code command} has opened the latter. */
  public static CommandResult rotateAfterOpen(
      Path file, Path nextFile, Callable<CommandResult> command) throws Exception {
    Path realPath = file.toRealPath();
    FutureTask<CommandResult> result = new FutureTask<>(command);
    Thread.ofPlatform().daemon().start(result);
    await()
        .pollInterval(Duration.ofMillis(1))
        .atMost(Duration.ofMinutes(2))
        .until(() -> result.isDone() || isFileOpen(realPath));
    Files.move(nextFile, file, StandardCopyOption.ATOMIC_MOVE);
    return result.get();
  }

  private static boolean isFileOpen(Path file) throws IOException {
    try (DirectoryStream<Path> descriptors = Files.newDirectoryStream(Path.of("/proc/self/fd"))) {
      for (Path descriptor : descriptors) {
        if (Files.readSymbolicLink(descriptor).equals(file)) {
          return true;
        }
      }
    } catch (NoSuchFileException _) {
      // A descriptor was closed; the caller polls again.
    }
    return false;
  }
}
