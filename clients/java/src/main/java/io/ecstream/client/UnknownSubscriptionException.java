package io.ecstream.client;

/** The cluster has no subscription of the given name. */
public final class UnknownSubscriptionException extends ClientException {
  private static final long serialVersionUID = 1L;

  UnknownSubscriptionException(String name) {
    super("subscription '" + name + "' does not exist; see 'ecstream subscription list|create'");
  }
}
