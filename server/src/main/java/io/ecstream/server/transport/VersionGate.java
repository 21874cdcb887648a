package io.ecstream.server.transport;

import io.ecstream.server.runtime.ClusterVersion;
import io.ecstream.server.runtime.FatalNodeException;
import io.ecstream.server.wire.Handshake;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.channel.Channel;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;

/**
 * Keeps this node connected only to peers that support its {@link ClusterVersion}, and stops it if
 * a peer has applied a version that this build lacks. Thread-safe.
 */
final class VersionGate {
  private final Executor roleExecutor;
  private final Map<Channel, String> peerIdsByChannel = new HashMap<>();
  private final Map<String, ClusterVersion.Range> versionsByPeer = new ConcurrentHashMap<>();

  /** 0 until this node has applied a version; always 0 in a processor, which has no log. */
  private volatile int appliedVersion;

  VersionGate(Executor roleExecutor, MeterRegistry registry) {
    this.roleExecutor = roleExecutor;
    Gauge.builder(
            "ecstream.cluster.version",
            () -> appliedVersion == 0 ? Double.NaN : (double) appliedVersion)
        .description("The cluster version that this controller, source or sink has applied")
        .register(registry);
    Gauge.builder("ecstream.supported.cluster.version", ClusterVersion.SUPPORTED::min)
        .description("The range of cluster versions that this node's release supports")
        .tag("bound", "min")
        .register(registry);
    Gauge.builder("ecstream.supported.cluster.version", ClusterVersion.SUPPORTED::max)
        .tag("bound", "max")
        .register(registry);
  }

  Handshake addVersions(Handshake handshake) {
    return handshake.toBuilder()
        .setMinClusterVersion(ClusterVersion.SUPPORTED.min())
        .setMaxClusterVersion(ClusterVersion.SUPPORTED.max())
        .setAppliedClusterVersion(appliedVersion)
        .build();
  }

  /** Registers the connection of an authenticated peer, or refuses it. */
  synchronized void admitPeer(Channel channel, Handshake peer) throws HandshakeException {
    String peerId = peer.getSenderId();
    try {
      ClusterVersion.requireSupported(peer.getAppliedClusterVersion(), "node " + peerId);
    } catch (FatalNodeException e) {
      // An exception in a channel's handler would only close the connection.
      roleExecutor.execute(
          () -> {
            throw e;
          });
      throw new HandshakeException(String.valueOf(e.getMessage()));
    }
    var versions =
        new ClusterVersion.Range(peer.getMinClusterVersion(), peer.getMaxClusterVersion());
    if (isOutdated(versions)) {
      throw new HandshakeException(
          "node '%s' supports cluster version %s, but the cluster is finalized at %d; upgrade that node"
              .formatted(peerId, versions, appliedVersion));
    }
    if (versions.min() > ClusterVersion.SUPPORTED.max()
        || versions.max() < ClusterVersion.SUPPORTED.min()) {
      throw new HandshakeException(
          "node '%s' supports cluster version %s, but this node %s; only adjacent releases run together"
              .formatted(peerId, versions, ClusterVersion.SUPPORTED));
    }
    versionsByPeer.put(peerId, versions);
    peerIdsByChannel.put(channel, peerId);
    channel.closeFuture().addListener(_ -> removeChannel(channel));
  }

  /** Returns the range in the latest handshake of {@code peerId}, while it has a connection. */
  Optional<ClusterVersion.Range> findVersions(String peerId) {
    return Optional.ofNullable(versionsByPeer.get(peerId));
  }

  /** Returns whether no message may be sent to {@code peerId}, whose connections are closing. */
  boolean isOutdated(String peerId) {
    ClusterVersion.Range versions = versionsByPeer.get(peerId);
    return versions != null && isOutdated(versions);
  }

  /** Closes the connections of the peers that lack {@code version}. For the role thread. */
  @SuppressWarnings("FutureReturnValueIgnored")
  void raiseVersion(int version) {
    if (version <= appliedVersion) {
      return;
    }
    synchronized (this) {
      appliedVersion = version;
      peerIdsByChannel.forEach(
          (channel, peerId) -> {
            if (isOutdated(peerId)) {
              channel.close();
            }
          });
    }
  }

  private boolean isOutdated(ClusterVersion.Range versions) {
    return versions.max() < appliedVersion;
  }

  private synchronized void removeChannel(Channel channel) {
    String peerId = peerIdsByChannel.remove(channel);
    if (!peerIdsByChannel.containsValue(peerId)) {
      versionsByPeer.remove(peerId);
    }
  }
}
