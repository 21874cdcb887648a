package io.ecstream.kafka.join;

import com.google.protobuf.ByteString;
import io.ecstream.kafka.join.ArrivalQueue.Arrival;
import io.ecstream.kafka.join.EventSlot.Status;
import io.ecstream.kafka.join.JoinInput.Kind;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Matches the event, the result and the label of an event_id, in any order of arrival.
 *
 * <p>The id's first record opens an {@link EventSlot} for one window, and the last of the three
 * completes the match. A slot that has had an event or a conflict stays for a second window, in
 * which it still detects repeats and conflicts.
 *
 * <p>A match waits for a barrier. Every record that Kafka had is then read, so a second event of
 * the id has caused its conflict.
 *
 * <p>A result can be late by any time, so an id is remembered for as long as one is missing.
 */
record EventJoin(JoinState state, JoinOptions options, JoinOutput output) {
  private static final String UNIQUE_ID_ADVICE =
      "give each event its own id, and repeated scans a common label_id";
  private static final String STREAM_ADVICE =
      "if each stream has its own ids, pass --match-streams";

  /**
   * Returns the stored slot, or a new one that is not stored yet. With --match-streams, a slot
   * without the stream in its key is one that was opened without the option, or by a migration.
   */
  EventSlot findSlot(String id, @Nullable String stream) {
    ByteString key = RecordCodec.createEventKey(id, options.selectKeyStream(stream));
    EventSlot slot = readSlot(key);
    if (slot == null && options.matchesStreams()) {
      slot = readSlot(RecordCodec.createEventKey(id, null));
      slot = slot != null && slot.acceptsStream(stream) ? slot : null;
    }
    return slot != null ? slot : new EventSlot(key);
  }

  /** Applies an input of any kind but those of a group to the result of {@link #findSlot}. */
  void addInput(EventSlot slot, JoinInput input) {
    if (input.kind() == Kind.MEMBER_LABEL
        && !(slot.hasEvent && slot.eventHash == input.eventHash())) {
      return; // The member's event was rejected, or its slot is deleted.
    }
    if (slot.arrivalNanos == 0) {
      slot.arrivalNanos = state.addArrival(slot.key, ByteString.EMPTY);
      slot.stream = null; // An earlier use of the id can have been in another stream.
    }
    // The cluster also scores the events that the join ignores or rejects.
    slot.missingResultCount +=
        switch (input.kind()) {
          case EVENT, FEATURELESS_EVENT -> 1;
          case RESULT -> -1;
          default -> 0;
        };
    if (!slot.acceptsStream(input.stream())) {
      rejectInput(
          slot,
          input,
          "is used in stream '%s' and in stream '%s'; %s"
              .formatted(slot.stream, input.stream(), STREAM_ADVICE));
    } else {
      if (input.stream() != null && slot.status != Status.MIGRATED_TO_GROUP) {
        slot.stream = input.stream();
      }
      switch (input.kind()) {
        case EVENT, FEATURELESS_EVENT -> addEvent(slot, input);
        case RESULT -> addResult(slot, input);
        case LABEL, MEMBER_LABEL -> addLabel(slot, input);
        case GROUP_MEMBER, GROUP_LABEL ->
            throw new IllegalArgumentException("a slot takes no input of kind " + input.kind());
      }
    }
    storeSlot(slot);
  }

  /** Stores {@code slot}. If it is complete, its match becomes due with the next barrier. */
  void storeSlot(EventSlot slot) {
    if (slot.isReadyToWrite()) {
      state.addPendingArrival(slot.key);
    }
    state.writeRecord(slot.key, slot.toBytes());
  }

  /** Writes the deferred match of {@code key}, unless a conflict has dropped it. */
  void writeDeferredMatch(ByteString key) {
    EventSlot slot = readSlot(key);
    if (slot != null && slot.isReadyToWrite()) {
      writeMatch(slot);
      state.writeRecord(slot.key, slot.toBytes());
    }
  }

  /** Ends the window that began with {@code arrival}, and deletes the arrival. */
  void expireArrival(Arrival arrival) {
    EventSlot slot = readSlot(arrival.key());
    if (slot == null || slot.arrivalNanos != arrival.nanos()) {
      // An earlier release stored this arrival. With a payload, it is a member of a group.
      if (!arrival.payload().isEmpty()) {
        state.incrementCounter(JoinCounter.EXPIRED_EVENTS);
      }
    } else if (slot.isReadyToWrite()) {
      // The match is deferred to a barrier that has not arrived yet.
      slot.arrivalNanos = state.addArrival(slot.key, arrival.payload());
      state.writeRecord(slot.key, slot.toBytes());
    } else {
      expireSlot(slot);
    }
    state.getArrivals().deleteArrival(arrival.nanos());
  }

  private void writeMatch(EventSlot slot) {
    ByteString json = state.getArrivals().readPayload(slot.arrivalNanos);
    output.writeEvent(Objects.requireNonNull(slot.stream), json, slot.label, slot.prediction);
    endWaiting(slot, Status.MATCHED);
  }

  private void expireSlot(EventSlot slot) {
    if (slot.status == Status.WAITING) {
      slot.status = Status.EXPIRED;
      if (slot.hasEvent) {
        state.incrementCounter(
            slot.hasResult ? JoinCounter.EXPIRED_EVENTS : JoinCounter.UNSCORED_EVENTS);
      }
      if (slot.hasLabel()) {
        state.incrementCounter(JoinCounter.UNMATCHED_LABELS);
      }
    }
    if (slot.isInSecondWindow || (slot.status == Status.EXPIRED && !slot.hasEvent)) {
      state.writeRecord(
          slot.key, slot.missingResultCount > 0 ? slot.createRemainder().toBytes() : null);
    } else {
      slot.isInSecondWindow = true;
      slot.arrivalNanos = state.addArrival(slot.key, ByteString.EMPTY);
      storeSlot(slot);
    }
  }

  private void addEvent(EventSlot slot, JoinInput event) {
    if (slot.hasEvent && slot.eventHash == event.eventHash()) {
      state.incrementCounter(JoinCounter.DUPLICATE_EVENTS);
    } else if (slot.hasEvent) {
      rejectInput(slot, event, "already names a different event; " + UNIQUE_ID_ADVICE);
    } else {
      slot.hasEvent = true;
      slot.eventHash = event.eventHash();
      state.incrementCounter(JoinCounter.KEPT_EVENTS);
      if (slot.status != Status.WAITING) {
        state.incrementCounter(JoinCounter.AMBIGUOUS_EVENTS);
      } else if (event.kind() == Kind.EVENT) {
        ByteString json = Objects.requireNonNull(event.source().value());
        state.getArrivals().putArrival(slot.arrivalNanos, slot.key, json);
      }
    }
  }

  /** A repeated event is scored again, so results that differ are no conflict. */
  private void addResult(EventSlot slot, JoinInput result) {
    if (slot.hasResult) {
      state.incrementCounter(JoinCounter.DUPLICATE_RESULTS);
    } else {
      slot.hasResult = true;
      slot.prediction = slot.followsMissingResult ? Double.NaN : result.value();
    }
  }

  private void addLabel(EventSlot slot, JoinInput label) {
    if (!slot.hasLabel()) {
      slot.label = label.value();
      if (slot.status == Status.EXPIRED) {
        state.incrementCounter(JoinCounter.EXPIRED_LABELS);
      }
    } else if (slot.label != label.value()) {
      rejectInput(slot, label, "already has a different label");
    } else if (label.kind() == Kind.LABEL) {
      state.incrementCounter(JoinCounter.DUPLICATE_LABELS);
    }
  }

  /** The order of arrival must not select one of two records, so a waiting event is dropped. */
  private void rejectInput(EventSlot slot, JoinInput input, String problem) {
    output.rejectRecord(input.source(), "the id '%s' %s".formatted(input.eventId(), problem));
    boolean isLabel = input.kind() == Kind.LABEL || input.kind() == Kind.MEMBER_LABEL;
    state.incrementCounter(
        isLabel ? JoinCounter.CONFLICTING_LABELS : JoinCounter.CONFLICTING_EVENTS);
    if (slot.status == Status.WAITING) {
      if (slot.hasEvent) {
        state.incrementCounter(JoinCounter.AMBIGUOUS_EVENTS);
      }
      endWaiting(slot, Status.CONFLICTING);
    }
  }

  private void endWaiting(EventSlot slot, Status status) {
    slot.status = status;
    state.getArrivals().putArrival(slot.arrivalNanos, slot.key, ByteString.EMPTY);
  }

  private @Nullable EventSlot readSlot(ByteString key) {
    byte[] bytes = state.readRecord(key);
    return bytes == null ? null : EventSlot.parseBytes(key, bytes);
  }
}
