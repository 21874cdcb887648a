/**
 * A source's or sink's copy of the metadata: it follows the log, proposes commands, and rejects
 * messages of another history.
 */
package io.ecstream.server.metadata.replica;
