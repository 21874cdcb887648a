/**
 * {@code Role} and {@code Environment}, the interface between a state machine and its threads,
 * clock and network; their implementation in a process; and utilities that several roles share.
 */
package io.ecstream.server.runtime;
