/** The Kafka connector: {@code KafkaImporter} and {@code KafkaExporter}. See docs/kafka.md. */
package io.ecstream.kafka;
