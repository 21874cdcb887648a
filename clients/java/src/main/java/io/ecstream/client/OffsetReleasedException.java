package io.ecstream.client;

/**
 * The requested offset is no longer retained, because every subscription has consumed it, or
 * because this subscription exceeded its lag limit and expired.
 */
public final class OffsetReleasedException extends ClientException {
  private static final long serialVersionUID = 1L;

  OffsetReleasedException(String message) {
    super(message);
  }
}
