package io.ecstream.server.runtime;

import io.grpc.Status;

/** The server's half of a client's streaming call. Used on the role thread; never blocks. */
public interface ResponseStream<T> {
  /** Returns false while the client has not read what was sent. */
  boolean isReady();

  /** Returns whether either side has ended the call. Sending is then a no-op. */
  boolean isClosed();

  /** Returns the size at which the next response should end, because memory is limited. */
  default int getMaxResponseBytes() {
    return Integer.MAX_VALUE;
  }

  void send(T response);

  /** Ends the call with {@code status}, which may be OK. */
  void close(Status status);
}
