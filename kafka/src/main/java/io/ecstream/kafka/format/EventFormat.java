package io.ecstream.kafka.format;

/**
 * The names of the fields of an event's record, apart from the features.
 *
 * @param allowsAbsentFeatures treat an absent feature as a missing value
 */
public record EventFormat(
    String streamField, String idField, String labelField, boolean allowsAbsentFeatures) {
  /** The default names, which an exported result always has. */
  public static final EventFormat DEFAULTS = new EventFormat("stream", "event_id", "label", false);

  static final String SERVED_PREDICTION_FIELD = "served_prediction";
}
