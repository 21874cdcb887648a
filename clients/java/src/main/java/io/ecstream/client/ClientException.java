package io.ecstream.client;

/** A failure that retrying did not or cannot resolve. */
public class ClientException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  ClientException(String message) {
    super(message);
  }

  ClientException(String message, Throwable cause) {
    super(message, cause);
  }

  /** Returns an equivalent exception, because try-with-resources cannot suppress one in itself. */
  ClientException createCopy() {
    return new ClientException(String.valueOf(getMessage()));
  }
}
