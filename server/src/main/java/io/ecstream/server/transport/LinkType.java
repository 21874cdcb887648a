package io.ecstream.server.transport;

import io.ecstream.config.NodeRole;

/** The topology of the cluster, and the limits of the connections between two nodes. */
enum LinkType {
  /** Between a processor and a source or sink. There are hundreds, so each must be cheap. */
  PROCESSOR(1, 2 << 20, 512 << 10, 200, 1_000, 10_000),
  /** Between a controller and a controller, source or sink. */
  CONTROL(1, 16 << 20, 8 << 20, 50, 250, 1_000),
  /** Between sources and sinks: connection 0 for small messages, and four for large ones. */
  PAYLOAD(5, 32 << 20, 8 << 20, 50, 250, 1_000);

  final int connectionCount;

  /** A connection refuses messages while this many bytes wait for its socket. */
  final int maxSendQueueBytes;

  /** A connection stops reading while this many of its bytes wait for the role thread. */
  final int maxReceiveQueueBytes;

  final int reconnectDelayMillis;

  /** At most the 1 s after which TCP retransmits a SYN, with backoff. */
  final int connectTimeoutMillis;

  final int handshakeTimeoutMillis;

  LinkType(
      int connectionCount,
      int maxSendQueueBytes,
      int maxReceiveQueueBytes,
      int reconnectDelayMillis,
      int connectTimeoutMillis,
      int handshakeTimeoutMillis) {
    this.connectionCount = connectionCount;
    this.maxSendQueueBytes = maxSendQueueBytes;
    this.maxReceiveQueueBytes = maxReceiveQueueBytes;
    this.reconnectDelayMillis = reconnectDelayMillis;
    this.connectTimeoutMillis = connectTimeoutMillis;
    this.handshakeTimeoutMillis = handshakeTimeoutMillis;
  }

  static LinkType selectType(NodeRole first, NodeRole second) {
    if (first == NodeRole.PROCESSOR || second == NodeRole.PROCESSOR) {
      return PROCESSOR;
    }
    return first == NodeRole.CONTROLLER || second == NodeRole.CONTROLLER ? CONTROL : PAYLOAD;
  }

  /** Returns whether nodes of role {@code dialer} open connections to those of {@code listener}. */
  static boolean isDialing(NodeRole dialer, NodeRole listener) {
    return switch (dialer) {
      case SOURCE, SINK -> true;
      case CONTROLLER -> listener == NodeRole.CONTROLLER;
      case PROCESSOR -> false;
    };
  }
}
