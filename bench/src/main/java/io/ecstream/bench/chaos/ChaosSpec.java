package io.ecstream.bench.chaos;

import java.time.Duration;
import java.util.List;

/**
 * One run of the fault suite.
 *
 * @param duration shuffled passes over {@code faults} continue this long; the first always
 *     completes
 * @param checksPauses whether a pause beyond its promise is a violation, which needs an idle
 *     machine
 */
public record ChaosSpec(
    List<FaultKind> faults,
    Duration duration,
    double eventsPerSecond,
    double labelShare,
    long seed,
    boolean checksPauses) {
  /** Small, so that a flood or a stalled subscriber reaches it within seconds. */
  public static final String BACKLOG_SETTING = "backlog.max_bytes=256MiB";

  public ChaosSpec {
    faults = List.copyOf(faults);
    if (!(eventsPerSecond >= 100 && eventsPerSecond <= 1e9)) {
      throw new IllegalArgumentException("--rate is " + eventsPerSecond + "; expected 100 to 1e9");
    }
    if (!(labelShare >= 0 && labelShare <= 1)) {
      throw new IllegalArgumentException("--label-share is " + labelShare + "; expected 0 to 1");
    }
  }
}
