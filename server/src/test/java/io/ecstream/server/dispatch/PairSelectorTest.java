package io.ecstream.server.dispatch;

import static io.ecstream.server.dispatch.PairSelector.MAX_LAG_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.server.wire.SinkPairState;
import io.ecstream.server.wire.SinkProgress;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The pairs 0 to 2 are active, and pair 3 is joining. */
final class PairSelectorTest {
  private static final List<SinkPairState> PAIRS =
      IntStream.range(0, 4)
          .mapToObj(number -> SinkPairState.newBuilder().setNumber(number))
          .map(pair -> (pair.getNumber() < 3 ? pair.setFirstOffset(0) : pair).build())
          .toList();

  private final SinkReports reports = new SinkReports();
  private final PairSelector selector = new PairSelector(reports, 0);
  private long nowNanos;

  @Test
  void aPairLosesItsTurnsWhileItIsBehind() {
    reportProgress(100, 10, 100, 100);
    assertThat(selectPairs(3)).containsExactly(0, 1, 2);

    nowNanos += MAX_LAG_NANOS;
    reportProgress(200, 99, 100, 200);
    assertThat(selectPairs(4)).containsExactly(0, 2, 0, 2);

    nowNanos++;
    reportProgress(200, 100, 100, 200);
    assertThat(selectPairs(3)).containsExactly(0, 1, 2);
  }

  @Test
  void aSilentPairGetsNoRunEvenIfItWasAhead() {
    assertThat(selector.selectPair(PAIRS, nowNanos)).isEmpty();
    reportProgress(10, 10, 100);
    assertThat(selectPairs(3)).containsExactly(0, 1, 2);

    nowNanos += MAX_LAG_NANOS;
    reportProgress(20, 20);

    assertThat(selectPairs(4)).containsExactlyInAnyOrder(0, 0, 1, 1);
  }

  private List<Integer> selectPairs(int count) {
    return IntStream.range(0, count)
        .mapToObj(_ -> selector.selectPair(PAIRS, nowNanos).orElseThrow())
        .toList();
  }

  private void reportProgress(long... nextBatches) {
    for (int pair = 0; pair < nextBatches.length; pair++) {
      SinkProgress progress =
          SinkProgress.newBuilder()
              .setSinkPair(pair)
              .setSequence(nowNanos)
              .setNextBatch(nextBatches[pair])
              .build();
      reports.recordProgress("sink-" + 2 * pair, progress, nowNanos);
    }
  }
}
