/**
 * The replicated state machine, {@code MetadataState}: the total order, producers and
 * subscriptions. A record that it commits is acknowledged by the {@code source} package and scored
 * by the {@code scoring} package.
 */
package io.ecstream.server.metadata;
