/**
 * The payload records of a source or sink. {@code PayloadHolder} stores and repairs them, and
 * {@code DispatchEncoder} sends their coded pieces to the {@code processor} role.
 */
package io.ecstream.server.holder;
