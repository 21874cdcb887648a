package io.ecstream.cli.consume;

import java.io.IOException;

/** The destination of {@code consume}. One thread writes while another confirms. */
interface ResultOutput {
  /**
   * Writes {@code rows}, which are whole lines and end before the result {@code nextOffset}.
   *
   * @return false if they were not written, because the output was rotated and must be reopened
   */
  boolean tryWriteRows(byte[] rows, long nextOffset) throws IOException;

  /** Sets the token that names the results of the next {@link #tryWriteRows}. */
  default void setHistoryToken(String token) {}

  /** Returns whether the output must be reopened. */
  default boolean isRotated() throws IOException {
    return false;
  }

  /** Returns the offset below which every row is delivered, and may be committed. May block. */
  long confirmDelivery() throws IOException;

  /** Called once {@code offset} is committed. */
  default void recordCommit(long offset) throws IOException {}
}
