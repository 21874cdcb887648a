/**
 * The controller role: orders proposals through the {@code consensus} package, and sends the order
 * to the {@code metadata} replica of every source and sink.
 */
package io.ecstream.server.controller;
