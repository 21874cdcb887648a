/** The Kafka connectors for events and results. See docs/reference/kafka.md. */
package io.ecstream.kafka;
