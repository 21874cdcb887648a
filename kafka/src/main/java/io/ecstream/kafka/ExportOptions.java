package io.ecstream.kafka;

import org.jspecify.annotations.Nullable;

/**
 * The choices of a {@link KafkaExporter}.
 *
 * @param subscription null for the export's own
 * @param isUnlabelledOnly the subscription must omit the results of labelled events
 * @param endOffset return once the results below this offset are in Kafka
 * @param reconciles replace the position in Kafka with a {@link Reconciler}, and return. It
 *     compares all results, whatever {@code endOffset} is
 */
public record ExportOptions(
    String topic,
    @Nullable String subscription,
    boolean isUnlabelledOnly,
    long endOffset,
    boolean reconciles) {}
