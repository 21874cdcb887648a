package io.ecstream.server.consensus;

import com.google.protobuf.ByteString;
import io.ecstream.config.ClusterConfig;
import io.ecstream.config.NodeConfig;
import io.ecstream.config.NodeRole;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.apache.ratis.util.FileUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs an election and some commits in a temporary group of two members on loopback. Otherwise a
 * controller that leads for the first time links some 250 classes before its first append, which
 * can outlast the election timeout (journal/library-review.md).
 */
final class RaftWarmUp {
  private static final Logger LOGGER = LoggerFactory.getLogger(RaftWarmUp.class);
  private static final String NAME = "warm-up";
  private static final String HOST = "127.0.0.1";
  private static final Duration TIMEOUT = Duration.ofSeconds(10);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(5);
  private static final int ENTRY_COUNT = 10;

  private RaftWarmUp() {}

  /** Returns whether the group committed. A failure only makes the first election slower. */
  static boolean warmUpLeaderPath(RaftSettings settings) {
    Path directory = settings.getStorageDirectory().resolveSibling(NAME);
    try {
      new FreeSpace(settings).waitUntilAvailable();
      FileUtils.deleteFully(directory);
      try {
        runGroup(createConfig(settings.config(), directory));
        return true;
      } finally {
        FileUtils.deleteFully(directory);
      }
    } catch (IOException | RuntimeException exception) {
      LOGGER.warn("The warm-up of Raft in {} failed: {}", directory, exception.toString());
      return false;
    }
  }

  private static void runGroup(ClusterConfig config) throws IOException {
    try (RaftMember first = startMember(config, 0);
        RaftMember second = startMember(config, 1)) {
      List<RaftMember> members = List.of(first, second);
      members.forEach(
          member -> member.getGate().setFloor(new AdmissionFloor(0, new LogPosition(0, 0))));
      long startNanos = System.nanoTime();
      while (!members.stream().allMatch(member -> member.getAppliedCount() >= ENTRY_COUNT)) {
        if (System.nanoTime() - startNanos > TIMEOUT.toNanos()) {
          throw new IOException("too few commits within " + TIMEOUT.toSeconds() + " s");
        }
        for (RaftMember member : members) {
          member.refreshContact();
          if (member.isLeader()) {
            member.submitEntry(ByteString.copyFromUtf8(NAME));
          }
        }
        LockSupport.parkNanos(POLL_INTERVAL.toNanos());
      }
      // A follower that closes before its leader logs an error for every later append.
      if (first.isLeader()) {
        first.close();
      }
    }
  }

  private static RaftMember startMember(ClusterConfig config, int index) throws IOException {
    return new RaftMember(
        new RaftSettings(config, config.nodes().get(index).id()), new EntryDelivery(_ -> {}));
  }

  private static ClusterConfig createConfig(ClusterConfig config, Path directory)
      throws IOException {
    InetAddress loopback = InetAddress.ofLiteral(HOST);
    try (ServerSocket first = new ServerSocket(0, 1, loopback);
        ServerSocket second = new ServerSocket(0, 1, loopback)) {
      return new ClusterConfig(
          NAME,
          config.job(),
          config.dataPieceCount(),
          config.parityPieceCount(),
          config.subscriptions(),
          config.settings(),
          /* tlsDirectory= */ null,
          List.of(
              createNode(first.getLocalPort(), directory),
              createNode(second.getLocalPort(), directory)));
    }
  }

  private static NodeConfig createNode(int port, Path directory) {
    String id = NAME + "-" + port;
    String address = HOST + ":" + port;
    return new NodeConfig(
        id, NodeRole.CONTROLLER, address, null, address, null, directory.resolve(id), null);
  }
}
