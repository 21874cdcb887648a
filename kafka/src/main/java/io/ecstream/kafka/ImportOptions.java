package io.ecstream.kafka;

import io.ecstream.kafka.format.EventFormat;

/**
 * The choices of a {@link KafkaImporter}.
 *
 * @param stopsAtEnd return after the records that the topic has at the start
 * @param skipsInvalidRecords report an invalid record and continue, instead of failing
 * @param skipsDeletedRecords likewise for records that Kafka deleted, compacted or lost
 * @param threadCount the most consumers that fetch concurrently
 */
public record ImportOptions(
    String topic,
    boolean stopsAtEnd,
    boolean skipsInvalidRecords,
    boolean skipsDeletedRecords,
    EventFormat format,
    int threadCount) {}
