/**
 * The payload records of a source or sink. {@code PayloadHolder} stores and repairs them, and the
 * {@code dispatch} package sends their events to be scored.
 */
package io.ecstream.server.holder;
