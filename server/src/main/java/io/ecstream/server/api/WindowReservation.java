package io.ecstream.server.api;

import java.util.concurrent.Semaphore;

/**
 * The budget that one call holds for the requests that gRPC buffers while the call is not read.
 * Overlapping stalls share it, because the call has only one flow-control window.
 */
final class WindowReservation {
  private final Semaphore byteBudget;
  private int heldBytes;
  private int stallCount;

  WindowReservation(Semaphore byteBudget) {
    this.byteBudget = byteBudget;
  }

  /** Returns false, and changes nothing, if the budget cannot cover {@code windowBytes}. */
  synchronized boolean tryBeginStall(int windowBytes) {
    int missingBytes = Math.max(0, windowBytes - heldBytes);
    if (!byteBudget.tryAcquire(missingBytes)) {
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
      byteBudget.release(heldBytes);
      heldBytes = 0;
    }
  }
}
