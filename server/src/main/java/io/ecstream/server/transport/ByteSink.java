package io.ecstream.server.transport;

import java.io.IOException;
import java.nio.ByteBuffer;

/** A stage of a connection's byte stream. */
interface ByteSink {
  /** Consumes all remaining bytes of a direct buffer, and keeps no reference to it. */
  void consumeBytes(ByteBuffer bytes) throws IOException;
}
