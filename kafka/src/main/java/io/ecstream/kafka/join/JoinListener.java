package io.ecstream.kafka.join;

import java.util.Map;

/** Observes a {@link LabelJoin}. Calls come from any thread and must not block. */
public interface JoinListener {
  /** The totals of the {@code partitionCount} partitions that this process owns have changed. */
  void onCounters(int partitionCount, Map<JoinCounter, Long> counters);

  /** A record was left out, as the options allow. {@code problem} identifies it. */
  void onSkip(String problem);
}
