package io.ecstream.cli.consume;

import java.io.IOException;

/** The destination of {@code consume}. One thread writes while another confirms. */
interface ResultOutput {
  /**
   * Writes {@code rows}, which are whole lines and end before the result {@code nextOffset}.
   *
   * @param historyToken names these results and all earlier ones
   */
  void writeRows(byte[] rows, long nextOffset, String historyToken) throws IOException;

  /** Throws if another program has changed the output. Called while there are no rows to write. */
  default void verifyOutput() throws IOException {}

  /** If false, {@link #confirmDelivery} is not called, and the position does not advance. */
  default boolean isCommitting() {
    return true;
  }

  /** Returns the offset below which every row is delivered, and may be committed. May block. */
  long confirmDelivery() throws IOException;

  /** Called once {@code offset} is committed. */
  default void recordCommit(long offset) throws IOException {}

  /** Returns how many more bytes the current file takes. At 0, {@link #finishFile} is due. */
  default long countRemainingBytes() throws IOException {
    return Long.MAX_VALUE;
  }

  /** Called when it is due and at the end, each time with every written row committed. */
  default void finishFile() throws IOException {}
}
