/**
 * Sends the micro-batches of a source or sink as manifests to the sinks, and as coded pieces to the
 * {@code processor} role. {@code DispatchStages} is the entry point.
 */
package io.ecstream.server.dispatch;
