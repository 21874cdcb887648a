package io.ecstream.cli.consume;

import java.io.IOException;
import java.io.OutputStream;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/** A pipe. A row is delivered once the reader has read it and has kept the pipe open. */
final class PipeOutput implements ResultOutput {
  private record Write(long endBytes, long nextOffset) {}

  /** A reader that closes this soon after a read, as head does, may have discarded its buffer. */
  private static final int CLOSE_TIMEOUT_MILLIS = 100;

  private final OutputStream stream;
  private final PipeDescriptor pipe;
  private final Queue<Write> unconfirmedWrites = new ConcurrentLinkedQueue<>();
  private volatile long writtenBytes;
  private long deliveredOffset;

  /** {@code stream} must write to {@code pipe} without a buffer. */
  PipeOutput(OutputStream stream, PipeDescriptor pipe) {
    this.stream = stream;
    this.pipe = pipe;
  }

  static void writeToPipe(OutputStream stream, byte[] rows) throws ClosedPipeException {
    try {
      stream.write(rows);
    } catch (IOException e) {
      throw new ClosedPipeException(e);
    }
  }

  @Override
  public void writeRows(byte[] rows, long nextOffset, String historyToken) throws IOException {
    writeToPipe(stream, rows);
    long endBytes = writtenBytes + rows.length;
    unconfirmedWrites.add(new Write(endBytes, nextOffset));
    writtenBytes = endBytes;
  }

  @Override
  public long confirmDelivery() throws IOException {
    // writtenBytes is read first, so a concurrent write can only lower readBytes.
    long readBytes = writtenBytes - pipe.countUnreadBytes();
    if (pipe.awaitReaderClose(CLOSE_TIMEOUT_MILLIS)) {
      throw new ClosedPipeException(null);
    }
    while (!unconfirmedWrites.isEmpty() && unconfirmedWrites.element().endBytes() <= readBytes) {
      deliveredOffset = unconfirmedWrites.remove().nextOffset();
    }
    return deliveredOffset;
  }
}
