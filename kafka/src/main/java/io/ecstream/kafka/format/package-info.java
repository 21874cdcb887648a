/** The JSON of the records that the connectors transfer; docs/reference/kafka.md specifies it. */
package io.ecstream.kafka.format;
