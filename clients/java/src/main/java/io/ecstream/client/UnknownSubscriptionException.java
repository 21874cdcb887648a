package io.ecstream.client;

/** The cluster has no subscription of the given name, or not the one that a subscriber opened. */
public final class UnknownSubscriptionException extends ClientException {
  private static final long serialVersionUID = 1L;

  UnknownSubscriptionException(String name) {
    super(
        "subscription '%s' does not exist, or was deleted while it was open; see 'ecstream subscription list|create'"
            .formatted(name));
  }
}
