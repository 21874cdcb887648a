package io.ecstream.client;

/**
 * The result of one event.
 *
 * @param batch the index of its micro-batch in the total order
 * @param modelVersion the version that scored it
 * @param label NaN if the event had none
 * @param prediction the probability, or the estimate under the squared loss
 */
public record Result(
    long offset,
    long batch,
    long modelVersion,
    String stream,
    long eventId,
    double label,
    double prediction) {}
