/** The import of events: its cursors in the cluster, and the threads that read a topic. */
package io.ecstream.kafka.importer;
