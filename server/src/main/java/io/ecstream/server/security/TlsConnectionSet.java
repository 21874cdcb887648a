package io.ecstream.server.security;

import io.ecstream.server.security.TlsConnection.Action;
import io.netty.channel.Channel;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The open TLS connections of all ports of a node. */
final class TlsConnectionSet {
  private static final Logger LOGGER = LoggerFactory.getLogger(TlsConnectionSet.class);

  /** A check spreads its actions over this time, so that a client keeps its other nodes. */
  private static final long SPREAD_NANOS = TimeUnit.SECONDS.toNanos(4);

  /** Per check. The handshakes share their thread with the heartbeat timer. */
  private static final int MAX_REPLACEMENT_COUNT = 400;

  private final Set<TlsConnection> connections = ConcurrentHashMap.newKeySet();

  /** Keeps {@code connection} until {@code channel} closes. Thread-safe. */
  @SuppressWarnings("FutureReturnValueIgnored")
  void addConnection(Channel channel, TlsConnection connection) {
    channel.attr(TlsConnection.KEY).set(connection);
    connections.add(connection);
    channel.closeFuture().addListener(_ -> connections.remove(connection));
  }

  /** Closes the connections that {@code material} does not admit, and replaces outdated ones. */
  void checkConnections(TlsMaterial material, Instant now) {
    List<TlsConnection> outdated = new ArrayList<>();
    List<TlsConnection> rejected = new ArrayList<>();
    for (TlsConnection connection : connections) {
      switch (connection.selectAction(material, now)) {
        case REPLACE -> outdated.add(connection);
        case CLOSE -> rejected.add(connection);
        case KEEP -> {}
      }
    }
    scheduleActions(outdated, Action.REPLACE, MAX_REPLACEMENT_COUNT);
    scheduleActions(rejected, Action.CLOSE, Integer.MAX_VALUE);
    if (!rejected.isEmpty()) {
      LOGGER.warn(
          "Closing {} connections; for one, {}",
          rejected.size(),
          rejected.getFirst().describeRejection(now));
    }
  }

  private static void scheduleActions(List<TlsConnection> selected, Action action, int maxCount) {
    Collections.shuffle(selected);
    int count = Math.min(selected.size(), maxCount);
    for (int index = 0; index < count; index++) {
      // The random part separates the actions of nodes that check at the same time.
      double position = index + ThreadLocalRandom.current().nextDouble();
      selected.get(index).scheduleAction(action, (long) (SPREAD_NANOS * position / count));
    }
  }
}
