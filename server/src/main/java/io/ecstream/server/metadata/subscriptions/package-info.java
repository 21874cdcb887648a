/**
 * What retains results: the subscriptions with their filters and shards, and the leases of backups.
 */
package io.ecstream.server.metadata.subscriptions;
