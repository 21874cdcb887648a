package io.ecstream.server.api;

import io.ecstream.server.runtime.MemoryBudget;

/**
 * The budget that one call holds for the requests that gRPC buffers while the call is not read.
 * Overlapping stalls share it, because the call has only one flow-control window.
 */
final class WindowReservation {
  private final MemoryBudget byteBudget;
  private int heldBytes;
  private int stallCount;

  WindowReservation(MemoryBudget byteBudget) {
    this.byteBudget = byteBudget;
  }

  /** Returns false, and changes nothing, if the budget cannot cover {@code windowBytes}. */
  synchronized boolean tryBeginStall(int windowBytes) {
    int missingBytes = Math.max(0, windowBytes - heldBytes);
    if (missingBytes > 0 && !byteBudget.tryAddBytes(missingBytes)) {
      return false;
    }
    heldBytes += missingBytes;
    stallCount++;
    return true;
  }

  synchronized void endStall() {
    stallCount--;
  }

  synchronized void releaseUnlessStalled() {
    if (stallCount == 0 && heldBytes > 0) {
      byteBudget.addBytes(-heldBytes);
      heldBytes = 0;
    }
  }
}
