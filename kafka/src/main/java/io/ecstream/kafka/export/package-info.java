/** The export of results: its position in Kafka, its bindings, and the reconciliation. */
package io.ecstream.kafka.export;
