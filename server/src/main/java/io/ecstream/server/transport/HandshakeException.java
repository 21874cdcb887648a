package io.ecstream.server.transport;

import java.io.IOException;

/** The handshake of a peer is refused. The message is meant for the operator. */
final class HandshakeException extends IOException {
  private static final long serialVersionUID = 1;

  HandshakeException(String message) {
    super(message);
  }
}
