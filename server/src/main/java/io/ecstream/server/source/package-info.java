/**
 * The source role: accepts requests, groups them into runs, syncs each on two {@code holder} nodes,
 * and proposes it to the {@code metadata}.
 */
package io.ecstream.server.source;
