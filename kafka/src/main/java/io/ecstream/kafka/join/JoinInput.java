package io.ecstream.kafka.join;

import com.google.common.io.ByteArrayDataOutput;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A record of the repartition topic. Its key is the {@link #getRoutingId routing id}.
 *
 * @param eventId empty for a {@link Kind#GROUP_LABEL}
 * @param labelId empty unless the input is for a {@link LabelGroup}
 * @param stream null for a label without that field
 * @param value the prediction of a result, or the label
 * @param eventHash identifies the event or the member; 0 for an input that comes from another topic
 */
record JoinInput(
    Kind kind,
    String eventId,
    String labelId,
    @Nullable String stream,
    double value,
    long eventHash,
    SourceRecord source) {
  /** The ordinals are stored. */
  enum Kind {
    EVENT,
    /** Only in stored inputs: an event without feature values, which is matched but not written. */
    FEATURELESS_EVENT,
    RESULT,
    /** A label that names an event_id. */
    LABEL,
    /** Accompanies an event that has a label_id. */
    GROUP_MEMBER,
    /** A label that names a label_id. */
    GROUP_LABEL,
    /** The copy of a group's label for one member, which the join sends to itself. */
    MEMBER_LABEL
  }

  /** Returns the id that selects the partition of the state. */
  String getRoutingId() {
    return kind == Kind.GROUP_MEMBER || kind == Kind.GROUP_LABEL ? labelId : eventId;
  }

  @SuppressWarnings("EnumOrdinal")
  byte[] toBytes() {
    ByteArrayDataOutput output = RecordCodec.startRecord();
    output.writeByte(kind.ordinal());
    RecordCodec.writeText(output, eventId);
    RecordCodec.writeText(output, labelId);
    RecordCodec.writeText(output, stream);
    output.writeDouble(value);
    output.writeLong(eventHash);
    source.writeFields(output);
    return output.toByteArray();
  }

  static JoinInput parseBytes(byte[] bytes) {
    ByteBuffer input = RecordCodec.openRecord(bytes);
    return new JoinInput(
        Kind.values()[input.get()],
        RecordCodec.readText(input),
        RecordCodec.readText(input),
        RecordCodec.readOptionalText(input),
        input.getDouble(),
        input.getLong(),
        SourceRecord.readFields(input));
  }
}
