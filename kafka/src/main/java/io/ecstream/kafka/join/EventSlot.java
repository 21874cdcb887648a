package io.ecstream.kafka.join;

import com.google.common.hash.Hashing;
import com.google.common.io.ByteArrayDataOutput;
import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/**
 * The stored state of one event_id: at most one event, one result and one label. The event's JSON
 * is the payload of the slot's arrival while the status is {@link Status#WAITING}.
 */
final class EventSlot {
  /** The ordinals are stored. Only WAITING changes, to any of the next three. */
  enum Status {
    WAITING,
    /** The event, the result and the label have arrived. */
    MATCHED,
    /** The window has ended before that. */
    EXPIRED,
    /** Two records contradict each other, so no match would be certain. */
    CONFLICTING,
    /** An earlier release stored several events of the id, which now form a {@link LabelGroup}. */
    MIGRATED_TO_GROUP
  }

  private static final int UNUSED_BYTES = 2 * Long.BYTES;

  /** The key in the store, which is not part of the stored value. */
  final ByteString key;

  Status status = Status.WAITING;

  /** The slot only detects repeats and conflicts, and is deleted at the end of this window. */
  boolean isInSecondWindow;

  /** The start of the current window, and the key of the slot's arrival. 0 without one. */
  long arrivalNanos;

  /** Null until a record names the stream. */
  @Nullable String stream;

  boolean hasEvent;
  long eventHash;
  boolean hasResult;

  /** NaN without a result, and if the result may be that of another event. */
  double prediction = Double.NaN;

  /** NaN without a label. */
  double label = Double.NaN;

  /** The id's events minus its results, with repeats, and with the events of earlier slots. */
  int missingResultCount;

  /** An event of an earlier slot had no result, so any result of this slot may be that one. */
  boolean followsMissingResult;

  EventSlot(ByteString key) {
    this.key = key;
  }

  static long computeEventHash(String stream, ByteString json) {
    return Hashing.farmHashFingerprint64()
        .newHasher()
        .putInt(json.size())
        .putBytes(json.asReadOnlyByteBuffer())
        .putString(stream, StandardCharsets.UTF_8)
        .hash()
        .asLong();
  }

  boolean hasLabel() {
    return !Double.isNaN(label);
  }

  boolean isReadyToWrite() {
    return status == Status.WAITING && hasEvent && hasResult && hasLabel();
  }

  /** For a slot that was stored without a count. Only a known event has a hash. */
  int countOwnMissingResults() {
    if (!hasEvent) {
      return hasResult ? -1 : 0;
    }
    return eventHash != 0 && !hasResult ? 1 : 0;
  }

  /** Returns the slot that remains until the missing results arrive. It has no window. */
  EventSlot createRemainder() {
    EventSlot remainder = new EventSlot(key);
    remainder.stream = stream;
    remainder.missingResultCount = missingResultCount;
    remainder.followsMissingResult = true;
    return remainder;
  }

  boolean acceptsStream(@Nullable String otherStream) {
    return stream == null || otherStream == null || stream.equals(otherStream);
  }

  @SuppressWarnings("EnumOrdinal")
  byte[] toBytes() {
    ByteArrayDataOutput output = RecordCodec.startRecord();
    output.writeByte(status.ordinal());
    output.writeBoolean(isInSecondWindow);
    output.writeLong(arrivalNanos);
    RecordCodec.writeText(output, stream);
    output.writeBoolean(hasEvent);
    output.writeLong(eventHash);
    output.writeBoolean(hasResult);
    output.writeDouble(prediction);
    output.writeDouble(label);
    output.write(new byte[UNUSED_BYTES]);
    output.writeInt(missingResultCount);
    output.writeBoolean(followsMissingResult);
    return output.toByteArray();
  }

  static EventSlot parseBytes(ByteString key, byte[] bytes) {
    ByteBuffer input = RecordCodec.openRecord(bytes);
    EventSlot slot = new EventSlot(key);
    slot.status = Status.values()[input.get()];
    slot.isInSecondWindow = input.get() != 0;
    slot.arrivalNanos = input.getLong();
    slot.stream = RecordCodec.readOptionalText(input);
    slot.hasEvent = input.get() != 0;
    slot.eventHash = input.getLong();
    slot.hasResult = input.get() != 0;
    slot.prediction = input.getDouble();
    slot.label = input.getDouble();
    if (input.position(input.position() + UNUSED_BYTES).hasRemaining()) {
      slot.missingResultCount = input.getInt();
      slot.followsMissingResult = input.get() != 0;
    } else {
      slot.missingResultCount = slot.countOwnMissingResults();
    }
    return slot;
  }
}
