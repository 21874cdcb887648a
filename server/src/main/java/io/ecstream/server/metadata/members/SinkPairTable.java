package io.ecstream.server.metadata.members;

import com.google.common.base.Preconditions;
import com.google.common.collect.Lists;
import io.ecstream.server.wire.MetadataSnapshot;
import io.ecstream.server.wire.SinkPairState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.IntToLongFunction;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The sink pairs, and the rule that assigns each run to one. A pair passes through these states:
 *
 * <ol>
 *   <li>Joining: it follows the update chain, and nothing waits for it.
 *   <li>Active: it gets runs, from its {@code first_offset} on.
 *   <li>Retired: it gets no runs from its {@code end_offset} on, and serves what it retains.
 * </ol>
 */
public final class SinkPairTable {
  public static final int SINKS_PER_PAIR = 2;

  /** The pair of a cluster whose log does not name its sinks yet. */
  private static final List<SinkPairState> UNNAMED_PAIRS =
      List.of(SinkPairState.newBuilder().setFirstOffset(0).build());

  private final Map<Integer, Long> surplusCounts = new TreeMap<>();

  /** Immutable, and replaced only when a pair changes its state. */
  private List<SinkPairState> pairs;

  private int nextNumber;

  public SinkPairTable(MetadataSnapshot snapshot) {
    nextNumber = snapshot.getNextSinkPair();
    pairs = nextNumber == 0 ? UNNAMED_PAIRS : List.copyOf(snapshot.getSinkPairsList());
    surplusCounts.putAll(nextNumber == 0 ? Map.of(0, 0L) : snapshot.getSurplusCountsMap());
  }

  public void writeSnapshot(MetadataSnapshot.Builder snapshot) {
    if (nextNumber > 0) {
      snapshot
          .addAllSinkPairs(pairs)
          .setNextSinkPair(nextNumber)
          .putAllSurplusCounts(surplusCounts);
    }
  }

  /** Returns the pairs in every state, by ascending number. */
  public List<SinkPairState> listPairs() {
    return pairs;
  }

  /** Returns 1 plus the number of times that a pair has become active, retired or removed. */
  public long getVersion() {
    long version = 1 + 3L * nextNumber;
    for (SinkPairState pair : nextNumber == 0 ? List.<SinkPairState>of() : pairs) {
      version -= pair.hasEndOffset() ? 1 : pair.hasFirstOffset() ? 2 : 3;
    }
    return version;
  }

  public List<String> listSinkIds() {
    return pairs.stream().flatMap(pair -> pair.getSinkIdsList().stream()).toList();
  }

  public @Nullable SinkPairState findPair(int number) {
    return pairs.stream().filter(pair -> pair.getNumber() == number).findFirst().orElse(null);
  }

  public @Nullable SinkPairState findPairOf(String sinkId) {
    for (SinkPairState pair : pairs) {
      if (pair.getSinkIdsList().contains(sinkId)) {
        return pair;
      }
    }
    return null;
  }

  public static boolean isActive(SinkPairState pair) {
    return pair.hasFirstOffset() && !pair.hasEndOffset();
  }

  public boolean isPairActive(int number) {
    return surplusCounts.containsKey(number);
  }

  /** Returns {@code offset}, or the end of the results of {@code pair} if that is lower. */
  public static long limitOffset(SinkPairState pair, long offset) {
    return pair.hasEndOffset() ? Math.min(offset, pair.getEndOffset()) : offset;
  }

  public int countActivePairs() {
    return surplusCounts.size();
  }

  /**
   * Returns the offset below which a condition holds for the results of all pairs.
   *
   * @param getPairOffset returns that offset for the pair with a number
   */
  public long findCommonOffset(IntToLongFunction getPairOffset) {
    long commonOffset = Long.MAX_VALUE;
    for (SinkPairState pair : pairs) {
      long offset = Math.max(pair.getFirstOffset(), getPairOffset.applyAsLong(pair.getNumber()));
      if (pair.hasFirstOffset() && !(pair.hasEndOffset() && offset >= pair.getEndOffset())) {
        commonOffset = Math.min(commonOffset, offset);
      }
    }
    return commonOffset;
  }

  /** Names the first pairs, unless they have been named. Pair 0 has all earlier results. */
  public void initializePairs(List<String> sinkIds, long nextOffset) {
    if (nextNumber == 0 && !sinkIds.isEmpty()) {
      pairs = List.of();
      for (List<String> ids : Lists.partition(sinkIds, SINKS_PER_PAIR)) {
        int number = addPair(ids);
        activatePair(number, number == 0 ? 0 : nextOffset);
      }
    }
  }

  /** Adds a joining pair, and returns its number. */
  public int addPair(List<String> sinkIds) {
    Preconditions.checkArgument(
        sinkIds.size() == SINKS_PER_PAIR, "a pair has the sinks %s, expected two", sinkIds);
    List<SinkPairState> extended = new ArrayList<>(pairs);
    extended.add(SinkPairState.newBuilder().setNumber(nextNumber).addAllSinkIds(sinkIds).build());
    pairs = List.copyOf(extended);
    return nextNumber++;
  }

  /** Changes only a joining pair. {@code nextOffset} is the end of the order. */
  public void activatePair(int number, long nextOffset) {
    updatePair(number, pair -> pair.hasFirstOffset() ? pair : pair.setFirstOffset(nextOffset));
  }

  /** Changes only an active pair, and never the last one. */
  public void retirePair(int number, long nextOffset) {
    SinkPairState current = findPair(number);
    if (current != null && isActive(current) && countActivePairs() > 1) {
      updatePair(number, pair -> pair.setEndOffset(nextOffset));
    }
  }

  /**
   * Removes a pair that is joining, or is retired and has no results from {@code retainedOffset}
   * on.
   */
  public boolean tryRemovePair(int number, long retainedOffset) {
    SinkPairState current = findPair(number);
    if (current == null
        || isActive(current)
        || (current.hasEndOffset() && current.getEndOffset() > retainedOffset)) {
      return false;
    }
    pairs = pairs.stream().filter(pair -> pair.getNumber() != number).toList();
    return true;
  }

  /** Returns the number of the active pair that has got the fewest events. */
  public int selectPair() {
    return Collections.min(surplusCounts.entrySet(), Map.Entry.comparingByValue()).getKey();
  }

  public void recordEvents(int number, int eventCount) {
    surplusCounts.merge(number, (long) eventCount, Long::sum);
    long minCount = Collections.min(surplusCounts.values());
    surplusCounts.replaceAll((_, count) -> count - minCount);
  }

  private void updatePair(int number, UnaryOperator<SinkPairState.Builder> update) {
    pairs =
        pairs.stream()
            .map(pair -> pair.getNumber() == number ? update.apply(pair.toBuilder()).build() : pair)
            .toList();
    if (isActive(
        Objects.requireNonNullElse(findPair(number), SinkPairState.getDefaultInstance()))) {
      surplusCounts.putIfAbsent(number, 0L);
    } else {
      surplusCounts.remove(number);
    }
  }
}
