package io.ecstream.kafka.join;

import com.google.protobuf.ByteString;
import io.ecstream.kafka.join.ArrivalQueue.Arrival;
import io.ecstream.kafka.join.JoinInput.Kind;
import io.ecstream.kafka.join.LabelGroup.Member;
import io.ecstream.kafka.join.LabelGroup.Status;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Sends the label of a label_id to each event that has this label_id, in any order of arrival. The
 * {@link EventJoin} of the event's partition then treats it as the event's own label.
 *
 * <p>Each member waits for one window. The label applies for one window, and detects repeats and
 * conflicts for a second one.
 */
record GroupJoin(JoinState state, JoinOptions options, JoinOutput output) {
  /** One transaction sends a label to all its members, and Kafka aborts that after 10 s. */
  static final int MAX_MEMBER_COUNT = 100_000;

  /** Adds a {@link Kind#GROUP_MEMBER}, unless its group is full. */
  void addInput(JoinInput input) {
    String stream = Objects.requireNonNull(input.stream());
    if (findGroup(input.labelId(), stream).memberCount >= MAX_MEMBER_COUNT) {
      output.rejectRecord(
          input.source(),
          "%d events already wait for the label of label_id '%s', which is the maximum"
              .formatted(MAX_MEMBER_COUNT, input.labelId()));
    } else {
      addMember(input.labelId(), new Member(input.eventId(), stream, input.eventHash(), 0));
    }
  }

  void addMember(String labelId, Member member) {
    LabelGroup group = findGroup(labelId, member.stream());
    switch (group.status) {
      case WITHOUT_LABEL -> {
        group.lastMemberNanos =
            state.addArrival(group.key, member.toPayload(group.lastMemberNanos));
        group.memberCount++;
      }
      case UNMATCHED_LABEL, MATCHED_LABEL -> sendLabel(group, member);
      case CONFLICTING_LABEL, SECOND_WINDOW -> {} // The event expires in its slot.
    }
    state.writeRecord(group.key, group.toBytes());
  }

  /** {@code label} can name {@code labelId} as an event_id, if that was migrated to a group. */
  void addLabel(String labelId, JoinInput label) {
    LabelGroup group = findGroup(labelId, label.stream());
    if (group.label == null) {
      SourceRecord source = label.source().omitContent();
      group.label =
          new JoinInput(Kind.GROUP_LABEL, "", labelId, label.stream(), label.value(), 0, source);
      group.status = Status.UNMATCHED_LABEL;
      group.labelNanos = state.addArrival(group.key, ByteString.EMPTY);
      listMembers(group).forEach(member -> sendLabel(group, member));
      group.lastMemberNanos = 0;
      group.memberCount = 0;
      if (options.matchesStreams()) {
        listMembers(readGroupWithoutStream(labelId)).stream()
            .filter(member -> member.stream().equals(label.stream()))
            .forEach(member -> sendLabel(group, member));
      }
    } else if (group.label.value() == label.value()) {
      state.incrementCounter(JoinCounter.DUPLICATE_LABELS);
    } else {
      output.rejectRecord(
          label.source(), "the label_id '%s' already has a different label".formatted(labelId));
      state.incrementCounter(JoinCounter.CONFLICTING_LABELS);
      if (group.status != Status.SECOND_WINDOW) {
        group.status = Status.CONFLICTING_LABEL;
      }
    }
    state.writeRecord(group.key, group.toBytes());
  }

  /** Ends the window of a member or a label, and deletes {@code arrival}. */
  void expireArrival(Arrival arrival) {
    LabelGroup group = readGroup(arrival.key());
    if (arrival.nanos() == group.lastMemberNanos
        || (arrival.nanos() == group.labelNanos && group.status == Status.SECOND_WINDOW)) {
      state.writeRecord(group.key, null);
    } else if (arrival.nanos() == group.labelNanos) {
      if (group.status == Status.UNMATCHED_LABEL) {
        state.incrementCounter(JoinCounter.UNMATCHED_LABELS);
      }
      group.status = Status.SECOND_WINDOW;
      group.labelNanos = state.addArrival(group.key, ByteString.EMPTY);
      state.writeRecord(group.key, group.toBytes());
    } else if (group.memberCount > 0) {
      group.memberCount--;
      state.writeRecord(group.key, group.toBytes());
    }
    state.getArrivals().deleteArrival(arrival.nanos());
  }

  private void sendLabel(LabelGroup group, Member member) {
    JoinInput label = Objects.requireNonNull(group.label);
    group.status = Status.MATCHED_LABEL;
    if (member.legacyArrivalNanos() == 0) {
      output.sendInput(
          new JoinInput(
              Kind.MEMBER_LABEL,
              member.eventId(),
              "",
              member.stream(),
              label.value(),
              member.eventHash(),
              label.source()));
      return;
    }
    Arrival event = state.getArrivals().readArrival(member.legacyArrivalNanos());
    if (event != null) {
      output.writeEvent(member.stream(), event.payload(), label.value(), Double.NaN);
      state.getArrivals().deleteArrival(event.nanos());
    }
  }

  /** Returns the waiting members, oldest first. The chain ends at the first expired one. */
  private List<Member> listMembers(LabelGroup group) {
    List<Member> members = new ArrayList<>();
    Arrival arrival = state.getArrivals().readArrival(group.lastMemberNanos);
    while (arrival != null) {
      ByteBuffer input = RecordCodec.openRecord(arrival.payload().toByteArray());
      arrival = state.getArrivals().readArrival(input.getLong());
      members.add(Member.readFields(input));
    }
    return members.reversed();
  }

  /** With --match-streams, also finds a label of {@code stream} from before that option. */
  private LabelGroup findGroup(String labelId, @Nullable String stream) {
    LabelGroup group =
        readGroup(RecordCodec.createGroupKey(labelId, options.selectKeyStream(stream)));
    if (group.label == null && options.matchesStreams()) {
      LabelGroup earlier = readGroupWithoutStream(labelId);
      if (earlier.label != null && Objects.equals(stream, earlier.label.stream())) {
        return earlier;
      }
    }
    return group;
  }

  /** With --match-streams, this group has what the join stored before it got that option. */
  private LabelGroup readGroupWithoutStream(String labelId) {
    return readGroup(RecordCodec.createGroupKey(labelId, null));
  }

  /** Returns an empty group if none is stored. */
  private LabelGroup readGroup(ByteString key) {
    byte[] bytes = state.readRecord(key);
    return bytes == null ? new LabelGroup(key) : LabelGroup.parseBytes(key, bytes);
  }
}
