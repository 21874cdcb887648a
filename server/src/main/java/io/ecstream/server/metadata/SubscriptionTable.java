package io.ecstream.server.metadata;

import io.ecstream.protocol.v1.CommitPositionRequest;
import io.ecstream.protocol.v1.CreateSubscriptionRequest;
import io.ecstream.protocol.v1.Subscription;
import io.ecstream.server.wire.MetadataSnapshot;
import io.ecstream.server.wire.ResultSpan;
import io.grpc.Status;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;

/** Subscription positions, and the range and size of the results that they retain. */
public final class SubscriptionTable {
  private final Map<String, Long> positions;
  private final Deque<ResultSpan> spans;
  private long retainedOffset;
  private long chargedBytes;

  SubscriptionTable(MetadataSnapshot snapshot) {
    positions = new TreeMap<>(snapshot.getSubscriptionPositionsMap());
    spans = new ArrayDeque<>(snapshot.getResultSpansList());
    retainedOffset = snapshot.getRetainedOffset();
    chargedBytes = spans.stream().mapToLong(ResultSpan::getChargedBytes).sum();
  }

  void writeSnapshot(MetadataSnapshot.Builder snapshot) {
    snapshot
        .putAllSubscriptionPositions(positions)
        .addAllResultSpans(spans)
        .setRetainedOffset(retainedOffset);
  }

  /** Returns the first offset that some subscription has not consumed. It never decreases. */
  public long getRetainedOffset() {
    return retainedOffset;
  }

  public OptionalLong findPosition(String name) {
    Long position = positions.get(name);
    return position == null ? OptionalLong.empty() : OptionalLong.of(position);
  }

  public List<Subscription> listSubscriptions() {
    return positions.entrySet().stream()
        .map(entry -> describeSubscription(entry.getKey(), entry.getValue()))
        .toList();
  }

  public static Status createNotFoundStatus(String name) {
    return Status.NOT_FOUND.withDescription(
        "subscription '"
            + name
            + "' does not exist; create it with `ecstream subscription create`");
  }

  long getChargedBytes() {
    return chargedBytes;
  }

  /** Consumed results stop counting against the backlog bound in units of {@code minSpanBytes}. */
  void addResults(int eventCount, long resultBytes, long minSpanBytes) {
    long endOffset = getEndOffset() + eventCount;
    long spanBytes = BacklogCharge.computeRecordCharge(resultBytes);
    chargedBytes += spanBytes;
    if (!spans.isEmpty() && spans.getLast().getChargedBytes() < minSpanBytes) {
      spanBytes += spans.removeLast().getChargedBytes();
    }
    spans.addLast(
        ResultSpan.newBuilder().setEndOffset(endOffset).setChargedBytes(spanBytes).build());
    if (positions.isEmpty()) {
      releaseConsumedResults();
    }
  }

  Outcome createSubscription(CreateSubscriptionRequest request, int maxCount) {
    if (positions.size() >= maxCount && !positions.containsKey(request.getName())) {
      return LimitSets.createRefusal(
          "cannot create subscription '%s': the cluster has its limit of %d; delete unused ones with `ecstream subscription delete`"
              .formatted(request.getName(), maxCount));
    }
    long start = request.getStartAtEnd() ? getEndOffset() : retainedOffset;
    long position = positions.computeIfAbsent(request.getName(), name -> start);
    return new Outcome.Answered(describeSubscription(request.getName(), position));
  }

  Outcome deleteSubscription(String name) {
    Long position = positions.remove(name);
    if (position == null) {
      return new Outcome.Failed(createNotFoundStatus(name));
    }
    releaseConsumedResults();
    return new Outcome.Answered(describeSubscription(name, position));
  }

  Outcome commitPosition(CommitPositionRequest request) {
    String name = request.getSubscription();
    if (!positions.containsKey(name)) {
      return new Outcome.Failed(createNotFoundStatus(name));
    }
    if (Long.compareUnsigned(request.getNextOffset(), getEndOffset()) > 0) {
      return new Outcome.Failed(
          Status.OUT_OF_RANGE.withDescription(
              "next_offset %d is past the %d committed events"
                  .formatted(request.getNextOffset(), getEndOffset())));
    }
    long position = positions.merge(name, request.getNextOffset(), Math::max);
    releaseConsumedResults();
    return new Outcome.Answered(describeSubscription(name, position));
  }

  private void releaseConsumedResults() {
    retainedOffset = positions.values().stream().reduce(getEndOffset(), Math::min);
    while (!spans.isEmpty() && spans.getFirst().getEndOffset() <= retainedOffset) {
      chargedBytes -= spans.removeFirst().getChargedBytes();
    }
  }

  private long getEndOffset() {
    return spans.isEmpty() ? retainedOffset : spans.getLast().getEndOffset();
  }

  private Subscription describeSubscription(String name, long position) {
    return Subscription.newBuilder()
        .setName(name)
        .setPosition(position)
        .setLag(getEndOffset() - position)
        .build();
  }
}
