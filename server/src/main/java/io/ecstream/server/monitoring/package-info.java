/**
 * The HTTP server of a node: health, metrics and the dashboard. See docs/reference/monitoring.md.
 */
package io.ecstream.server.monitoring;
