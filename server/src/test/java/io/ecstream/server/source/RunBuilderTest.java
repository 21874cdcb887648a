package io.ecstream.server.source;

import static io.ecstream.server.runtime.Timeouts.RUN_INTERVAL_NANOS;
import static io.ecstream.server.runtime.Timeouts.SCORING_OUTAGE_TIMEOUT_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.ecstream.protocol.EventValidator;
import io.ecstream.protocol.v1.PackedEvents;
import io.ecstream.server.payload.PayloadFormat.Segment;
import io.ecstream.server.storage.RecordLog;
import io.ecstream.server.wire.ProducerRange;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One source, whose requests have 10 events. */
final class RunBuilderTest {
  private static final long SECOND_NANOS = 1_000_000_000;

  private final CreditBalance credit =
      new CreditBalance(10, new CompetingSources("source-0", 0), 0);
  private final Set<String> discardedProducerIds = new HashSet<>();
  private final RunBuilder builder =
      new RunBuilder(
          1, credit, request -> discardedProducerIds.contains(getProducerId(request)), 0);
  private final Map<String, ProduceCall> calls = new HashMap<>();
  private long nowNanos = SECOND_NANOS;
  private int takenEventCount;

  @Test
  void closesARunAtOnceUnlessThePreviousOneIsRecent() {
    addRequests("a", 1, 100, 0);
    assertThat(takeRun()).containsExactly("a");

    addRequests("a", 2, 100, 0);
    nowNanos += RUN_INTERVAL_NANOS - 1;
    assertThat(takeRun()).isEmpty();
    nowNanos++;
    assertThat(builder.takeRuns(0, true, nowNanos))
        .as("while the update chain is behind")
        .isEmpty();
    assertThat(takeRun()).containsExactly("a", "a");
  }

  @Test
  void waitsForTheMinimumIntervalOfAnOutage() {
    builder.setMinInterval(SECOND_NANOS / 10);
    addRequests("a", 1, 100, 0);
    assertThat(takeRun()).containsExactly("a");

    addRequests("a", 2, 100, 0);
    nowNanos += SECOND_NANOS / 10 - 1;
    assertThat(takeRun()).isEmpty();
    nowNanos++;
    assertThat(takeRun()).containsExactly("a", "a");
  }

  @Test
  void runsGrowAfterManyBytesWereCommitted() {
    int thirdBytes = (int) RunSizer.MIN_FULL_RUN_BYTES / 3;
    for (int step = 0; step < 4; step++) {
      addRequests("a", 60, thirdBytes, 0);
      nowNanos += RUN_INTERVAL_NANOS;
      takeAllRuns().forEach(run -> run.forEach(builder::finishRequest));
    }

    addRequests("a", 7, thirdBytes, 0);
    assertThat(takeRun()).isEmpty();
    addRequests("a", 1, thirdBytes, 0);
    assertThat(takeAllRuns()).map(List::size).containsExactly(8);
  }

  @Test
  void closesAFullRunEarlyEvenWhileTheUpdateChainIsBehind() {
    int thirdBytes = (int) RunSizer.MIN_FULL_RUN_BYTES / 3;
    addRequests("a", 1, thirdBytes, 0);
    assertThat(takeRun()).hasSize(1);

    addRequests("a", 2, thirdBytes, 0);
    assertThat(takeRun()).isEmpty();
    addRequests("a", 2, thirdBytes, 0);
    assertThat(builder.takeRuns(0, true, nowNanos)).map(List::size).containsExactly(3);
    assertThat(takeRun()).as("the remainder waits for the next run").isEmpty();

    addRequests("a", 2, thirdBytes, 0);
    assertThat(takeRun()).hasSize(3);
  }

  @Test
  void aQuietProducerPassesAFloodThatWaitsForCredit() {
    addRequests("flood", 100, 100, 0);
    assertThat(takeRunWithCredit(30)).containsExactly("flood", "flood", "flood");
    assertThat(builder.takeThrottledFlag()).isTrue();

    addRequests("quiet", 1, 100, 0);

    assertThat(takeRunWithCredit(20)).containsExactly("quiet", "flood");
  }

  @Test
  void aBurstWithinTheUnusedShareDoesNotWaitForCredit() {
    addRequests("flood", 100, 100, 0);
    assertThat(takeRunWithCredit(60)).hasSize(6);

    addRequests("quiet", 20, 100, 0);
    nowNanos += RUN_INTERVAL_NANOS;
    credit.recordCredit(0, nowNanos);

    assertThat(takeRun()).hasSize(5).containsOnly("quiet");
    assertThat(takeRunWithCredit(100)).filteredOn("flood"::equals).hasSize(5);
  }

  /** The run interval is 20 ms, and the refill period 60 ms. */
  @ParameterizedTest
  @CsvSource({"1, 30", "2, 10", "20, 10"})
  void latePollsSendAFloodInFewerRunsAtTheSameRate(int pollMillis, int expectedRunCount) {
    builder.setSourceCount(4);
    addRequests("flood", 2000, 100, 0);
    assertThat(takeRunWithCredit(600)).hasSize(60);
    credit.recordSync(600);

    int runCount = 0;
    int requestCount = 0;
    for (int elapsedMillis = pollMillis; elapsedMillis <= 600; elapsedMillis += pollMillis) {
      nowNanos += pollMillis * 1_000_000L;
      credit.recordCredit(600, nowNanos);
      for (List<AdmittedRequest> run : takeAllRuns()) {
        runCount++;
        requestCount += run.size();
        credit.recordSync(10 * run.size());
      }
      if (elapsedMillis % 20 == 0) {
        assertThat(builder.takeThrottledFlag()).isTrue();
      }
    }

    assertThat(runCount).isEqualTo(expectedRunCount);
    assertThat(requestCount).isBetween(730, 800);
  }

  @Test
  void anUnusedShareExpires() {
    addRequests("flood", 200, 100, 0);
    assertThat(takeRunWithCredit(1000)).hasSize(100);
    nowNanos += 6 * SECOND_NANOS;
    assertThat(takeRunWithCredit(0)).isEmpty();

    addRequests("new", 100, 100, 0);

    assertThat(takeRunWithCredit(200)).filteredOn("flood"::equals).hasSizeBetween(9, 10);
  }

  @Test
  void joiningFloodsDelayNeitherAQuietProducerNorTheFirstFloodBeyondTheExpiry() {
    addRequests("flood", 200, 100, 0);
    assertThat(takeRunWithCredit(1000)).hasSize(100);
    for (int index = 0; index < 8; index++) {
      addRequests("joining-" + index, 100, 100, 0);
    }
    assertThat(takeRunWithCredit(100)).isNotEmpty();

    addRequests("quiet", 1, 100, 0);

    assertThat(takeRunWithCredit(100)).startsWith("quiet");
    nowNanos += 2 * SECOND_NANOS;
    assertThat(takeRunWithCredit(900)).filteredOn("flood"::equals).hasSizeBetween(9, 11);
  }

  @Test
  void sparseRequestsOverdrawTheCreditUpToABound() {
    addRequests("sparse", 20, 100, 0);

    assertThat(takeRunWithCredit(0)).hasSize(8);
  }

  @Test
  void waitingProducersGetEqualBytes() {
    addRequests("large", 100, 3000, 0);
    addRequests("small", 100, 1000, 0);

    assertThat(takeRunWithCredit(400)).hasSize(40).filteredOn("large"::equals).hasSize(10);
  }

  @Test
  void aDiscardedRequestTakesNoCredit() {
    addRequests("resent", 100, 100, 0);
    addRequests("new", 5, 100, 0);
    discardedProducerIds.add("resent");

    assertThat(takeRunWithCredit(20)).containsExactly("new", "new");
  }

  @Test
  void discardsCommittedDuplicatesWhileTheCreditIsExhausted() {
    addRequests("resent", 100, 100, 0);
    discardedProducerIds.add("resent");
    assertThat(takeRunWithCredit(0)).isEmpty();

    discardedProducerIds.clear();

    assertThat(takeRunWithCredit(1000)).isEmpty();
  }

  @Test
  void creditIsSuspendedWhenNoSinkSendsAny() {
    addRequests("a", 3, 100, 0);
    assertThat(takeRunWithCredit(0)).isEmpty();

    nowNanos += SCORING_OUTAGE_TIMEOUT_NANOS + 1;

    assertThat(takeRun()).hasSize(3);
  }

  @Test
  void runsFitALogRecordAndStopAtTheBoundOnUncommittedBytes() {
    addRequests("a", 20, 3 << 20, 0);

    List<List<AdmittedRequest>> runs = takeAllRuns();

    assertThat(runs).allMatch(run -> run.size() * (3 << 20) < RecordLog.MAX_VALUE_BYTES);
    assertThat(runs.stream().mapToInt(List::size).sum()).isEqualTo(11);
    assertThat(builder.takeThrottledFlag()).as("the source itself is slow").isFalse();
    runs.forEach(run -> run.forEach(builder::finishRequest));
    nowNanos += RUN_INTERVAL_NANOS;
    assertThat(takeAllRuns().stream().mapToInt(List::size).sum()).isEqualTo(9);
  }

  /** Packed stream names are small in the payload, but the results repeat them in full. */
  @Test
  void longStreamNamesDoNotOverflowALogRecord() {
    int resultBytes = 3000 * EventValidator.MAX_STREAM_BYTES;
    ValidatedRequest prepared =
        new ValidatedRequest(
            ProducerRange.newBuilder().setEventCount(3000).setResultBytes(resultBytes).build(),
            new Segment(PackedEvents.getDefaultInstance(), 0),
            null);
    ProduceCall call = new ProduceCall(new RecordingStream());
    int requestCount = 2 * RecordLog.MAX_VALUE_BYTES / resultBytes;
    for (int index = 0; index < requestCount; index++) {
      builder.addRequest(new AdmittedRequest(call, prepared, 0, nowNanos, false));
    }

    List<List<AdmittedRequest>> runs = takeAllRuns();

    assertThat(runs).allMatch(run -> run.size() * resultBytes < RecordLog.MAX_VALUE_BYTES);
    assertThat(runs.stream().mapToInt(List::size).sum()).isEqualTo(requestCount);
  }

  @Test
  void longCursorsDoNotOverflowACommand() {
    addRequests("a", 2000, 1, 4096);

    List<List<AdmittedRequest>> runs = takeAllRuns();

    assertThat(runs).allMatch(run -> run.size() * 4096 < 2 << 20);
    assertThat(runs.stream().mapToInt(List::size).sum()).isEqualTo(2000);
  }

  private void addRequests(String producerId, int requestCount, int featureBytes, int cursorBytes) {
    ProducerRange range =
        ProducerRange.newBuilder()
            .setProducerId(producerId)
            .setEventCount(10)
            .setCursor(ByteString.copyFrom(new byte[cursorBytes]))
            .build();
    PackedEvents events =
        PackedEvents.newBuilder().setFeatures(ByteString.copyFrom(new byte[featureBytes])).build();
    ProduceCall call =
        calls.computeIfAbsent(producerId, _ -> new ProduceCall(new RecordingStream()));
    ValidatedRequest prepared = new ValidatedRequest(range, new Segment(events, 0), null);
    for (int index = 0; index < requestCount; index++) {
      builder.addRequest(
          new AdmittedRequest(call, prepared, 0, nowNanos, producerId.equals("sparse")));
    }
  }

  /** The earlier runs stay unsynced, so the credit covers them and {@code eventCount} more. */
  private List<String> takeRunWithCredit(int eventCount) {
    nowNanos += SECOND_NANOS;
    credit.recordCredit(takenEventCount + eventCount, nowNanos);
    return takeRun();
  }

  private List<String> takeRun() {
    return takeAllRuns().stream().flatMap(List::stream).map(RunBuilderTest::getProducerId).toList();
  }

  private List<List<AdmittedRequest>> takeAllRuns() {
    List<List<AdmittedRequest>> runs = builder.takeRuns(0, false, nowNanos);
    takenEventCount += 10 * runs.stream().mapToInt(List::size).sum();
    return runs;
  }

  private static String getProducerId(AdmittedRequest request) {
    return request.getRange().getProducerId();
  }
}
