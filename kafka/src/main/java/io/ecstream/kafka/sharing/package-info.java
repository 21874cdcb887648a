/** Distributes the shards of a connector over its running processes. */
package io.ecstream.kafka.sharing;
