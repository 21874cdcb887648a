package io.ecstream.verify.history;

import io.ecstream.verify.check.Invariant;
import io.ecstream.verify.check.Violations;
import java.util.Comparator;
import java.util.List;

/** Checks that an event sent after another was acknowledged is in a later micro-batch. */
public final class CausalOrderChecker {
  private CausalOrderChecker() {}

  /** Ignores requests without a result, which another check reports. */
  public static void checkOrder(
      List<Request> requests, ResultHistory results, Violations violations) {
    List<Request> bySend =
        requests.stream().sorted(Comparator.comparingLong(Request::sendNanos)).toList();
    List<Request> byAcknowledgement =
        requests.stream().sorted(Comparator.comparingLong(Request::acknowledgementNanos)).toList();
    int acknowledgedCount = 0;
    long maxAcknowledgedBatch = -1;
    for (Request request : bySend) {
      // The request itself ends this loop, since it is not acknowledged before it is sent.
      while (byAcknowledgement.get(acknowledgedCount).acknowledgementNanos()
          < request.sendNanos()) {
        Request earlier = byAcknowledgement.get(acknowledgedCount++);
        long batch = results.findBatch(earlier.producer(), earlier.endSequence() - 1).orElse(-1);
        maxAcknowledgedBatch = Math.max(maxAcknowledgedBatch, batch);
      }
      long batch =
          results.findBatch(request.producer(), request.firstSequence()).orElse(Long.MAX_VALUE);
      if (batch <= maxAcknowledgedBatch) {
        violations.addViolation(
            Invariant.ORDER_FOLLOWS_ACKNOWLEDGEMENTS,
            "%s is in batch %d, but an event of batch %d was acknowledged before it was sent"
                .formatted(request, batch, maxAcknowledgedBatch));
      }
    }
  }
}
