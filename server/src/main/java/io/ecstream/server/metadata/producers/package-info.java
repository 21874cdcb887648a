/** The producer ids, their epochs and committed sequences, and their bytes in the backlog. */
package io.ecstream.server.metadata.producers;
