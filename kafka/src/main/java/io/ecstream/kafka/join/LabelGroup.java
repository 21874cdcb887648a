package io.ecstream.kafka.join;

import com.google.common.io.ByteArrayDataOutput;
import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The stored state of one label_id: at most one label, and the members that wait for it. Each
 * member is an arrival, and refers to the previous one, so a new member rewrites no list.
 */
final class LabelGroup {
  /** The ordinals are stored. The status only increases. */
  enum Status {
    WITHOUT_LABEL,
    /** The label is in its window, and no member has arrived. */
    UNMATCHED_LABEL,
    /** The label is in its window, and each member has got it. */
    MATCHED_LABEL,
    /** Another label has contradicted it, so it applies to no further member. */
    CONFLICTING_LABEL,
    /** The label only detects repeats and conflicts. */
    SECOND_WINDOW
  }

  /**
   * An event that waits for the group's label.
   *
   * @param legacyArrivalNanos 0 for an event that has an {@link EventSlot}; for one that an earlier
   *     release stored beside others of its id, the arrival that has its JSON
   */
  record Member(String eventId, String stream, long eventHash, long legacyArrivalNanos) {
    /** Returns the payload of the member's arrival, which starts with {@code previousNanos}. */
    ByteString toPayload(long previousNanos) {
      ByteArrayDataOutput output = RecordCodec.startRecord();
      output.writeLong(previousNanos);
      RecordCodec.writeText(output, eventId);
      RecordCodec.writeText(output, stream);
      output.writeLong(eventHash);
      output.writeLong(legacyArrivalNanos);
      return ByteString.copyFrom(output.toByteArray());
    }

    static Member readFields(ByteBuffer input) {
      return new Member(
          RecordCodec.readText(input),
          RecordCodec.readText(input),
          input.getLong(),
          input.getLong());
    }
  }

  /** The key in the store, which is not part of the stored value. */
  final ByteString key;

  Status status = Status.WITHOUT_LABEL;

  /** The arrival of the newest waiting member, or 0. */
  long lastMemberNanos;

  int memberCount;

  /** The start of the label's current window, and the key of its arrival. */
  long labelNanos;

  /** Without the content of its source record. */
  @Nullable JoinInput label;

  LabelGroup(ByteString key) {
    this.key = key;
  }

  @SuppressWarnings("EnumOrdinal")
  byte[] toBytes() {
    ByteArrayDataOutput output = RecordCodec.startRecord();
    output.writeByte(status.ordinal());
    output.writeLong(lastMemberNanos);
    output.writeInt(memberCount);
    output.writeLong(labelNanos);
    RecordCodec.writeBytes(output, label == null ? null : ByteString.copyFrom(label.toBytes()));
    return output.toByteArray();
  }

  static LabelGroup parseBytes(ByteString key, byte[] bytes) {
    ByteBuffer input = RecordCodec.openRecord(bytes);
    LabelGroup group = new LabelGroup(key);
    group.status = Status.values()[input.get()];
    group.lastMemberNanos = input.getLong();
    group.memberCount = input.getInt();
    group.labelNanos = input.getLong();
    ByteString label = RecordCodec.readBytes(input);
    group.label = label == null ? null : JoinInput.parseBytes(label.toByteArray());
    return group;
  }
}
