package io.ecstream.verify.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.protocol.v1.ResultBatch;
import io.ecstream.verify.check.Invariant;
import io.ecstream.verify.check.Violations;
import io.ecstream.verify.workload.EventIds;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Producer 0's only event is in batch 5, and is acknowledged at time 20. */
class CausalOrderCheckerTest {
  @Test
  void eventSentAfterAnAcknowledgementMustBeInALaterBatch() {
    assertThat(checkSecondEvent(21, 6)).isEmpty();
    assertThat(checkSecondEvent(21, 5)).containsExactly(Invariant.ORDER_FOLLOWS_ACKNOWLEDGEMENTS);
    assertThat(checkSecondEvent(21, 4)).containsExactly(Invariant.ORDER_FOLLOWS_ACKNOWLEDGEMENTS);
  }

  @Test
  void concurrentEventsMayHaveAnyOrder() {
    assertThat(checkSecondEvent(19, 4)).isEmpty();
  }

  private static List<Invariant> checkSecondEvent(long sendNanos, long batch) {
    ResultHistory results = new ResultHistory();
    results.addBatch(
        ResultBatch.newBuilder().setBatch(5).build(), new long[] {EventIds.createEventId(0, 0)});
    results.addBatch(
        ResultBatch.newBuilder().setBatch(batch).build(),
        new long[] {EventIds.createEventId(1, 0)});
    Violations violations = new Violations();
    CausalOrderChecker.checkOrder(
        List.of(new Request(0, 0, 1, 10, 20), new Request(1, 0, 1, sendNanos, 30)),
        results,
        violations);
    return violations.getViolatedInvariants();
  }
}
