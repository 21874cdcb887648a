package io.ecstream.cli.consume;

import io.ecstream.files.FileSync;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;

/**
 * The recent rows of an output that another program has moved, shortened or deleted. The cluster
 * does not send committed rows again, so the state file may have their only copy.
 */
final class RecoveryFile {
  private RecoveryFile() {}

  /** Saves the recent rows beside any earlier ones, and returns the error that names them. */
  static IOException saveRecentRows(OutputState state) {
    OutputPaths paths = state.paths;
    String problem = "another program has moved, changed or deleted " + paths.file();
    String prevention =
        paths.isInDirectory()
            ? "Move or delete only the files results-*.csv"
            : "To rotate files, use --output-directory";
    if (!state.hasRows()) {
      return new IOException(
          "%s, which had no rows; run the command again. %s".formatted(problem, prevention));
    }
    Path path;
    try {
      // If the whole directory was deleted, the open state file has the only copy of the rows.
      paths.createDirectory();
      Path temporaryFile =
          paths.recoveryFile().resolveSibling(paths.stateFile().getFileName() + ".tmp");
      writeRows(state, temporaryFile);
      path = selectPath(paths.recoveryFile(), temporaryFile);
      // A file with the same rows is replaced too, since its sync may have failed.
      Files.move(temporaryFile, path, StandardCopyOption.ATOMIC_MOVE);
      FileSync.syncPath(paths.getDirectory());
    } catch (IOException e) {
      return new IOException(
          "%s, and its recent rows cannot be saved in %s".formatted(problem, paths.recoveryFile()),
          e);
    }
    return new IOException(
        "%s; its recent rows are saved in %s. Put the complete file back and run the command again. Or take the rows that you lack from the saved ones, and pass --first-offset N, where N follows the last row that you have. %s"
            .formatted(problem, path, prevention));
  }

  /** Returns the first of PATH, PATH.1, PATH.2 and so on that has no rows but {@code newRows}. */
  private static Path selectPath(Path firstPath, Path newRows) throws IOException {
    Path path = firstPath;
    for (int index = 1; Files.exists(path) && Files.mismatch(path, newRows) >= 0; index++) {
      path = firstPath.resolveSibling(firstPath.getFileName() + "." + index);
    }
    return path;
  }

  private static void writeRows(OutputState state, Path path) throws IOException {
    InputStream rows = new BufferedInputStream(state.openRecentBytes());
    // The first line is the header, or the end of a row whose start is no longer kept.
    int value = rows.read();
    while (value >= 0 && value != '\n') {
      value = rows.read();
    }
    Files.deleteIfExists(path);
    Files.createFile(
        path, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    try (OutputStream output = Files.newOutputStream(path)) {
      output.write(state.getFormat().getHeaderLine().getBytes(StandardCharsets.UTF_8));
      rows.transferTo(output);
    }
    FileSync.syncPath(path);
  }
}
