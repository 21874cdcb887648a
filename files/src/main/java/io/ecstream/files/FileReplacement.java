package io.ecstream.files;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Objects;

/** Replaces the content of a file so that a failure or a power loss leaves the old or the new. */
public final class FileReplacement {
  private FileReplacement() {}

  /** Keeps the permissions of an existing {@code file}, and a symbolic link to it. */
  public static void replaceText(Path file, String text) throws IOException {
    boolean exists = Files.exists(file);
    Path target = exists ? file.toRealPath() : file.toAbsolutePath().normalize();
    Path temporaryFile = target.resolveSibling(target.getFileName() + ".tmp");
    try {
      Files.writeString(temporaryFile, text);
      if (exists) {
        Files.setPosixFilePermissions(temporaryFile, Files.getPosixFilePermissions(target));
      }
      FileSync.syncPath(temporaryFile);
      Files.move(temporaryFile, target, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(temporaryFile);
    }
    FileSync.syncPath(Objects.requireNonNull(target.getParent()));
  }
}
