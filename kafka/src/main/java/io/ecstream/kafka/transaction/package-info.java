/** The state of Kafka's transactions and of a join's group, and the repair of lost markers. */
package io.ecstream.kafka.transaction;
