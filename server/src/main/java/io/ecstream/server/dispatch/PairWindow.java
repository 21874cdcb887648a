package io.ecstream.server.dispatch;

import io.ecstream.server.metadata.order.BatchOrder;
import io.ecstream.server.metadata.order.BatchSpan;
import io.ecstream.server.metadata.order.RunBoundaries;
import io.ecstream.server.wire.OrderedBatch;
import io.ecstream.server.wire.SinkProgress;
import java.util.List;
import java.util.stream.LongStream;

/** A holder's position in the window of one sink pair. */
final class PairWindow {
  private final WindowScanner scanner;
  private SinkProgress window = SinkProgress.getDefaultInstance();
  private long nextBatch;

  /** The end of the order at which {@code window} was found full. */
  private long fullAtEndBatch = -1;

  PairWindow(WindowScanner scanner) {
    this.scanner = scanner;
  }

  /** Takes the report of the sink that is ahead, and returns whether entries may have entered. */
  @SuppressWarnings("ReferenceEquality") // Each report is another object.
  boolean followReport(SinkProgress fastest, BatchOrder order) {
    if (fastest != window) {
      if (fastest.getNextBatch() < window.getNextBatch()) {
        // The sink that was ahead has failed, and the other has missed these dispatches.
        nextBatch = fastest.getNextBatch();
      }
      window = fastest;
      fullAtEndBatch = -1;
    }
    nextBatch = Math.max(nextBatch, WindowScanner.getStartBatch(window, order));
    return nextBatch < order.getNextBatch() && fullAtEndBatch != order.getNextBatch();
  }

  /**
   * Passes the next runs as long as they are another pair's or {@code holderId} does not hold them,
   * and returns whether a run remains. That is cheaper than finding the end of the window.
   */
  boolean skipOtherRuns(BatchOrder order, int sinkPair, String holderId) {
    for (BatchSpan span : order.listSpans(nextBatch)) {
      OrderedBatch first = span.getFirst();
      if (first.getSinkPair() == sinkPair
          && first.getRecord().getHolderIdsList().contains(holderId)) {
        return true;
      }
      nextBatch = span.getEndBatch();
    }
    return false;
  }

  /** Returns the entries, of any pair, that have entered the window since the last call. */
  List<OrderedBatch> takeNewEntries(BatchOrder order) {
    long endBatch =
        RunBoundaries.findDispatchEnd(
            order,
            WindowScanner.getStartBatch(window, order),
            scanner.findEndBatch(window, window.getWindowBatches(), order));
    List<OrderedBatch> entries =
        LongStream.range(nextBatch, endBatch).mapToObj(order::getBatch).toList();
    nextBatch = Math.max(nextBatch, endBatch);
    fullAtEndBatch = order.getNextBatch();
    return entries;
  }
}
