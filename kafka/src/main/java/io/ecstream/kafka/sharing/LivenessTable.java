package io.ecstream.kafka.sharing;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.IntStream;

/**
 * Determines the live members from rounds of their heartbeats. It counts rounds and reads no clock,
 * so neither an outage of the cluster nor a pause of this process makes another member look dead.
 *
 * <pre>
 * int8   format, 12
 * int64  join number, which exceeds those that the member saw when it joined
 * int64  heartbeat number
 * </pre>
 */
final class LivenessTable {
  /** A member is dead once this many consecutive rounds have read no new heartbeat. */
  static final int TIMEOUT_ROUND_COUNT = 4;

  private static final byte FORMAT = 12;
  private static final int HEARTBEAT_BYTES = 1 + 2 * Long.BYTES;

  private record Slot(ByteString heartbeat, long changeRound) {
    long getJoinNumber() {
      if (heartbeat.byteAt(0) != FORMAT) {
        throw new IllegalArgumentException(
            "another process of this connector wrote a heartbeat of format version %d, which this release cannot read; run its release"
                .formatted(Byte.toUnsignedInt(heartbeat.byteAt(0))));
      }
      return heartbeat.substring(1).asReadOnlyByteBuffer().getLong();
    }
  }

  private List<Slot> slots = List.of();
  private long roundCount;
  private long joinStartRound;

  static ByteString encodeHeartbeat(long joinNumber, long heartbeatNumber) {
    ByteBuffer heartbeat = ByteBuffer.allocate(HEARTBEAT_BYTES).put(FORMAT);
    return ByteString.copyFrom(heartbeat.putLong(joinNumber).putLong(heartbeatNumber).flip());
  }

  /** {@code heartbeats} has the last heartbeat of every slot that was ever used. */
  void recordRound(List<ByteString> heartbeats) {
    roundCount++;
    List<Slot> updated = new ArrayList<>();
    for (ByteString heartbeat : heartbeats) {
      int index = updated.size();
      boolean isUnchanged = index < slots.size() && slots.get(index).heartbeat.equals(heartbeat);
      updated.add(isUnchanged ? slots.get(index) : new Slot(heartbeat, roundCount));
    }
    slots = updated;
  }

  /** After a pause of this process, a member that died meanwhile looks live for one timeout. */
  void recordLostSlot() {
    joinStartRound = roundCount;
  }

  /** Returns the first dead or unused slot, or empty until a dead one could have timed out. */
  OptionalInt findFreeSlot() {
    if (!slots.isEmpty() && roundCount - joinStartRound <= TIMEOUT_ROUND_COUNT) {
      return OptionalInt.empty();
    }
    return IntStream.rangeClosed(0, slots.size())
        .filter(index -> index == slots.size() || !isLive(slots.get(index)))
        .findFirst();
  }

  long getNextJoinNumber() {
    return 1 + slots.stream().mapToLong(Slot::getJoinNumber).max().orElse(0);
  }

  /** Ranks by join number, so a process that starts does not change the ranks of the others. */
  Assignment computeAssignment(int ownIndex, long ownJoinNumber) {
    int rank = 0;
    int memberCount = 1;
    for (int index = 0; index < slots.size(); index++) {
      if (index != ownIndex && isLive(slots.get(index))) {
        memberCount++;
        long joinNumber = slots.get(index).getJoinNumber();
        if (joinNumber < ownJoinNumber || (joinNumber == ownJoinNumber && index < ownIndex)) {
          rank++;
        }
      }
    }
    return new Assignment(rank, memberCount);
  }

  boolean hasLiveMember() {
    return slots.stream().anyMatch(this::isLive);
  }

  private boolean isLive(Slot slot) {
    return roundCount - slot.changeRound < TIMEOUT_ROUND_COUNT;
  }
}
