package io.ecstream.kafka.join;

import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.streams.processor.TaskId;

/**
 * The counters of the partitions that this process owns. They are part of a partition's state, so
 * they survive a restart and move with the partition. Thread-safe.
 */
public final class JoinCounters {
  /** The sums over {@code partitionCount} partitions, in the order of {@link JoinCounter}. */
  public record Totals(int partitionCount, Map<JoinCounter, Long> counts) {}

  private final Map<TaskId, Map<JoinCounter, Long>> countsByTask = new ConcurrentHashMap<>();

  public Totals getTotals() {
    List<Map<JoinCounter, Long>> partitions = List.copyOf(countsByTask.values());
    Map<JoinCounter, Long> sums = new EnumMap<>(JoinCounter.class);
    for (Map<JoinCounter, Long> counts : partitions) {
      counts.forEach((counter, count) -> sums.merge(counter, count, Long::sum));
    }
    return new Totals(partitions.size(), sums);
  }

  int countPartitions() {
    return countsByTask.size();
  }

  void publishCounts(TaskId task, Map<JoinCounter, Long> counts) {
    countsByTask.put(task, counts);
  }

  void removeCounts(TaskId task) {
    countsByTask.remove(task);
  }
}
