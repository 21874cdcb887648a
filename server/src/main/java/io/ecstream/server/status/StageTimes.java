package io.ecstream.server.status;

import io.ecstream.server.runtime.StageTimers;
import io.ecstream.server.wire.StageTime;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;

/** Reads the recent maximum of each timer of a node's {@link StageTimers}. */
final class StageTimes {
  private static final long MIN_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private StageTimes() {}

  /**
   * Adds {@code waitNanos} in {@code stage}, which covers the events that no timer has recorded.
   */
  static List<StageTime> listTimes(
      MeterRegistry registry, String nodeId, String stage, long waitNanos) {
    List<StageTime> times = new ArrayList<>();
    for (Timer timer : registry.find(StageTimers.STAGE_METRIC).timers()) {
      times.add(createTime(getTag(timer, "stage"), nodeId, getMaxNanos(timer)));
    }
    for (Timer timer : registry.find(StageTimers.SYNC_METRIC).timers()) {
      times.add(createTime("sync", getTag(timer, "holder"), getMaxNanos(timer)));
    }
    times.add(createTime(stage, nodeId, waitNanos));
    times.removeIf(time -> time.getMaxNanos() == 0);
    return times;
  }

  /**
   * Adds the stage {@code pause} if this node stalled for {@code pauseNanos}, and omits the
   * holders' sync times that consist mostly of that stall.
   */
  static List<StageTime> attributePause(List<StageTime> times, String nodeId, long pauseNanos) {
    if (pauseNanos <= MIN_PAUSE_NANOS) {
      return times;
    }
    List<StageTime> keptTimes = new ArrayList<>(times);
    keptTimes.removeIf(
        time -> time.getStage().equals("sync") && time.getMaxNanos() <= 2 * pauseNanos);
    keptTimes.add(createTime("pause", nodeId, pauseNanos));
    return keptTimes;
  }

  private static StageTime createTime(String stage, String nodeId, long maxNanos) {
    return StageTime.newBuilder().setStage(stage).setNodeId(nodeId).setMaxNanos(maxNanos).build();
  }

  private static String getTag(Timer timer, String key) {
    return Objects.requireNonNull(timer.getId().getTag(key));
  }

  private static long getMaxNanos(Timer timer) {
    return (long) timer.max(TimeUnit.NANOSECONDS);
  }
}
