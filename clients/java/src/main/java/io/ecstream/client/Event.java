package io.ecstream.client;

import io.ecstream.protocol.EventValidator;
import org.jspecify.annotations.Nullable;

/**
 * One input event.
 *
 * @param eventId 0 if the id is text
 * @param label NaN if there is none
 * @param sampleWeight 0 to 1e6
 * @param features the values in the job's feature order, NaN where missing; not copied until sent
 * @param textId null if the id is an integer
 * @param servedPrediction the prediction that was served before the label was known, or NaN. It
 *     does not affect training, and returns with the result
 */
@SuppressWarnings("ArrayRecordComponent") // A List<Double> would box every value.
public record Event(
    String stream,
    long eventId,
    double label,
    double sampleWeight,
    double[] features,
    @Nullable String textId,
    double servedPrediction) {

  /** Creates an event with an integer id and no served prediction. */
  public Event(String stream, long eventId, double label, double sampleWeight, double[] features) {
    this(stream, eventId, label, sampleWeight, features, null, Double.NaN);
  }

  public static Event createUnlabelled(String stream, long eventId, double... features) {
    return new Event(stream, eventId, Double.NaN, 1, features);
  }

  public static Event createUnlabelled(String stream, String textId, double... features) {
    return createLabelled(stream, textId, Double.NaN, features);
  }

  public static Event createLabelled(String stream, long eventId, double label, double[] features) {
    return new Event(stream, eventId, label, 1, features);
  }

  public static Event createLabelled(
      String stream, String textId, double label, double[] features) {
    return new Event(stream, 0, label, 1, features, textId, Double.NaN);
  }

  public Event withServedPrediction(double prediction) {
    return new Event(stream, eventId, label, sampleWeight, features, textId, prediction);
  }

  /** Returns the text id, or the integer id in decimal. */
  public String formatId() {
    return textId == null ? Long.toString(eventId) : textId;
  }

  /**
   * Throws {@link io.ecstream.protocol.InvalidEventException} unless the job accepts this event.
   */
  public void validateValues(EventValidator validator) {
    validator.validateEvent(
        stream, eventId, label, sampleWeight, features, textId, servedPrediction);
  }
}
