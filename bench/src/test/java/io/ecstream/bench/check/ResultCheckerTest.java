package io.ecstream.bench.check;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.ecstream.bench.load.SingleProcessTarget;
import io.ecstream.bench.workload.EventGenerator;
import io.ecstream.bench.workload.EventIds;
import io.ecstream.bench.workload.Workload;
import io.ecstream.core.model.Job;
import io.ecstream.core.numeric.LittleEndian;
import io.ecstream.protocol.v1.ResultBatch;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Plants one defect at a time in the results of an uncoded run. */
class ResultCheckerTest {
  private static final int BATCH_EVENTS = 20;
  private static final Job JOB = Workload.createJob(5);
  private static final Workload WORKLOAD = new Workload(JOB, 3, 0.5);

  private final Violations violations = new Violations();
  private ResultChecker checker =
      new ResultChecker(WORKLOAD, 1, StartState.createInitial(JOB), violations);

  @Test
  void acceptsCorrectResults() throws InterruptedException {
    checkResults(computeResults(0, 1, 2), 60);
    assertThat(violations.describeViolations()).isEmpty();
    assertThat(checker.getCheckedCount()).isEqualTo(60);
    assertThat(checker.getWrongCount()).isZero();
  }

  @Test
  void findsOneFlippedBitOfAPrediction() throws InterruptedException {
    List<ResultBatch> results = computeResults(0, 1, 2);
    ResultBatch batch = results.get(2);
    results.set(2, batch.toBuilder().setPredictions(flipLowestBit(batch.getPredictions())).build());
    checkResults(results, 60);
    assertThat(violations.getViolatedInvariants()).containsExactly(Invariant.PREDICTIONS_ARE_EXACT);
    assertThat(checker.getWrongCount()).isEqualTo(1);
  }

  @ParameterizedTest
  @CsvSource({"1e-10, 0", "2e-9, 1", "-2e-9, 1", "NaN, 1"})
  void formulaFindsARelativeErrorAboveItsTolerance(double relativeError, long expectedWrongCount)
      throws InterruptedException {
    checker =
        new ResultChecker(
            WORKLOAD, ReferenceKind.FORMULA, 1, StartState.createInitial(JOB), violations);
    List<ResultBatch> results = computeResults(0, 1, 2);
    double[] predictions =
        LittleEndian.decodeDoubles(results.get(2).getPredictions().asReadOnlyByteBuffer());
    predictions[BATCH_EVENTS - 1] *= 1 + relativeError;
    results.set(
        2,
        results.get(2).toBuilder()
            .setPredictions(ByteString.copyFrom(LittleEndian.encodeDoubles(predictions)))
            .build());
    checkResults(results, 60);
    assertThat(checker.getWrongCount()).isEqualTo(expectedWrongCount);
  }

  @Test
  void findsAWrongStream() throws InterruptedException {
    List<ResultBatch> results = computeResults(0);
    ResultBatch.Builder batch = results.getFirst().toBuilder();
    batch.getEventsBuilder().setStreamNames(flipLowestBit(batch.getEvents().getStreamNames()));
    checkResults(List.of(batch.build()), 20);
    assertThat(violations.getViolatedInvariants()).containsExactly(Invariant.RESULTS_MATCH_EVENTS);
  }

  @Test
  void findsPredictionsOfAStaleModel() throws InterruptedException {
    List<ResultBatch> results = computeResults(0, 1);
    ByteString stalePredictions = computeResults(1).getFirst().getPredictions();
    results.set(1, results.get(1).toBuilder().setPredictions(stalePredictions).build());
    checkResults(results, 40);
    assertThat(checker.getWrongCount()).isEqualTo(BATCH_EVENTS);
  }

  @Test
  void findsAWrongModelVersion() throws InterruptedException {
    checkResults(List.of(computeResults(0).getFirst().toBuilder().setModelVersion(1).build()), 20);
    assertThat(violations.getViolatedInvariants())
        .containsExactly(Invariant.MODEL_VERSION_IS_EXACT);
  }

  @Test
  void findsAnOffsetGap() throws InterruptedException {
    checkResults(List.of(computeResults(0).getFirst().toBuilder().setFirstOffset(1).build()), 20);
    assertThat(violations.getViolatedInvariants())
        .containsExactly(Invariant.OFFSETS_ARE_CONSECUTIVE);
  }

  @Test
  void findsARequestThatWasCommittedTwice() throws InterruptedException {
    checkResults(computeResults(0, 1, 1), 40);
    assertThat(violations.getViolatedInvariants())
        .containsExactly(Invariant.EVENTS_HAVE_ONE_RESULT);
  }

  @Test
  void findsASkippedRequest() throws InterruptedException {
    checkResults(computeResults(0, 2), 60);
    assertThat(violations.getViolatedInvariants())
        .containsExactly(Invariant.PRODUCER_ORDER_IS_KEPT);
  }

  @Test
  void findsALostLastRequest() throws InterruptedException {
    checkResults(computeResults(0, 1), 60);
    assertThat(violations.getViolatedInvariants())
        .containsExactly(Invariant.ACKNOWLEDGED_EVENTS_HAVE_RESULTS);
  }

  private void checkResults(List<ResultBatch> results, long acknowledgedCount) {
    results.forEach(checker::checkBatch);
    checker.checkProducerTotal(0, acknowledgedCount, acknowledgedCount);
  }

  private static List<ResultBatch> computeResults(int... requestIndexes)
      throws InterruptedException {
    List<ResultBatch> results = new ArrayList<>();
    try (SingleProcessTarget target = new SingleProcessTarget(JOB)) {
      for (int index : requestIndexes) {
        long firstEventId = EventIds.createEventId(0, (long) index * BATCH_EVENTS);
        target
            .sendRequest(0, EventGenerator.generateEvents(WORKLOAD, firstEventId, BATCH_EVENTS))
            .join();
        results.addAll(target.pollResults());
      }
    }
    return results;
  }

  private static ByteString flipLowestBit(ByteString bytes) {
    byte[] copy = bytes.toByteArray();
    copy[0] ^= 1;
    return ByteString.copyFrom(copy);
  }
}
