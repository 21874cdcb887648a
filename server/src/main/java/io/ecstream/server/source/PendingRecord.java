package io.ecstream.server.source;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.ecstream.protocol.HedgePolicy;
import io.ecstream.server.wire.RecordReference;
import io.ecstream.server.wire.StoreRecord;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** The copies of a record that is not finished. Nodes are indexes of {@link CopyCandidates}. */
final class PendingRecord {
  final StoreRecord record;
  final long startNanos;

  private final CopyCandidates candidates;
  private final Consumer<RecordReference.Builder> completion;
  private final Map<Integer, Long> sendNanosByNode = new HashMap<>();
  private final Multiset<Integer> sentNodes = HashMultiset.create();
  private final Set<Integer> syncedNodes = new TreeSet<>();

  /** The nodes whose syncs would complete the record, and which have not been hedged. */
  private final Set<Integer> awaitedNodes = new TreeSet<>();

  private List<String> holderIds = List.of();

  PendingRecord(
      StoreRecord record,
      CopyCandidates candidates,
      long startNanos,
      Consumer<RecordReference.Builder> completion) {
    this.record = record;
    this.candidates = candidates;
    this.startNanos = startNanos;
    this.completion = completion;
  }

  boolean hasHolders() {
    return !holderIds.isEmpty();
  }

  List<Integer> listAwaitedNodes() {
    return List.copyOf(awaitedNodes);
  }

  int countMissingCopies() {
    return 2 - awaitedNodes.size() - Math.min(1, syncedNodes.size());
  }

  long getAgeNanos(int node, long nowNanos) {
    return nowNanos - sendNanosByNode.getOrDefault(node, nowNanos);
  }

  /**
   * Returns whether {@code node} could complete the record together with a synced or awaited one.
   * It gets the record again only when the earlier send may have been lost.
   */
  boolean canSendTo(int node, long nowNanos) {
    Set<Integer> others = syncedNodes.isEmpty() ? awaitedNodes : syncedNodes;
    return !syncedNodes.contains(node)
        && (!sendNanosByNode.containsKey(node)
            || getAgeNanos(node, nowNanos) > HedgePolicy.MAX_FAILURE_TIMEOUT_NANOS)
        && (others.isEmpty()
            || others.stream().anyMatch(other -> candidates.arePartners(node, other)));
  }

  /** Returns those of {@code nodes} to which the record was sent the fewest times. */
  List<Integer> filterLeastSentNodes(List<Integer> nodes) {
    int minSendCount = nodes.stream().mapToInt(sentNodes::count).min().orElse(0);
    return nodes.stream().filter(node -> sentNodes.count(node) == minSendCount).toList();
  }

  void recordSend(int node, long nowNanos) {
    sendNanosByNode.put(node, nowNanos);
    sentNodes.add(node);
    startAwaiting(node);
  }

  void startAwaiting(int node) {
    if (awaitedNodes.add(node)) {
      candidates.addUnconfirmedBytes(node, record.getPayload().size());
    }
  }

  void stopAwaiting(int node) {
    if (awaitedNodes.remove(node)) {
      candidates.addUnconfirmedBytes(node, -record.getPayload().size());
    }
  }

  boolean wasSentTo(int node) {
    return sentNodes.contains(node);
  }

  int getSendCount() {
    return sentNodes.size();
  }

  /** The first two synced nodes that are partners become the holders. */
  void recordSync(int node) {
    stopAwaiting(node);
    for (int other : syncedNodes) {
      if (candidates.arePartners(node, other)) {
        holderIds = IntStream.of(node, other).sorted().mapToObj(candidates.getIds()::get).toList();
        listAwaitedNodes().forEach(this::stopAwaiting);
        return;
      }
    }
    syncedNodes.add(node);
  }

  /**
   * Passes the record to its completion, with its two holders or with none. The first holder
   * dispatches the run, so the second takes its position if it passes {@code isBetterDispatcher}.
   */
  void finishRecord(Predicate<String> isBetterDispatcher) {
    boolean isReversed =
        hasHolders()
            && holderIds.getFirst().equals(record.getId().getSourceId())
            && isBetterDispatcher.test(holderIds.getLast());
    listAwaitedNodes().forEach(this::stopAwaiting);
    completion.accept(
        createReference().addAllHolderIds(isReversed ? holderIds.reversed() : holderIds));
  }

  /** Returns the record's reference, without its holders and row count. */
  RecordReference.Builder createReference() {
    return RecordReference.newBuilder()
        .setId(record.getId())
        .setChecksum(record.getChecksum())
        .setPayloadBytes(record.getPayload().size());
  }
}
