package io.ecstream.bench.run;

import java.io.IOException;
import java.time.Duration;

/** Computes the times of the failures and rejoins of a {@link FaultSpec}. */
final class FaultSchedule {
  /** A restarted node still counts as failed until its peers have dialed it again. */
  private static final Duration RECONNECT_DELAY = Duration.ofSeconds(1);

  /** Each method first waits until {@code timeNanos} of the run's clock. */
  interface Target {
    void failNodesAt(long timeNanos, int failureIndex) throws IOException, InterruptedException;

    /** Returns the time at which the rejoin has ended. */
    long rejoinNodesAt(long timeNanos) throws IOException, InterruptedException;
  }

  private FaultSchedule() {}

  /** Repeats the failure only if its rejoin starts within {@code duration}. */
  static void runFaults(FaultSpec spec, Duration duration, Target target)
      throws IOException, InterruptedException {
    Duration period = spec.period();
    Duration rejoinTime = spec.rejoinTime();
    long failureNanos = spec.failureTime().toNanos();
    for (int index = 0; ; index++) {
      target.failNodesAt(failureNanos, index);
      if (rejoinTime == null) {
        return;
      }
      long outageNanos = rejoinTime.minus(spec.failureTime()).toNanos();
      long rejoinEndNanos = target.rejoinNodesAt(failureNanos + outageNanos);
      if (period == null) {
        return;
      }
      failureNanos =
          Math.max(failureNanos + period.toNanos(), rejoinEndNanos + RECONNECT_DELAY.toNanos());
      if (failureNanos + outageNanos >= duration.toNanos()) {
        return;
      }
    }
  }
}
