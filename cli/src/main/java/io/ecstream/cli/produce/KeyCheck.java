package io.ecstream.cli.produce;

import io.ecstream.cli.csv.RowIdentity;
import io.ecstream.cli.index.InputProgress;
import io.ecstream.protocol.v1.EventColumns;
import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import java.util.function.LongPredicate;

/**
 * The steps of one run at which its keys are compared with other inputs, in their order. The
 * defaults do nothing, as for an input without ids.
 */
interface KeyCheck {
  KeyCheck NONE = new KeyCheck() {};

  /** Receives each row that the run skips because its own producer id has committed it. */
  default void addCommittedRows(
      InputLayout layout,
      EventColumns events,
      List<RowIdentity> identities,
      long firstIndex,
      LongPredicate hasEmptyId)
      throws IOException, InterruptedException {}

  /** Called once the input is known to start with the committed rows. */
  default void confirmCommittedRows() throws IOException, InterruptedException {}

  /** Returns the token for the cursors of this run. */
  default long startRun() throws IOException, InterruptedException {
    return 0;
  }

  /** Checks the rows of a regular file from {@code position} to its end. */
  default void checkFile(InputPosition position) throws IOException, InterruptedException {}

  /** Called once the producer id is open, and the rows of {@code latest} are skipped. */
  default void recordOpening(InputProgress latest) throws IOException, InterruptedException {}

  /**
   * Checks the next {@code eventCount} loaded events of {@code position}, unless an earlier call
   * has, and returns those not to send.
   */
  default BitSet findSkippedRows(InputPosition position, int eventCount)
      throws IOException, InterruptedException {
    return new BitSet();
  }

  /** Called once every request of the run is acknowledged. */
  default void finishRun(InputProgress latest) throws IOException, InterruptedException {}

  /** Called instead of {@link #startRun} and the later steps if every row is committed. */
  default void finishEmptyRun() throws InterruptedException {}
}
