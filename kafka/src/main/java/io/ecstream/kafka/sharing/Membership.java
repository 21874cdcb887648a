package io.ecstream.kafka.sharing;

import com.google.protobuf.ByteString;
import io.ecstream.client.ClientConfig;
import io.ecstream.client.Producer;
import io.ecstream.client.ProducerFencedException;
import io.ecstream.client.ProducerInspector;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/**
 * The membership of this process in a group. Each member has a slot, which is a producer id whose
 * cursor is its heartbeat. Kafka's groups are too slow for that: by default, brokers refuse a
 * session timeout below 6 s.
 */
final class Membership implements AutoCloseable {
  /** Every member reads every slot in each round. */
  private static final int MAX_MEMBER_COUNT = 8;

  /** Exceeds the time in which the others take over, or stop their own heartbeats. */
  private static final int TAKEOVER_ROUND_COUNT = 3 * LivenessTable.TIMEOUT_ROUND_COUNT;

  private record Member(Producer producer, int slotIndex, long joinNumber) {}

  private final ClientConfig cluster;
  private final GroupId group;
  private final ProducerInspector inspector;
  private final LivenessTable table = new LivenessTable();
  private @Nullable Member member;
  private long heartbeatCount;
  private long silentRoundCount;

  Membership(ClientConfig cluster, GroupId group) {
    this.cluster = cluster;
    this.group = group;
    this.inspector = new ProducerInspector(cluster);
  }

  /** Reads the heartbeats, joins the group if this process is not a member, and writes its own. */
  Assignment runRound() throws InterruptedException {
    table.recordRound(fetchHeartbeats());
    silentRoundCount = 0;
    if (member == null) {
      member = joinGroup();
    }
    if (member == null) {
      return Assignment.NONE;
    }
    try {
      member.producer.commitCursor(
          LivenessTable.encodeHeartbeat(member.joinNumber, ++heartbeatCount));
      return table.computeAssignment(member.slotIndex, member.joinNumber);
    } catch (ProducerFencedException _) {
      member.producer.close();
      member = null;
      table.recordLostSlot();
      return Assignment.NONE;
    }
  }

  /**
   * Reads the heartbeats and writes none, so that the others take over. Returns {@code assignment}
   * until they have, since an outage may affect every member.
   */
  Assignment runSilentRound(Assignment assignment) throws InterruptedException {
    table.recordRound(fetchHeartbeats());
    return ++silentRoundCount > TAKEOVER_ROUND_COUNT && table.hasLiveMember()
        ? Assignment.NONE
        : assignment;
  }

  @Override
  public void close() {
    try (inspector) {
      if (member != null) {
        member.producer.close();
      }
    }
  }

  private @Nullable Member joinGroup() throws InterruptedException {
    OptionalInt freeSlot = table.findFreeSlot();
    if (freeSlot.isEmpty()) {
      return null;
    }
    int slotIndex = freeSlot.getAsInt();
    if (slotIndex == MAX_MEMBER_COUNT) {
      throw new IllegalArgumentException(
          "%d processes already share the work of '%s', which is the limit"
              .formatted(MAX_MEMBER_COUNT, group.name()));
    }
    long joinNumber = table.getNextJoinNumber();
    return new Member(
        Producer.open(cluster, group.getMemberProducerId(slotIndex)), slotIndex, joinNumber);
  }

  private List<ByteString> fetchHeartbeats() throws InterruptedException {
    List<ByteString> heartbeats = new ArrayList<>();
    while (heartbeats.size() < MAX_MEMBER_COUNT) {
      ByteString heartbeat =
          inspector.fetchState(group.getMemberProducerId(heartbeats.size())).cursor();
      if (heartbeat.isEmpty()) {
        break;
      }
      heartbeats.add(heartbeat);
    }
    return heartbeats;
  }
}
