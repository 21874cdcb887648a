package io.ecstream.cli.csv;

import io.ecstream.cli.csv.EventParser.ParsedBlock;
import io.ecstream.cli.csv.TotalsRowFinder.TotalsRow;
import io.ecstream.protocol.Columns;
import java.time.Duration;
import java.util.Optional;

/** Compares the first row of a pipe with its later rows, within limits of time and memory. */
final class PipeLookahead {
  private static final Duration TIMEOUT = Duration.ofSeconds(2);
  private static final long MAX_BYTES = 64 << 20;

  /** Approximates the object headers that {@link GroupSums} needs for a row. */
  private static final int ROW_OVERHEAD_BYTES = 96;

  private final RowSequencer sequencer;
  private final long rowBytes;
  private long bufferedBytes;

  PipeLookahead(EventParser parser, int columnCount) {
    sequencer = parser.createSequencer(CommittedPrefix.coverAllEvents(0));
    rowBytes = ROW_OVERHEAD_BYTES + (long) Integer.BYTES * columnCount;
  }

  /** Returns the first row if the pipe ends within the limits and that row totals the others. */
  Optional<TotalsRow> findLeadingTotalsRow(
      ParsedBlock firstBlock, BlockPipeline<ParsedBlock> laterBlocks) throws InterruptedException {
    return addBlock(firstBlock) && laterBlocks.peekRemainingBlocks(TIMEOUT, this::addBlock)
        ? sequencer.findLeadingTotalsRow()
        : Optional.empty();
  }

  /** Returns whether to read a further block. */
  private boolean addBlock(ParsedBlock block) {
    // The sums of each row are at most as large as its event.
    bufferedBytes +=
        2L * block.events().getSerializedSize() + rowBytes * Columns.countEvents(block.events());
    return sequencer.truncateAtInvalidRow(block).failure() == null
        && sequencer.mayHaveLeadingTotals()
        && bufferedBytes <= MAX_BYTES;
  }
}
