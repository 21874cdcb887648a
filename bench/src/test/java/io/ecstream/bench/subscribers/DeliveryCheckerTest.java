package io.ecstream.bench.subscribers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.ecstream.verify.check.Invariant;
import io.ecstream.verify.check.Violations;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Subscriber 0 is slow. The hash of a correct result equals its offset. */
class DeliveryCheckerTest {
  private static final long MILLISECOND_NANOS = 1_000_000;

  private final Violations violations = new Violations();
  private final DeliveryChecker checker =
      new DeliveryChecker(new SubscriberSpec(2, 1, false), violations);

  @Test
  void timesTheResultsWhicheverSideComesFirstExceptThoseOfSlowSubscribers() {
    receiveOffsets(LongStream.range(0, 300).toArray());
    expectOffsets(LongStream.range(0, 1000).toArray());
    receiveOffsets(LongStream.range(300, 1000).toArray());
    checker.expectResult(0, 1000, 1000, 0);
    checker.receiveResult(0, 1000, 1000, 9000 * MILLISECOND_NANOS);
    checker.finishChecks();

    assertThat(violations.getViolatedInvariants()).isEmpty();
    assertThat(checker.getCheckedCount()).isEqualTo(1001);
    assertThat(checker.getLatencies().getCount()).isEqualTo(1000);
    assertThat(checker.getLatencies().getPercentileMillis(100)).isCloseTo(5, within(0.01));
  }

  @Test
  void countsAMissingResultAsInfinitelyLate() {
    expectOffsets(1, 2, 3, 4);
    receiveOffsets(1, 3);
    checker.finishChecks();

    assertThat(violations.getViolatedInvariants())
        .containsExactly(Invariant.ACKNOWLEDGED_EVENTS_HAVE_RESULTS);
    assertThat(checker.getMissingCount()).isEqualTo(2);
    assertThat(checker.getLatencies().getPercentileMillis(100)).isInfinite();
  }

  @Test
  void reportsARepeatedAForeignAndAChangedResult() {
    expectOffsets(1, 3);
    receiveOffsets(1, 1);
    checker.receiveResult(1, 3, -1, 0);
    receiveOffsets(4);
    checker.finishChecks();

    assertThat(violations.getViolatedInvariants())
        .containsExactly(Invariant.EVENTS_HAVE_ONE_RESULT, Invariant.SINKS_SERVE_SAME_BYTES);
    assertThat(checker.getWrongCount()).isEqualTo(3);
  }

  private void expectOffsets(long... offsets) {
    for (long offset : offsets) {
      checker.expectResult(1, offset, offset, offset * MILLISECOND_NANOS);
    }
  }

  private void receiveOffsets(long... offsets) {
    for (long offset : offsets) {
      checker.receiveResult(1, offset, offset, (offset + 5) * MILLISECOND_NANOS);
    }
  }
}
