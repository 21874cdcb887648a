package io.ecstream.server.dispatch;

import com.google.protobuf.ByteString;
import io.ecstream.config.ClusterConfig;
import io.ecstream.core.model.Learner;
import io.ecstream.server.metadata.BatchMemory;
import io.ecstream.server.metadata.order.BatchOrder;
import io.ecstream.server.metadata.replica.MetadataReplica;
import io.ecstream.server.runtime.Environment;
import io.ecstream.server.runtime.MemoryBudget;
import io.ecstream.server.runtime.MemoryUse;
import io.ecstream.server.wire.OrderedBatch;
import io.ecstream.server.wire.RecordId;
import io.ecstream.server.wire.RecordReference;
import io.ecstream.server.wire.Trainer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** Splits micro-batches into dispatches, loads their payloads, and chooses their processors. */
final class DispatchLoader {
  /**
   * A dispatch shares one message per processor, which saves wake-ups but delays its first batch.
   */
  private static final int MAX_BYTES_PER_PROCESSOR = 700 << 10;

  /** Limits the parity that a processor is sent at once, which can exceed the rows' bytes. */
  private static final int MAX_DISPATCH_BYTES = 11_200 << 10;

  private static final int MAX_DISPATCH_BATCHES = 32;

  /** The window of this many groups keeps each stage busy with dispatches of twice the size. */
  private static final int LONG_DISPATCH_GROUP_COUNT = 8;

  private static final int MAX_READ_AHEAD_BATCHES = 1024;
  private static final int READ_AHEAD_DIVISOR = 16;

  enum Purpose {
    /** The dispatch precedes the commit. */
    EARLY_DISPATCH,
    FIRST_DISPATCH,
    /** Only the models are computed and sent. */
    SECOND_TRAINER,
    REPAIR,
    /** Only the manifests are sent, because a processor's gradient is lost. */
    TRAINING_ROWS,
    /** Only the labelled rows are sent, to a sink of another pair that has missed the update. */
    FOREIGN_ROWS;

    boolean sendsPieces() {
      return this == EARLY_DISPATCH || this == FIRST_DISPATCH || this == REPAIR;
    }
  }

  /** {@code requesterId} is the sink that has requested the dispatch, or empty. */
  record Options(
      Purpose purpose, Trainer trainer, ProcessorPool.Choice choice, String requesterId) {}

  private final Environment environment;
  private final MetadataReplica replica;
  private final PayloadSource store;
  private final ProcessorPool pool;
  private final SinkSelector sinkSelector;
  private final Dispatcher dispatcher;
  private final BatchMemory memory;
  private final MemoryBudget loadedBudget;
  private long nextDispatchId;

  DispatchLoader(
      Environment environment,
      ClusterConfig config,
      MetadataReplica replica,
      PayloadSource store,
      SinkReports sinkReports,
      Dispatcher dispatcher) {
    sinkSelector = new SinkSelector(replica::getState, sinkReports);
    this.environment = environment;
    this.replica = replica;
    this.store = store;
    this.dispatcher = dispatcher;
    loadedBudget = environment.getMemory().getBudget(MemoryUse.LOADED_PAYLOADS);
    pool = new ProcessorPool(environment.getNodeId(), config, environment.getNanoTime());
    memory = new BatchMemory(replica.getJobs(), config.dataPieceCount());
    nextDispatchId = 1 + (environment.getRandom().nextLong() >>> 2);
  }

  void replaceConfig(ClusterConfig config) {
    pool.replaceConfig(config, environment.getNanoTime());
  }

  /** Sizes the active groups by the entries that the order has just gained. */
  void recordCommits(List<OrderedBatch> entries) {
    List<OrderedBatch> zoneEntries =
        entries.stream()
            .filter(
                entry ->
                    entry.hasRecord() && pool.sharesZoneGroups(entry.getRecord().getHolderIds(0)))
            .toList();
    pool.recordCommits(computeLoad(entries), computeLoad(zoneEntries), environment.getNanoTime());
  }

  boolean hasCapacity() {
    return loadedBudget.getFreeBytes() >= 0;
  }

  boolean hasProcessors(ProcessorPool.Choice choice) {
    return pool.hasDataProcessors(choice);
  }

  /** {@code entries} are in order. */
  void dispatchEntries(List<OrderedBatch> entries, Options options) {
    for (List<OrderedBatch> part : splitEntries(entries, _ -> true, options.purpose())) {
      List<RecordReference> records =
          part.stream().map(OrderedBatch::getRecord).distinct().toList();
      long recordBytes = records.stream().mapToLong(RecordReference::getPayloadBytes).sum();
      loadedBudget.addBytes(recordBytes);
      Map<RecordId, ByteString> payloads = new HashMap<>();
      int[] remainingCount = {records.size()};
      for (RecordReference record : records) {
        store.loadPayload(
            record,
            loaded -> {
              loaded.ifPresent(payload -> payloads.put(record.getId(), payload));
              if (--remainingCount[0] == 0) {
                loadedBudget.addBytes(-recordBytes);
                startDispatches(part, payloads, options);
              }
            });
      }
    }
    if (!entries.isEmpty()) {
      readAhead(entries.getLast());
    }
  }

  /**
   * Sends the predicted {@code entries} of an uncommitted run, whose job and pair must be known,
   * and then runs {@code completion}.
   */
  List<Dispatch> dispatchEarly(
      List<OrderedBatch> entries,
      ByteString payload,
      Trainer trainer,
      ProcessorPool.Choice choice,
      Runnable completion) {
    Options options = new Options(Purpose.EARLY_DISPATCH, trainer, choice, "");
    List<Dispatch> dispatches =
        splitEntries(entries, _ -> true, options.purpose()).stream()
            .map(part -> createDispatch(numberFromZero(part), options))
            .toList();
    int[] remainingCount = {dispatches.size()};
    for (Dispatch dispatch : dispatches) {
      dispatcher.sendEarlyDispatch(
          dispatch,
          Map.of(entries.getFirst().getRecord().getId(), payload),
          computeLoad(dispatch.entries()).payloadBytes(),
          () -> {
            if (--remainingCount[0] == 0) {
              completion.run();
            }
          });
    }
    return dispatches;
  }

  void releasePayload(RecordReference record) {
    store.releasePayload(record);
  }

  private static List<OrderedBatch> numberFromZero(List<OrderedBatch> entries) {
    long firstBatch = entries.getFirst().getBatch();
    return firstBatch == 0
        ? entries
        : entries.stream()
            .map(entry -> entry.toBuilder().setBatch(entry.getBatch() - firstBatch).build())
            .toList();
  }

  private void startDispatches(
      List<OrderedBatch> entries, Map<RecordId, ByteString> payloads, Options options) {
    Purpose purpose = options.purpose();
    Predicate<OrderedBatch> isLoaded = entry -> payloads.containsKey(entry.getRecord().getId());
    for (List<OrderedBatch> part : splitEntries(entries, isLoaded, purpose)) {
      if (purpose != Purpose.SECOND_TRAINER || !getLearner(part).trainsOnSinks()) {
        dispatcher.startDispatch(
            createDispatch(part, options), purpose, payloads, computeLoad(part).payloadBytes());
      }
    }
  }

  private Dispatch createDispatch(List<OrderedBatch> part, Options options) {
    Purpose purpose = options.purpose();
    Learner learner = getLearner(part);
    long nowNanos = environment.getNanoTime();
    return new Dispatch(
        nextDispatchId++,
        part,
        learner,
        // Only the sinks have hashed weights and challengers, so they train whatever the plan is.
        learner.trainsOnSinks() ? Trainer.TRAINER_SINK : options.trainer(),
        purpose.sendsPieces()
            ? pool.selectProcessors(computeLoad(part), options.choice(), nowNanos)
            : List.of(),
        sinkSelector.selectSinks(part.getFirst(), purpose, options.requesterId(), nowNanos),
        purpose == Purpose.EARLY_DISPATCH);
  }

  private Learner getLearner(List<OrderedBatch> part) {
    return replica.getJobs().getLearner(part.getFirst().getJobEpoch());
  }

  /**
   * Returns the entries that satisfy {@code isPresent} and have a known job in parts that can each
   * be one dispatch, and reports the others, so that the sinks use another holder at once.
   */
  private List<List<OrderedBatch>> splitEntries(
      List<OrderedBatch> entries, Predicate<OrderedBatch> isPresent, Purpose purpose) {
    int sizeFactor = pool.getGroupCount() >= LONG_DISPATCH_GROUP_COUNT ? 2 : 1;
    long maxBytes =
        Math.min(
            MAX_DISPATCH_BYTES, sizeFactor * MAX_BYTES_PER_PROCESSOR * memory.dataPieceCount());
    List<List<OrderedBatch>> parts = new ArrayList<>();
    List<Long> missingBatches = new ArrayList<>();
    long partBytes = 0;
    for (OrderedBatch entry : entries) {
      if (!isPresent.test(entry) || !isJobKnown(entry) || !isPairKnown(entry, purpose)) {
        missingBatches.add(entry.getBatch());
        continue;
      }
      long entryBytes = memory.computeBytes(entry);
      // A job update is an entry too, so consecutive micro-batches have one job.
      if (parts.isEmpty()
          || parts.getLast().getLast().getBatch() + 1 != entry.getBatch()
          || parts.getLast().getLast().getSinkPair() != entry.getSinkPair()
          || parts.getLast().size() == sizeFactor * MAX_DISPATCH_BATCHES
          || partBytes + entryBytes > maxBytes) {
        parts.add(new ArrayList<>());
        partBytes = 0;
      }
      parts.getLast().add(entry);
      partBytes += entryBytes;
    }
    if (!missingBatches.isEmpty() && purpose != Purpose.SECOND_TRAINER) {
      dispatcher.reportMissingBatches(
          missingBatches, replica.getState().getSinkPairs().listSinkIds());
    }
    return parts;
  }

  /** The replica may lag, or evict the job of a released entry while its payload is being read. */
  private boolean isJobKnown(OrderedBatch entry) {
    return replica.isDefinitionVerified()
        && replica.getJobs().findLearner(entry.getJobEpoch()) != null;
  }

  /** The replica may lag behind the sink that requests {@code entry}. */
  private boolean isPairKnown(OrderedBatch entry, Purpose purpose) {
    return purpose == Purpose.FOREIGN_ROWS
        || replica.getState().getSinkPairs().findPair(entry.getSinkPair()) != null;
  }

  private ProcessorPool.RunLoad computeLoad(List<OrderedBatch> entries) {
    return new ProcessorPool.RunLoad(
        entries.stream().mapToLong(BatchOrder::estimatePayloadBytes).sum(),
        entries.stream().mapToLong(memory::computeBytes).sum());
  }

  /** Loads the runs that follow {@code last} and have the same first holder. */
  private void readAhead(OrderedBatch last) {
    BatchOrder order = replica.getState().getOrder();
    long firstBatch = Math.max(last.getBatch() + 1, order.getCheckpoint().getNextBatch());
    long endBatch = Math.min(order.getNextBatch(), firstBatch + MAX_READ_AHEAD_BATCHES);
    long remainingBytes = environment.getMaxQueueBytes() / READ_AHEAD_DIVISOR;
    RecordReference previous = last.getRecord();
    for (long batch = firstBatch; batch < endBatch && remainingBytes > 0; batch++) {
      RecordReference record = order.getBatch(batch).getRecord();
      if (record.getHolderIdsCount() > 0
          && !record.getId().equals(previous.getId())
          && record.getHolderIds(0).equals(previous.getHolderIds(0))) {
        store.prefetchPayload(record);
        remainingBytes -= record.getPayloadBytes();
        previous = record;
      }
    }
  }
}
