package io.ecstream.server.sink;

import static io.ecstream.server.runtime.Timeouts.DELIVERY_TIMEOUT_NANOS;
import static io.ecstream.server.runtime.Timeouts.DISCONNECTED_DRIVER_TIMEOUT_NANOS;
import static io.ecstream.server.runtime.Timeouts.DRAIN_TIMEOUT_NANOS;
import static io.ecstream.server.runtime.Timeouts.DRIVER_HEARTBEAT_INTERVAL_NANOS;
import static io.ecstream.server.runtime.Timeouts.MIN_HEARTBEAT_TIMEOUT_NANOS;
import static io.ecstream.server.runtime.Timeouts.PROGRESS_TIMEOUT_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Scripts two sinks. Each step commits one micro-batch and exchanges heartbeats and results. */
class DriverSelectionTest {
  private static final long STEP_NANOS = DRIVER_HEARTBEAT_INTERVAL_NANOS;
  private static final long SECOND_NANOS = 1_000_000_000;

  private static final class Sink {
    final DriverSelection selection;
    long nextBatch;
    long unappliedBatchCount;
    long inFlightBatchCount;
    boolean canScore = true;
    boolean canSend = true;
    boolean hasCapacity = true;

    Sink(boolean isFirstSink) {
      selection = new DriverSelection(isFirstSink);
    }
  }

  private final Sink first = new Sink(true);
  private final Sink second = new Sink(false);
  private long nowNanos;
  private long endBatch;
  private long checkpointBatch;

  /** Whether a sink that cannot send is also disconnected. */
  private boolean closesConnection;

  @BeforeEach
  void startWithTheFirstSinkDriving() {
    runFor(SECOND_NANOS, () -> {});
    assertThat(listDrivers()).containsExactly(first);
  }

  @Test
  void standbyTakesOverOnlyAfterTheHeartbeatTimeout() {
    first.canSend = false;

    runFor(MIN_HEARTBEAT_TIMEOUT_NANOS, () -> assertThat(listDrivers()).doesNotContain(second));
    runFor(STEP_NANOS, () -> assertThat(listDrivers()).contains(second));
  }

  @Test
  void standbyTakesOverSoonerFromADisconnectedDriver() {
    first.canSend = false;
    closesConnection = true;

    runFor(
        DISCONNECTED_DRIVER_TIMEOUT_NANOS, () -> assertThat(listDrivers()).doesNotContain(second));
    runFor(STEP_NANOS, () -> assertThat(listDrivers()).contains(second));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void returningDriverYieldsToItsSuccessor(boolean closesConnection) {
    this.closesConnection = closesConnection;
    first.canSend = false;
    first.canScore = false;
    second.canSend = false;
    runFor(SECOND_NANOS, () -> {});
    assertThat(listDrivers()).containsExactly(first, second);

    first.canSend = true;
    second.canSend = true;

    runFor(SECOND_NANOS, () -> assertThat(listDrivers()).containsExactly(second));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void firstSinkWinsATieAfterAPartition(boolean closesConnection) {
    this.closesConnection = closesConnection;
    first.canSend = false;
    second.canSend = false;
    runFor(SECOND_NANOS, () -> {});
    assertThat(listDrivers()).containsExactly(first, second);

    first.canSend = true;
    second.canSend = true;

    runFor(SECOND_NANOS, () -> assertThat(listDrivers()).containsExactly(first));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void standbyWithoutHeartbeatsWaitsWhileCheckpointsOvertakeIt(boolean closesConnection) {
    this.closesConnection = closesConnection;
    first.canSend = false;
    runFor(
        SECOND_NANOS,
        () -> {
          checkpointBatch = first.nextBatch;
          second.nextBatch = checkpointBatch;
          second.selection.handleOvertakingCheckpoint(nowNanos);
          assertThat(listDrivers()).containsExactly(first);
        });

    runFor(PROGRESS_TIMEOUT_NANOS, () -> assertThat(listDrivers()).doesNotContain(second));
    runFor(STEP_NANOS, () -> assertThat(listDrivers()).contains(second));
  }

  @Test
  void driverThatCannotScoreHandsOverWithoutTwoDrivers() {
    first.canScore = false;

    runFor(DELIVERY_TIMEOUT_NANOS, () -> assertThat(listDrivers()).hasSizeLessThan(2));

    assertThat(listDrivers()).containsExactly(second);
  }

  @Test
  void driverWhoseMetadataFallsBehindHandsOverWithoutTwoDrivers() {
    runFor(
        SECOND_NANOS,
        () -> {
          first.unappliedBatchCount += endBatch % 2;
          assertThat(listDrivers()).hasSizeLessThan(2);
        });

    assertThat(listDrivers()).containsExactly(second);
  }

  @Test
  void driverKeepsDrivingThroughShortStalls() {
    for (int stallCount = 0; stallCount < 20; stallCount++) {
      runFor(
          28 * STEP_NANOS,
          () -> {
            first.unappliedBatchCount += endBatch % 10 == 0 ? 0 : 1;
            assertThat(listDrivers()).containsExactly(first);
          });
      first.unappliedBatchCount = 0;
      runFor(53 * STEP_NANOS, () -> assertThat(listDrivers()).containsExactly(first));
    }
  }

  @Test
  void slowDriverHandsOverOnceItsWorkInFlightIsDelivered() {
    first.inFlightBatchCount = 5;
    for (int step = 0; step < 200 && !first.selection.isDraining(); step++) {
      runFor(STEP_NANOS, () -> first.unappliedBatchCount += endBatch % 2);
    }
    runFor(DRAIN_TIMEOUT_NANOS / 2, () -> assertThat(listDrivers()).containsExactly(first));

    first.inFlightBatchCount = 0;
    runFor(2 * STEP_NANOS, () -> {});

    assertThat(listDrivers()).containsExactly(second);
  }

  @Test
  void driverDoesNotHandOverToAFullPeer() {
    first.canScore = false;
    second.hasCapacity = false;

    runFor(3 * SECOND_NANOS, () -> assertThat(listDrivers()).containsExactly(first));
  }

  @Test
  void stallOfBothSinksNeverMakesBothDrive() {
    first.canScore = false;
    second.canScore = false;

    runFor(10 * SECOND_NANOS, () -> assertThat(listDrivers()).hasSizeLessThan(2));

    assertThat(listDrivers()).hasSize(1);
  }

  @Test
  void handoversBecomeRareWhileEachResultTakesLongerThanTheDeliveryTimeout() {
    first.canScore = false;
    second.canScore = false;
    int handoverCount = 0;
    long workStartNanos = nowNanos;
    for (long step = 0; step < 60 * SECOND_NANOS / STEP_NANOS; step++) {
      List<Sink> previousDrivers = listDrivers();
      runFor(STEP_NANOS, () -> {});
      if (!previousDrivers.containsAll(listDrivers())) {
        handoverCount++;
        workStartNanos = nowNanos;
      } else if (nowNanos - workStartNanos >= SECOND_NANOS) {
        listDrivers().forEach(driver -> driver.nextBatch++);
        workStartNanos = nowNanos;
      }
    }

    assertThat(handoverCount).isLessThan(12);
  }

  private List<Sink> listDrivers() {
    return Stream.of(first, second).filter(sink -> sink.selection.isDriving()).toList();
  }

  private void runFor(long durationNanos, Runnable afterStep) {
    for (long endNanos = nowNanos + durationNanos; nowNanos < endNanos; ) {
      nowNanos += STEP_NANOS;
      endBatch++;
      pollSink(first, second);
      pollSink(second, first);
      sendHeartbeat(first, second);
      sendHeartbeat(second, first);
      afterStep.run();
    }
  }

  private void pollSink(Sink sink, Sink peer) {
    if (sink.selection.isDriving() && !sink.selection.isDraining() && sink.canScore) {
      sink.nextBatch = endBatch - sink.unappliedBatchCount;
    }
    sink.selection.poll(
        new DriverSelection.Status(
            sink.nextBatch,
            sink.nextBatch + sink.inFlightBatchCount,
            checkpointBatch,
            endBatch - sink.unappliedBatchCount,
            sink.hasCapacity,
            peer.canSend || !closesConnection),
        nowNanos);
  }

  private void sendHeartbeat(Sink sender, Sink receiver) {
    if (sender.canSend) {
      receiver.selection.handleHeartbeat(sender.selection.createHeartbeat(nowNanos), nowNanos);
      if (!receiver.selection.isDriving()) {
        receiver.nextBatch = Math.max(receiver.nextBatch, sender.nextBatch);
      }
    }
  }
}
