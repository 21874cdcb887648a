/**
 * The {@code Network} between nodes, on Netty: connections, handshake, framing and bounded queues.
 */
package io.ecstream.server.transport;
