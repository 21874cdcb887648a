package io.ecstream.cli.consume;

import java.io.IOException;
import java.io.OutputStream;

/** A pipe or socket whose reader may drop what it has read, so that no row counts as delivered. */
record UncommittedOutput(OutputStream stream) implements ResultOutput {
  @Override
  public void writeRows(byte[] rows, long nextOffset, String historyToken) throws IOException {
    PipeOutput.writeToPipe(stream, rows);
  }

  @Override
  public boolean isCommitting() {
    return false;
  }

  @Override
  public long confirmDelivery() {
    return 0;
  }
}
