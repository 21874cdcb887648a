/**
 * Trains a job's challengers in a sink's memory, beside the update chain, and compares them with
 * the job's optimizer. No result and no checkpoint depends on anything here; see
 * docs/reference/challengers.md.
 */
package io.ecstream.server.challengers;
