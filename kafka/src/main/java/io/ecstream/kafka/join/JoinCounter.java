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
  /** Other labels without a scored event. */
  UNMATCHED_LABELS,
  /** Labels that repeated an earlier one. */
  DUPLICATE_LABELS,
  /** Labels that differed from a settled one. */
  CONFLICTING_LABELS,
  /** Entries that were removed early, because their id had too many. */
  EVICTED_RECORDS,
  /** Labels that a different one replaced before their event was written. */
  CORRECTED_LABELS,
  /** Events that were dropped, because their label may have been that of another event. */
  AMBIGUOUS_EVENTS,
  /** Labelled events without a served prediction, because it may have been that of another. */
  AMBIGUOUS_PREDICTIONS,
  /** Events that were dropped at their label, because all their features are missing. */
  FEATURELESS_EVENTS
}
