/** The JSON of the records that the connector reads and writes; docs/kafka.md specifies it. */
package io.ecstream.kafka.format;
