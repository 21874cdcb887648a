package io.ecstream.cli;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;

/** Standard output for data. Unlike {@code System.out}, it reports a failed write. */
public final class StandardOutput extends OutputStream {
  /** Writes {@code text} as UTF-8, whatever the locale. */
  public static void writeText(String text) throws IOException {
    new StandardOutput().write(text.getBytes(StandardCharsets.UTF_8));
  }

  /** Writes where an import, a job update or another change entered the order. */
  public static void writeChange(long batch, long firstOffset) throws IOException {
    writeText("{\"batch\": %s, \"first_offset\": %s}\n".formatted(batch, firstOffset));
  }

  @Override
  public void write(int value) throws IOException {
    write(new byte[] {(byte) value});
  }

  @Override
  public void write(byte[] bytes, int start, int length) throws IOException {
    System.out.write(bytes, start, length);
    // checkError also flushes.
    if (System.out.checkError()) {
      throw new IOException("cannot write to standard output: it is closed or its disk is full");
    }
  }
}
