/** The Kafka Streams application that joins late labels to scored events. */
package io.ecstream.kafka.join;
