package io.ecstream.server.scoring;

import static io.ecstream.server.runtime.Timeouts.PIECE_TIMEOUT_NANOS;

import com.google.common.collect.HashBiMap;
import io.ecstream.server.metadata.order.BatchOrder;
import io.ecstream.server.metadata.order.EarlyBindings;
import io.ecstream.server.runtime.MemoryBudget;
import io.ecstream.server.wire.Manifest;
import io.ecstream.server.wire.Manifests;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.Map;
import java.util.NavigableMap;

/**
 * The manifests of early dispatches whose commit this sink has not applied. Each gets the numbers
 * of its micro-batches from that commit. The oldest are dropped first, because they are of runs
 * that the controllers have rejected, or that were released while this sink was behind.
 */
final class UnboundManifests {
  private static final int MESSAGE_OVERHEAD_BYTES = 1024;

  /** Takes the manifests of consecutive micro-batches, with their numbers in the order. */
  interface Handler {
    /** {@code indexesByBatch} gives the index by which the processors know each micro-batch. */
    void handleManifests(String holderId, Manifests manifests, Map<Long, Integer> indexesByBatch);
  }

  private record Arrival(String holderId, Manifests manifests, long timeNanos) {
    long getByteCount() {
      return (long) manifests.getSerializedSize() + MESSAGE_OVERHEAD_BYTES;
    }
  }

  private final MemoryBudget budget;
  private final Handler handler;
  private final Deque<Arrival> arrivals = new ArrayDeque<>();

  /** The end of the order with which all arrivals were last compared, or -1. */
  private long comparedEndBatch = -1;

  /** Takes over {@code budget} from the manifests of an earlier pipeline. */
  UnboundManifests(MemoryBudget budget, Handler handler) {
    this.budget = budget;
    budget.setBytes(0);
    this.handler = handler;
  }

  void addManifests(String holderId, Manifests manifests, long nowNanos) {
    arrivals.add(new Arrival(holderId, manifests, nowNanos));
    budget.addBytes(arrivals.getLast().getByteCount());
    comparedEndBatch = -1;
    while (budget.getFreeBytes() < 0 && arrivals.size() > 1) {
      dropOldest();
    }
  }

  /** Passes on the manifests whose runs are in {@code order}. */
  void bindManifests(BatchOrder order, long nowNanos) {
    while (!arrivals.isEmpty()
        && nowNanos - arrivals.getFirst().timeNanos() > PIECE_TIMEOUT_NANOS) {
      dropOldest();
    }
    if (comparedEndBatch == order.getNextBatch()) {
      return;
    }
    comparedEndBatch = order.getNextBatch();
    for (Iterator<Arrival> iterator = arrivals.iterator(); iterator.hasNext(); ) {
      Arrival arrival = iterator.next();
      if (order.findRetainedRecord(arrival.manifests().getEarlyBinding().getRecordId()) != null) {
        iterator.remove();
        budget.addBytes(-arrival.getByteCount());
        bindArrival(arrival, order);
      }
    }
  }

  private void dropOldest() {
    budget.addBytes(-arrivals.removeFirst().getByteCount());
  }

  /**
   * Binds each range of consecutive micro-batches as a dispatch of its own. Its versions then do
   * not wait for a later gap, and its trained models do not span one.
   */
  private void bindArrival(Arrival arrival, BatchOrder order) {
    NavigableMap<Long, Integer> indexesByBatch =
        EarlyBindings.matchBatches(arrival.manifests().getEarlyBinding(), order);
    while (!indexesByBatch.isEmpty()) {
      long endBatch = indexesByBatch.firstKey() + 1;
      while (indexesByBatch.containsKey(endBatch)) {
        endBatch++;
      }
      bindRange(arrival, indexesByBatch.headMap(endBatch, false));
      indexesByBatch = indexesByBatch.tailMap(endBatch, true);
    }
  }

  private void bindRange(Arrival arrival, NavigableMap<Long, Integer> indexesByBatch) {
    Map<Integer, Long> batchesByIndex = HashBiMap.create(indexesByBatch).inverse();
    Manifests.Builder bound = arrival.manifests().toBuilder().clearManifests();
    for (Manifest manifest : arrival.manifests().getManifestsList()) {
      Long batch = batchesByIndex.get(Math.toIntExact(manifest.getBatch()));
      if (batch != null) {
        bound.addManifests(manifest.toBuilder().setBatch(batch).build());
      }
    }
    if (bound.getManifestsCount() == 0) {
      return;
    }
    if (bound.hasTraining()) {
      bound.setTraining(
          bound.getTraining().toBuilder()
              .setFirstBatch(indexesByBatch.firstKey())
              .setEndBatch(indexesByBatch.lastKey() + 1));
    }
    handler.handleManifests(arrival.holderId(), bound.build(), indexesByBatch);
  }
}
