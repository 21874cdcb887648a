/** The offsets of a topic, and the checks for records that Kafka has removed or replaced. */
package io.ecstream.kafka.loss;
