package io.ecstream.cli.csv;

/**
 * One row of a result CSV.
 *
 * @param label NaN if the event has none
 */
public record ResultRow(
    long offset,
    long batch,
    long modelVersion,
    String stream,
    long eventId,
    double label,
    double prediction) {}
