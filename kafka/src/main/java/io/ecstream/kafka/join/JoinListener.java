package io.ecstream.kafka.join;

/** Observes a {@link LabelJoin}. Calls come from any thread and must not block. */
public interface JoinListener {
  /** The totals of this process have changed. */
  void onCounters(JoinCounters.Totals totals);

  /** A record was left out, as the options allow. {@code problem} identifies it. */
  void onSkip(String problem);

  /** Like {@link #onSkip}, for an invalid record. */
  void onInvalidRecord(String problem);
}
