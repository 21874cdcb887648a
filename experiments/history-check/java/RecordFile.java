import java.io.FileOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;

/** An unbuffered CSV file to which any thread appends. */
final class RecordFile implements AutoCloseable {
  private final FileOutputStream output;

  RecordFile(Path path) throws IOException {
    output = new FileOutputStream(path.toFile(), /* append= */ true);
  }

  /** Appends {@code fields} and the time of CLOCK_MONOTONIC. */
  void appendRecord(Object... fields) {
    StringBuilder line = new StringBuilder();
    for (Object field : fields) {
      line.append(field).append(',');
    }
    appendText(line.append(System.nanoTime()).append('\n').toString());
  }

  void appendText(String text) {
    try {
      output.write(text.getBytes(StandardCharsets.UTF_8));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() throws IOException {
    output.close();
  }
}
