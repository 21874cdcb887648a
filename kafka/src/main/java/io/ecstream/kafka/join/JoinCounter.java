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
  /** Skipped labels that contradicted an earlier record of their id. */
  CONFLICTING_LABELS,
  /** Events that repeated an earlier one. */
  DUPLICATE_EVENTS,
  /** Results after the first one of their id. */
  DUPLICATE_RESULTS,
  /** Skipped events and results that contradicted an earlier record of their id. */
  CONFLICTING_EVENTS,
  /** Kept events that were dropped, because the records of their id contradict each other. */
  AMBIGUOUS_EVENTS,
  /** Labelled events whose result may be that of another event with their id. */
  AMBIGUOUS_PREDICTIONS,
  /** Events that were dropped at their label, because all their features are missing. */
  FEATURELESS_EVENTS
}
