package io.ecstream.verify.check;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.ecstream.core.model.Job;
import io.ecstream.core.model.Learner;
import io.ecstream.core.model.ReferenceRun;
import io.ecstream.core.numeric.LittleEndian;
import io.ecstream.protocol.v1.EventColumns;
import io.ecstream.protocol.v1.ResultBatch;
import io.ecstream.verify.workload.EventGenerator;
import io.ecstream.verify.workload.EventIds;
import io.ecstream.verify.workload.Workload;
import java.nio.ByteBuffer;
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
  void acceptsCorrectResults() {
    checkResults(computeResults(0, 1, 2), 60);
    assertThat(violations.describeViolations()).isEmpty();
    assertThat(checker.getCheckedCount()).isEqualTo(60);
    assertThat(checker.getWrongCount()).isZero();
  }

  @Test
  void findsOneFlippedBitOfAPrediction() {
    List<ResultBatch> results = computeResults(0, 1, 2);
    ResultBatch batch = results.get(2);
    results.set(2, batch.toBuilder().setPredictions(flipLowestBit(batch.getPredictions())).build());
    checkResults(results, 60);
    assertThat(violations.getViolatedInvariants()).containsExactly(Invariant.PREDICTIONS_ARE_EXACT);
    assertThat(checker.getWrongCount()).isEqualTo(1);
  }

  @ParameterizedTest
  @CsvSource({"1e-10, 0", "2e-9, 1", "-2e-9, 1", "NaN, 1"})
  void formulaFindsARelativeErrorAboveItsTolerance(double relativeError, long expectedWrongCount) {
    checker =
        new ResultChecker(
            WORKLOAD,
            ReferenceKind.FORMULA,
            1,
            EventIds.UNIQUE_ID_PERIOD,
            StartState.createInitial(JOB),
            violations);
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
  void findsAWrongStream() {
    List<ResultBatch> results = computeResults(0);
    ResultBatch.Builder batch = results.getFirst().toBuilder();
    batch.getEventsBuilder().setStreamNames(flipLowestBit(batch.getEvents().getStreamNames()));
    checkResults(List.of(batch.build()), 20);
    assertThat(violations.getViolatedInvariants()).containsExactly(Invariant.RESULTS_MATCH_EVENTS);
  }

  @Test
  void findsPredictionsOfAStaleModel() {
    List<ResultBatch> results = computeResults(0, 1);
    ByteString stalePredictions = computeResults(1).getFirst().getPredictions();
    results.set(1, results.get(1).toBuilder().setPredictions(stalePredictions).build());
    checkResults(results, 40);
    assertThat(checker.getWrongCount()).isEqualTo(BATCH_EVENTS);
  }

  @Test
  void findsAWrongModelVersion() {
    checkResults(List.of(computeResults(0).getFirst().toBuilder().setModelVersion(1).build()), 20);
    assertThat(violations.getViolatedInvariants())
        .containsExactly(Invariant.MODEL_VERSION_IS_EXACT);
  }

  @Test
  void findsAnOffsetGap() {
    checkResults(List.of(computeResults(0).getFirst().toBuilder().setFirstOffset(1).build()), 20);
    assertThat(violations.getViolatedInvariants())
        .containsExactly(Invariant.OFFSETS_ARE_CONSECUTIVE);
  }

  @Test
  void findsARequestThatWasCommittedTwice() {
    checkResults(computeResults(0, 1, 1), 40);
    assertThat(violations.getViolatedInvariants())
        .containsExactly(Invariant.EVENTS_HAVE_ONE_RESULT);
  }

  @Test
  void findsASkippedRequest() {
    checkResults(computeResults(0, 2), 60);
    assertThat(violations.getViolatedInvariants())
        .containsExactly(Invariant.PRODUCER_ORDER_IS_KEPT);
  }

  @Test
  void findsALostLastRequest() {
    checkResults(computeResults(0, 1), 60);
    assertThat(violations.getViolatedInvariants())
        .containsExactly(Invariant.ACKNOWLEDGED_EVENTS_HAVE_RESULTS);
  }

  @Test
  void restoresTheSequenceNumbersOfRepeatedIds() {
    useIdPeriodOfFourRequests();
    long[] lastIds = {};
    for (ResultBatch batch : computeResults(0, 1, 2, 3, 0, 1, 2, 3, 0)) {
      ResultChecker.PendingBatch pending = checker.checkEvents(batch);
      checker.checkPredictions(pending);
      lastIds = pending.getUniqueIds();
    }
    assertThat(violations.describeViolations()).isEmpty();
    assertThat(lastIds).startsWith(160).endsWith(179);
  }

  @Test
  void findsARepeatedAndASkippedRequestAtTheEndOfAnIdPeriod() {
    useIdPeriodOfFourRequests();
    checkResults(computeResults(0, 1, 2, 3, 3, 1), 120);
    assertThat(violations.getViolatedInvariants())
        .containsExactlyInAnyOrder(
            Invariant.EVENTS_HAVE_ONE_RESULT, Invariant.PRODUCER_ORDER_IS_KEPT);
  }

  @Test
  void findsALostIdPeriodByTheTotal() {
    useIdPeriodOfFourRequests();
    checkResults(computeResults(0, 1, 2, 3, 0), 180);
    assertThat(violations.getViolatedInvariants())
        .containsExactly(Invariant.ACKNOWLEDGED_EVENTS_HAVE_RESULTS);
  }

  private void useIdPeriodOfFourRequests() {
    checker =
        new ResultChecker(
            WORKLOAD,
            ReferenceKind.EXACT,
            1,
            4 * BATCH_EVENTS,
            StartState.createInitial(JOB),
            violations);
  }

  private void checkResults(List<ResultBatch> results, long acknowledgedCount) {
    results.forEach(checker::checkBatch);
    checker.checkProducerTotal(0, acknowledgedCount, acknowledgedCount);
  }

  private static List<ResultBatch> computeResults(int... requestIndexes) {
    List<ResultBatch> results = new ArrayList<>();
    ReferenceRun run = new ReferenceRun(JOB);
    for (int index : requestIndexes) {
      long firstEventId = EventIds.createEventId(0, (long) index * BATCH_EVENTS);
      EventColumns events = EventGenerator.generateEvents(WORKLOAD, firstEventId, BATCH_EVENTS);
      ByteBuffer rows = ByteBuffer.wrap(events.getFeatures().toByteArray());
      new Learner(JOB).standardizeRows(rows);
      long modelVersion = run.getModel().getVersion();
      double[] predictions =
          run.processBatch(rows, events.getLabels().asReadOnlyByteBuffer(), ByteBuffer.allocate(0));
      results.add(
          ResultBatch.newBuilder()
              .setBatch(results.size())
              .setFirstOffset((long) results.size() * BATCH_EVENTS)
              .setModelVersion(modelVersion)
              .setEvents(events.toBuilder().clearFeatures())
              .setPredictions(ByteString.copyFrom(LittleEndian.encodeDoubles(predictions)))
              .build());
    }
    return results;
  }

  private static ByteString flipLowestBit(ByteString bytes) {
    byte[] copy = bytes.toByteArray();
    copy[0] ^= 1;
    return ByteString.copyFrom(copy);
  }
}
