package io.ecstream.files;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFileAttributes;
import java.util.Objects;

/** Replaces the content of a file so that a failure or a power loss leaves the old or the new. */
public final class FileReplacement {
  private FileReplacement() {}

  /** Keeps the permissions and ownership of an existing {@code file}, and a symbolic link to it. */
  public static void replaceText(Path file, String text) throws IOException {
    boolean exists = Files.exists(file);
    Path target = exists ? file.toRealPath() : file.toAbsolutePath().normalize();
    Path temporaryFile = target.resolveSibling("." + target.getFileName() + ".ecstream-tmp");
    try {
      Files.writeString(temporaryFile, text);
      if (exists) {
        copyAccessRights(target, temporaryFile);
      }
      FileSync.syncPath(temporaryFile);
      Files.move(temporaryFile, target, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(temporaryFile);
    }
    FileSync.syncPath(Objects.requireNonNull(target.getParent()));
  }

  private static void copyAccessRights(Path source, Path target) throws IOException {
    PosixFileAttributes attributes = Files.readAttributes(source, PosixFileAttributes.class);
    PosixFileAttributeView view = Files.getFileAttributeView(target, PosixFileAttributeView.class);
    view.setPermissions(attributes.permissions());
    try {
      view.setGroup(attributes.group());
      view.setOwner(attributes.owner());
    } catch (FileSystemException e) {
      // chown(2) fails with EPERM for an unprivileged writer, which then owns the file.
    }
  }
}
