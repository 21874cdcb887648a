package io.ecstream.cli.consume;

import io.ecstream.cli.StandardOutput;
import java.io.FileDescriptor;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * An output without feedback, such as a terminal. A row is delivered once it is written and, if
 * standard output is redirected to a file, synced.
 */
final class StreamOutput implements ResultOutput {
  private final OutputStream stream;
  private final boolean isRedirectedToFile;
  private volatile long writtenOffset;

  StreamOutput(OutputStream stream) {
    this.stream = stream;
    this.isRedirectedToFile =
        stream instanceof StandardOutput && Files.isRegularFile(Path.of("/dev/stdout"));
  }

  @Override
  public void writeRows(byte[] rows, long nextOffset, String historyToken) throws IOException {
    stream.write(rows);
    writtenOffset = nextOffset;
  }

  @Override
  public long confirmDelivery() throws IOException {
    long offset = writtenOffset;
    if (isRedirectedToFile) {
      FileDescriptor.out.sync();
    }
    return offset;
  }
}
