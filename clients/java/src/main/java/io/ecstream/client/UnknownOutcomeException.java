package io.ecstream.client;

/** The client stopped waiting for an answer. The operation may or may not have taken effect. */
public final class UnknownOutcomeException extends ClientException {
  private static final long serialVersionUID = 1L;

  UnknownOutcomeException(String message) {
    super(message);
  }

  @Override
  ClientException createCopy() {
    return new UnknownOutcomeException(String.valueOf(getMessage()));
  }
}
