package io.ecstream.server.consensus;

import com.google.protobuf.ByteString;
import io.ecstream.config.ClusterConfig;
import io.ecstream.config.NodeConfig;
import io.ecstream.config.NodeRole;
import io.ecstream.server.runtime.Protobufs;
import io.ecstream.server.wire.ConsensusControl;
import io.ecstream.server.wire.RaftMessage;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.util.FileUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs commits and a failover in a temporary group whose members exchange messages in memory.
 * Otherwise a controller's first election under load loads and interprets all of that code
 * (journal/fast-failover.md).
 */
final class RaftWarmUp {
  private static final Logger LOGGER = LoggerFactory.getLogger(RaftWarmUp.class);
  private static final String NAME = "warm-up";
  private static final Duration TIMEOUT = Duration.ofSeconds(10);
  private static final long POLL_INTERVAL_MILLIS = 1;
  private static final int FAILOVER_COUNT = 2;
  private static final int ENTRIES_PER_TERM = 8;

  private final List<RaftMember> members = new CopyOnWriteArrayList<>();
  private final BlockingQueue<Runnable> deliveries = new LinkedBlockingQueue<>();
  private final long startNanos = System.nanoTime();

  private RaftWarmUp() {}

  /** Returns whether the group committed. A failure only makes the first election slower. */
  static boolean warmUpLeaderPath(RaftSettings settings) {
    Path directory = settings.getStorageDirectory().resolveSibling(NAME);
    try {
      new FreeSpace(settings).waitUntilAvailable();
      FileUtils.deleteFully(directory);
      try {
        new RaftWarmUp().runGroup(createConfig(settings.config(), directory));
        return true;
      } finally {
        FileUtils.deleteFully(directory);
      }
    } catch (IOException | RuntimeException exception) {
      LOGGER.warn("The warm-up of Raft in {} failed: {}", directory, exception.toString());
      return false;
    }
  }

  private void runGroup(ClusterConfig config) throws IOException {
    try (RaftMember _ = startMember(config, 0);
        RaftMember _ = startMember(config, 1)) {
      commitEntries(0);
      for (int round = 0; round < FAILOVER_COUNT; round++) {
        // As after a failure of the leader, the follower stands without a pre-vote.
        int leaderIndex = members.getFirst().isLeader() ? 0 : 1;
        RaftMember candidate = members.get(1 - leaderIndex);
        LeaderContact contact =
            new LeaderContact(getNodeId(leaderIndex), candidate.getCurrentTerm(), 0);
        suspectLeader(contact);
        boolean hasStarted = candidate.isFollower() && candidate.startElection(contact);
        commitEntries(contact.term() + (hasStarted ? 1 : 0));
      }
      // A follower that closes before its leader logs an error for every later append.
      if (members.getFirst().isLeader()) {
        members.getFirst().close();
      }
    }
  }

  /** Runs a detector that receives its own suspicion, as if from the other follower. */
  private static void suspectLeader(LeaderContact contact) {
    List<ByteString> messages = new ArrayList<>();
    LeaderFailureDetector detector =
        new LeaderFailureDetector(
            NAME,
            List.of(contact.leaderId()),
            _ -> false,
            (_, control) -> messages.add(control.build().toByteString()));
    detector.checkLeader(contact, 0);
    detector.checkLeader(contact, 0);
    for (ByteString message : messages) {
      detector.handleMessage(
          contact.leaderId(), Protobufs.parseMessage(ConsensusControl.parser(), message), 0);
    }
    detector.checkLeader(contact, 0);
  }

  private void commitEntries(long minTerm) throws IOException {
    long targetCount = members.getFirst().getAppliedCount() + ENTRIES_PER_TERM;
    while (members.stream().anyMatch(member -> member.getAppliedCount() < targetCount)) {
      if (System.nanoTime() - startNanos > TIMEOUT.toNanos()) {
        throw new IOException("too few commits within " + TIMEOUT.toSeconds() + " s");
      }
      for (RaftMember member : members) {
        if (member.isLeader() && member.getCurrentTerm() >= minTerm) {
          member.submitEntry(ByteString.copyFromUtf8(NAME));
        }
      }
      deliverMessages();
    }
  }

  /** Returns once no message has arrived for {@link #POLL_INTERVAL_MILLIS}. */
  private void deliverMessages() throws InterruptedIOException {
    try {
      Runnable delivery;
      while ((delivery = deliveries.poll(POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS)) != null) {
        delivery.run();
      }
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
  }

  private RaftMember startMember(ClusterConfig config, int index) throws IOException {
    RaftMember member =
        new RaftMember(
            new RaftSettings(config, getNodeId(index)),
            new EntryDelivery(_ -> {}),
            (_, message) -> queueMessage(index, message));
    members.add(member);
    member.getGate().setFloor(new AdmissionFloor(0, new LogPosition(0, 0)));
    return member;
  }

  /** Drops the requests of a deposed leader, about which Ratis would warn. */
  private boolean queueMessage(int senderIndex, RaftMessage message) {
    long term = members.get(senderIndex).getCurrentTerm();
    return deliveries.add(
        () -> {
          RaftMember receiver = members.get(1 - senderIndex);
          if (message.getIsReply() || term >= receiver.getCurrentTerm()) {
            receiver.handleMessage(getNodeId(senderIndex), message);
          }
        });
  }

  private static ClusterConfig createConfig(ClusterConfig config, Path directory) {
    return new ClusterConfig(
        NAME,
        config.job(),
        config.dataPieceCount(),
        config.parityPieceCount(),
        config.subscriptions(),
        config.settings(),
        /* tlsDirectory= */ null,
        List.of(createNode(0, directory), createNode(1, directory)));
  }

  /** Nothing listens on or connects to the node's address. */
  private static NodeConfig createNode(int index, Path directory) {
    String id = getNodeId(index);
    String address = "localhost:" + (index + 1);
    return new NodeConfig(
        id, NodeRole.CONTROLLER, address, null, null, directory.resolve(id), null);
  }

  private static String getNodeId(int index) {
    return NAME + "-" + index;
  }
}
