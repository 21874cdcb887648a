/**
 * The retained results: their store, the {@link io.ecstream.server.results.ResultServer} that sends
 * and repairs them on a sink, and the copy that a source keeps while a sink has none.
 */
package io.ecstream.server.results;
