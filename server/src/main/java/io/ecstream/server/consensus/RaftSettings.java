package io.ecstream.server.consensus;

import io.ecstream.config.ClusterConfig;
import io.ecstream.config.NodeRole;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.RaftServerConfigKeys.Log;
import org.apache.ratis.server.RaftServerConfigKeys.Rpc;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;

/**
 * The Ratis configuration of controller {@code nodeId}; journal/consensus.md has the measurements.
 *
 * @param snapshotInterval the number of log entries between snapshots; as many are kept below one
 * @param segmentBytes the size at which a log file is closed
 * @param syncListener runs on the log thread before each sync; tests simulate a slow disk with it
 */
record RaftSettings(
    ClusterConfig config,
    String nodeId,
    int snapshotInterval,
    int segmentBytes,
    Runnable syncListener) {
  /** The largest log entry, Ratis's own fields included. */
  static final SizeInBytes MAX_LOG_ENTRY_SIZE = SizeInBytes.valueOf("4MB");

  static final int MIN_ELECTION_TIMEOUT_MILLIS = 120;
  static final int MAX_ELECTION_TIMEOUT_MILLIS = 180;

  RaftSettings(ClusterConfig config, String nodeId) {
    this(config, nodeId, 4096, 4 << 20, () -> {});
  }

  Path getStorageDirectory() {
    return config.getNode(nodeId).dataDirectory().resolve("raft");
  }

  RaftGroup createGroup() {
    UUID groupId = UUID.nameUUIDFromBytes(config.clusterId().getBytes(StandardCharsets.UTF_8));
    List<RaftPeer> peers =
        config.getNodes(NodeRole.CONTROLLER).stream()
            .map(node -> RaftPeer.newBuilder().setId(node.id()).setAddress(node.address()).build())
            .toList();
    return RaftGroup.valueOf(RaftGroupId.valueOf(groupId), peers);
  }

  static Parameters createParameters(RaftEndpoint endpoint) {
    Parameters parameters = new Parameters();
    parameters.put(NetworkRpcType.ENDPOINT_PARAMETER, endpoint, RaftEndpoint.class);
    return parameters;
  }

  RaftProperties createProperties() {
    RaftProperties properties = new RaftProperties();
    configureNetwork(properties);
    configureElections(properties);
    configureLog(properties);
    configureSnapshots(properties);
    return properties;
  }

  private static void configureNetwork(RaftProperties properties) {
    RaftConfigKeys.Rpc.setType(properties, new NetworkRpcType());
    // A chunk delays the heartbeats that share its connection.
    Log.Appender.setSnapshotChunkSizeMax(properties, SizeInBytes.valueOf("256KB"));
    // Proposers detect duplicates themselves, so cached replies are never read.
    RaftServerConfigKeys.RetryCache.setExpiryTime(properties, ofMillis(2000));
  }

  private static void configureElections(RaftProperties properties) {
    Rpc.setTimeoutMin(properties, ofMillis(MIN_ELECTION_TIMEOUT_MILLIS));
    Rpc.setTimeoutMax(properties, ofMillis(MAX_ELECTION_TIMEOUT_MILLIS));
    // By default a leader that lost its majority does not stand for 10 s, even if only it can win.
    RaftServerConfigKeys.LeaderElection.setLeaderStepDownWaitTime(properties, ofMillis(300));
  }

  private void configureLog(RaftProperties properties) {
    RaftServerConfigKeys.setStorageDir(properties, List.of(getStorageDirectory().toFile()));
    Log.Appender.setBufferByteLimit(properties, MAX_LOG_ENTRY_SIZE);
    Log.setSegmentSizeMax(properties, SizeInBytes.valueOf(segmentBytes));
    Log.setPreallocatedSize(properties, SizeInBytes.ONE_MB);
    // Composing moves each append to a thread pool first.
    Log.setAppendEntriesComposeEnabled(properties, false);
    // Logging the commit index would double the number of syncs.
    Log.setLogMetadataEnabled(properties, false);
    // Cuts the open segment at a torn or damaged entry. That leaves an old log, which admission
    // handles; RaftDirectory has verified the closed segments.
    Log.setCorruptionPolicy(properties, Log.CorruptionPolicy.WARN_AND_RETURN);
  }

  private void configureSnapshots(RaftProperties properties) {
    RaftServerConfigKeys.Snapshot.setAutoTriggerEnabled(properties, true);
    RaftServerConfigKeys.Snapshot.setAutoTriggerThreshold(properties, snapshotInterval);
    RaftServerConfigKeys.Snapshot.setTriggerWhenStopEnabled(properties, false);
    // A controller that is down must not keep the others from purging.
    Log.setPurgeUptoSnapshotIndex(properties, true);
    Log.setPurgePreservationLogNum(properties, snapshotInterval);
    Log.setPurgeGap(properties, 1);
  }

  private static TimeDuration ofMillis(long millis) {
    return TimeDuration.valueOf(millis, TimeUnit.MILLISECONDS);
  }
}
