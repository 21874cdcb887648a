package io.ecstream.client;

import io.ecstream.protocol.TextIdException;
import org.jspecify.annotations.Nullable;

/**
 * The result of one event.
 *
 * @param batch the index of its micro-batch in the total order
 * @param modelVersion the version that scored it
 * @param label NaN if the event had none
 * @param prediction the probability, or the estimate under the squared loss
 * @param textId null if the id is an integer
 * @param servedPrediction NaN if the event had none
 */
public record Result(
    long offset,
    long batch,
    long modelVersion,
    String stream,
    long eventId,
    double label,
    double prediction,
    @Nullable String textId,
    double servedPrediction) {

  /** Creates a result with an integer id and no served prediction. */
  public Result(
      long offset,
      long batch,
      long modelVersion,
      String stream,
      long eventId,
      double label,
      double prediction) {
    this(offset, batch, modelVersion, stream, eventId, label, prediction, null, Double.NaN);
  }

  /**
   * Returns the integer id.
   *
   * @throws TextIdException if the id is text
   */
  @Override
  public long eventId() {
    return TextIdException.requireIntegerId(eventId, textId);
  }

  /** Returns the text id, or the integer id in decimal. */
  public String formatId() {
    return textId == null ? Long.toString(eventId) : textId;
  }
}
