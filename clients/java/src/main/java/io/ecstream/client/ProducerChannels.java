package io.ecstream.client;

import com.google.common.io.Closer;
import io.ecstream.protocol.v1.ActiveNodes;
import java.io.IOException;
import java.nio.channels.SocketChannel;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One connection to each source, which some producers of one {@link ClientConfig} object share. It
 * follows the changes of the sources for all of them, and passes the clock's ticks to those that
 * have requests. Only {@link #acquireChannels}, {@link #releaseChannels} and {@link #getChannels}
 * may be called outside the I/O thread.
 */
final class ProducerChannels {
  /** A producer without requests only opens and closes calls, which can wait for 100 ms. */
  private static final int TICKS_PER_IDLE_POLL = 10;

  /** For the selector of a new thread, and for the files that the JVM reads on first use. */
  private static final int SPARE_DESCRIPTOR_COUNT = 8;

  private static final IdentityHashMap<ClientConfig, SharedPool<ProducerChannels>> POOLS_BY_CONFIG =
      new IdentityHashMap<>();

  /** The TCP connection on which a source's Produce calls have started. */
  static final class Connection {
    private int callCount;

    /** Set once later calls use another connection. */
    private @Nullable SendMonitor finalMonitor;

    final SendQueue queue;

    private Connection(NodeChannels channels, int sourceIndex) {
      queue =
          new SendQueue(
              () -> finalMonitor == null ? channels.getSendMonitor(sourceIndex) : finalMonitor,
              channels::execute);
    }

    boolean isReplaced() {
      return finalMonitor != null;
    }
  }

  private final ClientConfig config;
  private final NodeChannels channels;
  private final NodeDirectory directory;
  private final Set<ProduceSession> sessions = new LinkedHashSet<>();
  private final Map<Integer, Connection> connectionsBySource = new HashMap<>();
  private List<Integer> sourceIndexes;
  private long tickCount;

  private ProducerChannels(ClientConfig config) {
    this.config = config;
    channels =
        new NodeChannels("source", config.sourceAddresses(), config, /* connectsOnDemand= */ true);
    directory = new NodeDirectory(channels.listAddresses());
    sourceIndexes = channels.listNodeIndexes();
  }

  /** Returns new channels unless {@code config} has {@code maxConnectionCount} of them. */
  static ProducerChannels acquireChannels(ClientConfig config, int maxConnectionCount) {
    synchronized (POOLS_BY_CONFIG) {
      SharedPool<ProducerChannels> pool =
          Objects.requireNonNullElseGet(POOLS_BY_CONFIG.get(config), SharedPool::new);
      ProducerChannels shared =
          pool.acquireItem(maxConnectionCount, maxConnectionCount, () -> openChannels(config));
      POOLS_BY_CONFIG.put(config, pool);
      return shared;
    }
  }

  /** The last user disconnects. */
  void releaseChannels() {
    synchronized (POOLS_BY_CONFIG) {
      SharedPool<ProducerChannels> pool = Objects.requireNonNull(POOLS_BY_CONFIG.get(config));
      if (!pool.releaseItem(this)) {
        return;
      }
      if (pool.isEmpty()) {
        POOLS_BY_CONFIG.remove(config);
      }
    }
    channels.close();
  }

  NodeChannels getChannels() {
    return channels;
  }

  /** Returns the node indexes of the current sources: the configured ones first. */
  List<Integer> getSourceIndexes() {
    return sourceIndexes;
  }

  void addSession(ProduceSession session) {
    sessions.add(session);
  }

  void removeSession(ProduceSession session) {
    sessions.remove(session);
  }

  /** Handles the {@code list} that a call of {@code session} has got from {@code senderIndex}. */
  void recordSources(ProduceSession session, int senderIndex, ActiveNodes list) {
    List<String> addresses = directory.recordList(channels.getAddress(senderIndex), list);
    channels.setNodes(addresses);
    boolean hasChanged = replaceSources(addresses.stream().map(channels::getNodeIndex).toList());
    for (ProduceSession informed : hasChanged ? sessions : Set.of(session)) {
      for (String address : addresses) {
        informed.identifySource(channels.getNodeIndex(address), directory.findNode(address));
      }
    }
  }

  /** Counts a new call to {@code sourceIndex}, and returns its connection. */
  Connection recordCallStart(int sourceIndex) {
    Connection connection =
        connectionsBySource.computeIfAbsent(sourceIndex, index -> new Connection(channels, index));
    connection.callCount++;
    return connection;
  }

  /** Returns whether {@code connection} has no further call. */
  boolean recordCallEnd(Connection connection) {
    return --connection.callCount == 0;
  }

  /**
   * Makes later calls use a new connection, unless another producer has already replaced {@code
   * connection}. That closes once its remaining calls have ended, which each does when it is idle.
   */
  void replaceConnection(int sourceIndex, Connection connection) {
    if (connectionsBySource.remove(sourceIndex, connection)) {
      connection.finalMonitor = channels.getSendMonitor(sourceIndex);
      channels.replaceConnection(sourceIndex);
    }
  }

  private static ProducerChannels openChannels(ClientConfig config) {
    requireDescriptors(config.sourceAddresses().size() + SPARE_DESCRIPTOR_COUNT);
    ProducerChannels shared = new ProducerChannels(config);
    shared.channels.setTickListener(shared::handleTick);
    return shared;
  }

  /** gRPC would retry a socket that it cannot open, like a source that is down. */
  private static void requireDescriptors(int descriptorCount) {
    try (Closer sockets = Closer.create()) {
      for (int count = 0; count < descriptorCount; count++) {
        sockets.register(SocketChannel.open());
      }
    } catch (IOException e) {
      throw new ClientException(
          "cannot open a socket for each source (%s); raise this process's limit of file descriptors (ulimit -n), or open its producers with one ClientConfig object and a lower maxConnectionCount"
              .formatted(e.getMessage()),
          e);
    }
  }

  private void handleTick() {
    boolean pollsIdleSessions = tickCount++ % TICKS_PER_IDLE_POLL == 0;
    if (pollsIdleSessions) {
      replaceSources(channels.listNodeIndexes());
    }
    for (ProduceSession session : sessions) {
      if (pollsIdleSessions || session.hasRequests()) {
        session.handleTick();
      }
    }
  }

  /** Returns whether the set of sources has changed. */
  private boolean replaceSources(List<Integer> indexes) {
    if (indexes.size() == sourceIndexes.size() && indexes.containsAll(sourceIndexes)) {
      return false;
    }
    sourceIndexes = indexes;
    sessions.forEach(session -> session.replaceSources(indexes));
    return true;
  }
}
