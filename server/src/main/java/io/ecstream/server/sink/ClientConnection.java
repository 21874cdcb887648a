package io.ecstream.server.sink;

import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.SequencedMap;

/**
 * The creation tokens of the subscriptions that one connection has opened. They stand for the token
 * of a client that sends none. Used only on the role thread.
 */
public final class ClientConnection {
  private static final int MAX_SUBSCRIPTION_COUNT = 1024;

  private final SequencedMap<String, Long> tokensByName = new LinkedHashMap<>();

  Optional<Long> findToken(String subscription) {
    return Optional.ofNullable(tokensByName.get(subscription));
  }

  void recordToken(String subscription, long creationToken) {
    tokensByName.putLast(subscription, creationToken);
    if (tokensByName.size() > MAX_SUBSCRIPTION_COUNT) {
      tokensByName.pollFirstEntry();
    }
  }
}
