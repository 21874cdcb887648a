package io.ecstream.kafka.join;

import io.ecstream.kafka.SharedCall;
import io.ecstream.kafka.transaction.GroupProgress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;
import org.apache.kafka.common.TopicPartition;

/**
 * Holds each barrier until the join has committed the records that some topics had after the
 * barrier was added. The waits overlap, so none starts only at the end of another. For one thread.
 */
final class BarrierQueue {
  /** Bounds the memory during a backlog. Further barriers share the next wait. */
  static final int MAX_WAIT_COUNT = 32;

  /** Has the contract of {@link GroupProgress#hasUnconsumedRecord}. */
  interface ProgressCheck {
    boolean hasUnconsumedRecord(Map<TopicPartition, Long> endOffsets) throws InterruptedException;
  }

  private record Wait(List<InputBarrier> barriers, Map<TopicPartition, Long> endOffsets) {}

  private final SharedCall.Call<Map<TopicPartition, Long>> endOffsetCall;
  private final ProgressCheck progress;
  private final List<InputBarrier> newBarriers = new ArrayList<>();
  private final Queue<Wait> waits = new ArrayDeque<>();

  BarrierQueue(SharedCall.Call<Map<TopicPartition, Long>> endOffsetCall, ProgressCheck progress) {
    this.endOffsetCall = endOffsetCall;
    this.progress = progress;
  }

  void addBarrier(InputBarrier barrier) {
    newBarriers.add(barrier);
  }

  /**
   * Passes the barriers whose wait has ended to {@code destination}, in the order of their
   * addition. An exception loses none.
   */
  void releaseBarriers(Consumer<InputBarrier> destination) throws InterruptedException {
    if (newBarriers.isEmpty() && waits.isEmpty()) {
      return;
    }
    Map<TopicPartition, Long> currentOffsets = endOffsetCall.fetchValue();
    for (Wait wait : waits) {
      // A truncation lowers an end offset.
      wait.endOffsets.replaceAll(
          (partition, offset) -> Math.min(offset, currentOffsets.getOrDefault(partition, offset)));
    }
    if (!newBarriers.isEmpty() && waits.size() < MAX_WAIT_COUNT) {
      waits.add(new Wait(List.copyOf(newBarriers), new HashMap<>(currentOffsets)));
      newBarriers.clear();
    }
    while (!waits.isEmpty() && !progress.hasUnconsumedRecord(waits.element().endOffsets)) {
      waits.remove().barriers.forEach(destination);
    }
  }
}
