package io.ecstream.client;

/**
 * One input event.
 *
 * @param label NaN if there is none
 * @param sampleWeight 0 to 1e6
 * @param features the values in the job's feature order, NaN where missing; not copied until sent
 */
@SuppressWarnings("ArrayRecordComponent") // A List<Double> would box every value.
public record Event(
    String stream, long eventId, double label, double sampleWeight, double[] features) {
  public static Event createUnlabelled(String stream, long eventId, double... features) {
    return new Event(stream, eventId, Double.NaN, 1, features);
  }

  public static Event createLabelled(String stream, long eventId, double label, double[] features) {
    return new Event(stream, eventId, label, 1, features);
  }
}
