package io.ecstream.cli.consume;

import java.io.IOException;
import java.io.OutputStream;

/** An output without feedback, such as a terminal. A row is delivered once it is written. */
final class StreamOutput implements ResultOutput {
  private final OutputStream stream;
  private volatile long writtenOffset;

  StreamOutput(OutputStream stream) {
    this.stream = stream;
  }

  @Override
  public boolean tryWriteRows(byte[] rows, long nextOffset) throws IOException {
    stream.write(rows);
    writtenOffset = nextOffset;
    return true;
  }

  @Override
  public long confirmDelivery() {
    return writtenOffset;
  }
}
