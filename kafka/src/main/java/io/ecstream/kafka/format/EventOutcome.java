package io.ecstream.kafka.format;

import org.jspecify.annotations.Nullable;

/**
 * What a label's record or an exported result says about an event.
 *
 * @param id the text id, or the integer id in decimal
 * @param stream null if the record has none
 * @param label NaN if the record has none
 * @param prediction NaN for a label's record
 */
public record EventOutcome(String id, @Nullable String stream, double label, double prediction) {}
