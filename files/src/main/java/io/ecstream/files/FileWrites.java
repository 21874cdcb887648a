package io.ecstream.files;

import java.io.IOException;
import java.nio.file.Path;

/** Adds the path to the errors of an open channel, which have only the text of their errno. */
public final class FileWrites {
  /** A write or a sync. */
  public interface Operation {
    void run() throws IOException;
  }

  private FileWrites() {}

  /** A subclass of {@link IOException}, such as that of an interrupt, is thrown unchanged. */
  public static void runWrite(Path file, Operation operation) throws IOException {
    try {
      operation.run();
    } catch (IOException e) {
      throw e.getClass() == IOException.class
          ? new IOException("cannot write " + file + ": " + e.getMessage(), e)
          : e;
    }
  }
}
