package io.ecstream.cli.csv;

import java.io.Closeable;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * The input of a command. A regular file is opened once, so that every pass reads the same file,
 * even if a rotation gives its path to another. A pipe is opened by its only pass.
 */
public final class InputSource implements Closeable {
  private final Path path;
  private final @Nullable RegularFile file;

  private InputSource(Path path, @Nullable RegularFile file) {
    this.path = path;
    this.file = file;
  }

  /**
   * Opens {@code path}, which is standard input if it is "-". Close the result after its passes.
   */
  public static InputSource open(Path path) throws IOException {
    RegularFile file = TextInput.findRegularFile(path);
    InputSource source = new InputSource(path, file);
    if (file != null) {
      try {
        file.stream().sampleFirstBytes();
      } catch (IOException e) {
        source.close();
        throw e;
      }
    }
    return source;
  }

  /** Returns whether the input can be read more than once. */
  public boolean isRegularFile() {
    return file != null;
  }

  /** Starts a pass at the input's first byte. */
  TextInput openText(Charset encoding) throws IOException {
    return TextInput.open(path, file == null ? null : file.reopenFile(), encoding);
  }

  @Override
  public void close() throws IOException {
    if (file != null) {
      file.stream().close();
    }
  }
}
