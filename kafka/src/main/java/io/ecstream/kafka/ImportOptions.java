package io.ecstream.kafka;

/**
 * The choices of a {@link KafkaImporter}.
 *
 * @param stopsAtEnd return after the records that the topic has at the start
 * @param skipsInvalidRecords report an invalid record and continue, instead of failing
 * @param skipsDeletedRecords likewise for records that Kafka deleted, compacted or lost
 * @param allowsAbsentFeatures treat an absent feature as a missing value
 */
public record ImportOptions(
    String topic,
    boolean stopsAtEnd,
    boolean skipsInvalidRecords,
    boolean skipsDeletedRecords,
    boolean allowsAbsentFeatures) {}
