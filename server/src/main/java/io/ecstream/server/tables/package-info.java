/**
 * The tables of hashed weights, which are too large for the log. Sources and sinks keep copies of
 * those that the metadata lists, and sinks load the ones that they score with.
 */
package io.ecstream.server.tables;
