/**
 * The payload records of a source or sink. {@code PayloadHolder} stores and repairs them, and
 * {@code DispatchPlanner}, {@code DispatchLoader} and {@code Dispatcher} send their coded pieces to
 * the {@code processor} role.
 */
package io.ecstream.server.holder;
