package io.ecstream.kafka.format;

import java.util.List;

/**
 * The names of the fields of an event's record, apart from the features.
 *
 * @param earlierLabelFields the label fields of earlier jobs, oldest first. A record without {@code
 *     labelField} has the label of the last of these that it contains
 * @param allowsAbsentFeatures treat an absent feature as a missing value
 */
public record EventFormat(
    String streamField,
    String idField,
    String labelField,
    List<String> earlierLabelFields,
    boolean allowsAbsentFeatures) {
  /** The default names, which an exported result always has. */
  public static final EventFormat DEFAULTS =
      new EventFormat("stream", "event_id", "label", List.of(), false);

  static final String SERVED_PREDICTION_FIELD = "served_prediction";
}
