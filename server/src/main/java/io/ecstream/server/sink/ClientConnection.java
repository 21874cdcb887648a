package io.ecstream.server.sink;

import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.SequencedMap;

/**
 * The subscriptions that one connection has opened. Their creation tokens stand for the token of a
 * client that sends none. Used only on the role thread.
 */
public final class ClientConnection {
  private static final int MAX_SUBSCRIPTION_COUNT = 1024;

  /** A token is absent if every call has named the subscription by its own token. */
  private final SequencedMap<String, Optional<Long>> tokensByName = new LinkedHashMap<>();

  boolean hasOpened(String subscription) {
    return tokensByName.containsKey(subscription);
  }

  Optional<Long> findToken(String subscription) {
    return tokensByName.getOrDefault(subscription, Optional.empty());
  }

  /** Without {@code creationToken}, the token of an earlier opening stays. */
  void recordOpening(String subscription, Optional<Long> creationToken) {
    tokensByName.putLast(subscription, creationToken.or(() -> findToken(subscription)));
    if (tokensByName.size() > MAX_SUBSCRIPTION_COUNT) {
      tokensByName.pollFirstEntry();
    }
  }
}
