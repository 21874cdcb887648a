package io.ecstream.server.results;

import io.ecstream.protocol.v1.FilteredResults;
import io.ecstream.server.metadata.subscriptions.SubscriptionFilter;

/** The progress of one filter through the results, which a {@link ScanScheduler} advances. */
abstract class ScanCursor {
  final SubscriptionFilter filter;
  final ReadAhead readAhead = new ReadAhead(Stripe.WHOLE);

  /** The owner may change this only while {@code isScanning} is false. */
  long nextOffset;

  // Only the scheduler writes these four.
  boolean isScanning;
  boolean isBehind = true;
  long lastScanNanos = Long.MIN_VALUE;

  /** The offsets that the last selection has covered if it has stopped at a match, or else 0. */
  long stoppedOffsetCount;

  ScanCursor(SubscriptionFilter filter, long nextOffset) {
    this.filter = filter;
    this.nextOffset = nextOffset;
  }

  /** Returns whether the owner can accept another selection. */
  abstract boolean isReady();

  /** Returns the {@link FilterScan.Query#maxBytes} of the next selection. */
  abstract int getMaxSelectionBytes();

  /** Called on a worker thread during each scan, for the results of {@link #handleSelection}. */
  FilteredResults encodeResults(FilteredResults results) {
    return results;
  }

  /**
   * Called on the role thread, after {@code nextOffset} has moved to the end of {@code selection}.
   */
  abstract void handleSelection(FilterScan.Selection selection, long nowNanos);
}
