/** The Kafka clients that the import, export and join share. See docs/reference/kafka.md. */
package io.ecstream.kafka;
