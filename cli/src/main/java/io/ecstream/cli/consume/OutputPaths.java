package io.ecstream.cli.consume;

import io.ecstream.files.FileSync;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * The files of one output.
 *
 * @param file receives the rows
 * @param stateFile see {@link OutputState}
 * @param recoveryFile see {@link RecoveryFile}
 * @param isInDirectory whether {@code file} is the hidden file of a {@link ResultDirectory}
 */
record OutputPaths(Path file, Path stateFile, Path recoveryFile, boolean isInDirectory) {
  private static final int MAX_LINK_COUNT = 40;

  /** If {@code file} is a symbolic link, the other files are beside its target. */
  static OutputPaths forFile(Path file) throws IOException {
    Path target = file;
    // Unlike toRealPath, this also resolves a link whose target does not exist.
    for (int count = 0; count < MAX_LINK_COUNT && Files.isSymbolicLink(target); count++) {
      target = target.resolveSibling(Files.readSymbolicLink(target));
    }
    String prefix = "." + target.getFileName();
    return new OutputPaths(
        file,
        target.resolveSibling(prefix + ".state"),
        target.resolveSibling(prefix + ".recovered"),
        false);
  }

  /** No name matches a pattern that selects the finished files, such as *.csv or *results*. */
  static OutputPaths forDirectory(Path directory) {
    return new OutputPaths(
        directory.resolve(".ecstream-consume.open"),
        directory.resolve(".ecstream-consume.state"),
        directory.resolve(".ecstream-consume.recovered"),
        true);
  }

  /** Returns the value of {@code --output} or {@code --output-directory}. */
  Path getOutput() {
    return isInDirectory ? getDirectory() : file;
  }

  /** Returns the directory that holds the files. */
  Path getDirectory() {
    Path parent = stateFile.getParent();
    return parent == null ? Path.of(".") : parent;
  }

  /** Creates that directory and its missing ancestors, so that they survive a power loss. */
  void createDirectory() throws IOException {
    FileSync.createDirectories(getDirectory().toAbsolutePath());
  }
}
