/**
 * The processor role: multiplies pieces from a {@code holder} by model versions, and replies to the
 * {@code scoring} pipeline of a sink.
 */
package io.ecstream.server.processor;
