package io.ecstream.kafka.join;

/** What the join counts. The names are keys of a state store. */
public enum JoinCounter {
  KEPT_EVENTS,
  LABELLED_EVENTS,
  /** Scored events whose window ended without a label. */
  EXPIRED_EVENTS,
  /** Events whose window ended without a result. */
  UNSCORED_EVENTS,
  /** Labels that arrived within one window after their event had expired. */
  EXPIRED_LABELS,
  /** Other labels whose window ended without a scored event. */
  UNMATCHED_LABELS,
  /** Labels that repeated an earlier one. */
  DUPLICATE_LABELS,
  /** Labels that differed from an earlier one. */
  CONFLICTING_LABELS,
  /** Entries that were removed early, because their id had too many. */
  EVICTED_RECORDS
}
