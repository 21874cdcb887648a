/**
 * The source role: accepts requests, packs them into records, syncs each on two {@code holder}
 * nodes, and proposes it to the {@code metadata}.
 */
package io.ecstream.server.source;
