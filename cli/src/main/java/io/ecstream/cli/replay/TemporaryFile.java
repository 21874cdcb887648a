package io.ecstream.cli.replay;

import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataOutputStream;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;

/** A file without a name in the temporary directory, which is written and then mapped. */
final class TemporaryFile implements Closeable {
  private static final int BUFFER_BYTES = 1 << 16;

  final DataOutputStream output;

  private final FileChannel channel;
  private final Arena arena = Arena.ofConfined();

  TemporaryFile() throws IOException {
    channel =
        FileChannel.open(
            Files.createTempFile("ecstream-replay", null),
            StandardOpenOption.READ,
            StandardOpenOption.WRITE,
            StandardOpenOption.DELETE_ON_CLOSE);
    output =
        new DataOutputStream(
            new BufferedOutputStream(Channels.newOutputStream(channel), BUFFER_BYTES));
  }

  /** Writes the zeros, because a full disk would fail an access to a sparse mapping. */
  MemorySegment mapZeros(long byteCount) throws IOException {
    byte[] zeros = new byte[BUFFER_BYTES];
    for (long remaining = byteCount; remaining > 0; remaining -= zeros.length) {
      output.write(zeros);
    }
    return mapContent();
  }

  /** The result is valid until this file is closed. */
  MemorySegment mapContent() throws IOException {
    output.flush();
    return channel.map(FileChannel.MapMode.READ_WRITE, 0, channel.size(), arena);
  }

  @Override
  public void close() throws IOException {
    arena.close();
    channel.close();
  }
}
