/**
 * The gRPC services. An event enters through {@code IngestService}, which passes it to the {@code
 * source} package, and its result leaves through {@code ResultsService}.
 */
package io.ecstream.server.api;
