/**
 * The total order of micro-batches and changes, its division into runs and dispatches, and the
 * skips of lost input.
 */
package io.ecstream.server.metadata.order;
