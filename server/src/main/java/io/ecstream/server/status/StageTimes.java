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
