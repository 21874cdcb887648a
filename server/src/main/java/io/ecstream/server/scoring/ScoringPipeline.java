package io.ecstream.server.scoring;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.ecstream.config.ClusterConfig;
import io.ecstream.config.NodeRole;
import io.ecstream.core.coding.ErasureCode;
import io.ecstream.core.model.Learner;
import io.ecstream.core.plan.Plan;
import io.ecstream.core.plan.PlanSelector;
import io.ecstream.protocol.v1.ResultBatch;
import io.ecstream.server.metadata.BatchMemory;
import io.ecstream.server.metadata.BatchOrder;
import io.ecstream.server.metadata.JobCatalog;
import io.ecstream.server.runtime.Environment;
import io.ecstream.server.runtime.PeerMonitor;
import io.ecstream.server.runtime.StageTimers;
import io.ecstream.server.wire.Checkpoint;
import io.ecstream.server.wire.NodeMessage;
import io.ecstream.server.wire.OrderedBatch;
import io.ecstream.server.wire.PieceReplies;
import io.ecstream.server.wire.ResultShipment;
import io.ecstream.server.wire.SinkProgress;
import io.ecstream.server.wire.SurveyAnswer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.LongPredicate;

/**
 * Turns the committed order into results, from a checkpoint on. A bounded window of micro-batches
 * is in flight, each with its own model version; results leave in order. Both sinks of a pair run
 * one, on the same messages. It follows the updates of all micro-batches, and returns a placeholder
 * for each one of another pair. It holds nothing that cannot be recomputed, so its owner may
 * discard it at any time.
 */
public final class ScoringPipeline {
  /** Keeps a plan that has all of them within one command. */
  private static final int MAX_SURVEY_MODEL_BYTES = 1 << 20;

  private final Environment environment;
  private final ErasureCode code;
  private final JobCatalog jobs;
  private final BatchMemory memory;
  private final InputRouter inputs;
  private final ModelSender models;
  private final ModelPublisher publisher;
  private final ScoringMetrics metrics;
  private final PlanSelector planSelector;
  private final AttemptSender sender;
  private final HedgeControl hedgeControl;
  private final PairView pairs;
  private final LongPredicate isResultMissing;
  private final ForeignUpdateFetcher foreignUpdates;
  private final UpdateChain chain;
  private final ResultDecoder decoder;

  private final LinkedHashMap<Long, BatchTask> window = new LinkedHashMap<>();
  private final List<BatchTask> undispatchedTasks = new ArrayList<>();

  private final StageTimers stages;

  /** When this sink learned of each commit beyond the window, by the end of the order after it. */
  private final TreeMap<Long, Long> commitNanosByEndBatch = new TreeMap<>();

  private CheckpointTracker checkpoints;
  private WindowLimits limits;
  private long nextBatch;
  private long windowBytes;
  private long holderAdditionCount;

  /** {@code isResultMissing} accepts the retained offsets that the owner has not stored. */
  public ScoringPipeline(
      Environment environment,
      ClusterConfig config,
      PeerMonitor peers,
      JobCatalog jobs,
      PairView pairs,
      LongPredicate isResultMissing,
      Checkpoint start) {
    this.isResultMissing = isResultMissing;
    this.pairs = pairs;
    foreignUpdates = new ForeignUpdateFetcher(environment.getNetwork(), peers, pairs);
    this.environment = environment;
    this.jobs = jobs;
    checkpoints = new CheckpointTracker(environment, start);
    // The initial model is that of the first job.
    Learner learner = jobs.getLearner(0);
    int dataPieceCount = config.dataPieceCount();
    code = ErasureCode.of(dataPieceCount, config.parityPieceCount());
    metrics = ScoringMetrics.register(environment.getMeterRegistry());
    planSelector =
        new PlanSelector(
            config.settings().plan(),
            config.getNodeIds(NodeRole.SOURCE).size(),
            environment.getNanoTime());
    decoder = new ResultDecoder(environment, code, jobs, metrics);
    memory = new BatchMemory(jobs, dataPieceCount);

    models = new ModelSender(environment.getNetwork());
    publisher = new ModelPublisher(environment.getNetwork());
    sender = new AttemptSender(environment.getNetwork(), config, peers, models, this::selectPlan);
    hedgeControl = new HedgeControl(config, peers, sender, metrics, environment.getNanoTime());
    inputs =
        new InputRouter(
            environment,
            code,
            window,
            () -> nextBatch,
            models,
            publisher,
            hedgeControl,
            planSelector,
            decoder);
    chain =
        new UpdateChain(
            jobs::getLearner, ModelCodec.readModel(start, learner), dataPieceCount, metrics);

    nextBatch = start.getNextBatch();
    stages = new StageTimers(environment.getMeterRegistry());
    replaceConfig(config);
  }

  public void replaceConfig(ClusterConfig config) {
    sender.replaceConfig(config);
    planSelector.setSourceCount(config.getNodeIds(NodeRole.SOURCE).size());
    limits = WindowLimits.fromConfig(config, environment.getMaxQueueBytes());
  }

  /** Returns the window and the plan with which holders are to dispatch. */
  public SinkProgress.Builder describeWindow(long nowNanos) {
    return SinkProgress.newBuilder()
        .setWindowBatches(getBatchLimit())
        .setWindowBytes(limits.maxBytes())
        .setTrainer(AttemptSender.getTrainer(selectPlan(nowNanos)));
  }

  /** Returns whether {@code order} extends beyond the window. */
  public boolean isWindowFull(BatchOrder order) {
    return order.getNextBatch() > nextBatch || window.size() > getBatchLimit();
  }

  /** Continues from a later {@code checkpoint}, with the input that has arrived beyond it. */
  public void skipToCheckpoint(Checkpoint checkpoint, long nowNanos) {
    long batch = checkpoint.getNextBatch();
    chain.skipToBatch(batch, ModelCodec.readModel(checkpoint, jobs.getLearner(0)), nextBatch);
    while (!window.isEmpty() && window.firstEntry().getKey() < batch) {
      BatchTask task = window.pollFirstEntry().getValue();
      windowBytes -= task.memoryBytes;
      task.discard();
    }
    nextBatch = Math.max(nextBatch, batch);
    commitNanosByEndBatch.headMap(nextBatch, true).clear();
    checkpoints = new CheckpointTracker(environment, checkpoint);
    hedgeControl.recordSkip(nowNanos);
  }

  /** Adds the last model that the chain has computed in each run of the window, oldest first. */
  public void describeModels(SurveyAnswer.Builder answer) {
    long byteCount = 0;
    for (BatchTask task : window.values()) {
      if (!task.hasNextModel() || byteCount > MAX_SURVEY_MODEL_BYTES) {
        return;
      }
      BatchTask next = window.get(task.entry.getBatch() + 1);
      if (next == null
          || !next.hasNextModel()
          || !next.entry.getRecord().getId().equals(task.entry.getRecord().getId())) {
        ByteString model = UnsafeByteOperations.unsafeWrap(task.getNextModel().toBytes());
        answer.putModels(task.entry.getBatch() + 1, model);
        byteCount += model.size();
      }
    }
  }

  /** Takes a message from a holder or the training pair. */
  public void handleMessage(String senderId, NodeMessage message) {
    switch (message.getKindCase()) {
      case MANIFESTS -> inputs.handleManifests(senderId, message.getManifests());
      case TRAINED_MODELS -> inputs.handleTrainedModels(message.getTrainedModels());

      default -> throw new IllegalArgumentException("unexpected message " + message.getKindCase());
    }
  }

  /** Returns whether a reply was new to a micro-batch of the window. */
  public boolean handleReplies(PieceReplies replies) {
    return inputs.handleReplies(replies);
  }

  /**
   * Advances every stage, and returns the results that are next in order.
   *
   * @param order must not have released anything that this pipeline has not returned
   * @param stopBatch no result from this micro-batch on is returned; a backup needs that checkpoint
   * @param hasCapacity false while the owner accepts no further results
   * @param mayRequest false while the other sink supplies what is missing here
   */
  public Optional<ResultShipment> poll(
      BatchOrder order, long stopBatch, boolean hasCapacity, boolean mayRequest, long nowNanos) {
    updateHolders(order);
    if (nextBatch < order.getNextBatch()) {
      commitNanosByEndBatch.putIfAbsent(order.getNextBatch(), nowNanos);
    }
    if (hasCapacity) {
      createTasks(order, nowNanos);
    }
    chain.advanceChain();
    publisher.poll();
    decoder.startWorkers();
    Optional<ResultShipment> finished = takeFinishedResults(order, stopBatch, nowNanos);
    undispatchedTasks.removeIf(task -> task.findAttempt() != null || task.isDiscarded());
    if (mayRequest) {
      startAttempts(nowNanos);
      hedgeControl.checkTasks(window.sequencedValues(), nowNanos);
      foreignUpdates.checkTasks(
          window.sequencedValues(), hedgeControl.computeDelayNanos(), nowNanos);
    }
    models.poll(environment.getNanoTime());
    return finished;
  }

  private void updateHolders(BatchOrder order) {
    if (holderAdditionCount != order.getHolderAdditionCount()) {
      holderAdditionCount = order.getHolderAdditionCount();
      window.forEach(
          (batch, task) -> task.setHolderIds(order.getBatch(batch).getRecord().getHolderIdsList()));
    }
  }

  private void createTasks(BatchOrder order, long nowNanos) {

    while (nextBatch < order.getNextBatch()
        && window.size() < getMaxWindowBatches()
        && windowBytes < limits.maxBytes()) {
      OrderedBatch entry = order.getBatch(nextBatch);

      BatchTask task =
          new BatchTask(
              entry,
              entry.hasRecord() && (entry.getSinkPair() != pairs.getNumber() || entry.hasSkip()),
              memory.computeWindowBytes(entry, pairs.getNumber()),
              code,
              commitNanosByEndBatch.firstEntry().getValue());
      window.put(nextBatch++, task);
      commitNanosByEndBatch.remove(nextBatch);
      windowBytes += task.memoryBytes;
      chain.submitTask(task);

      if (entry.getLabelledCount() > 0) {
        long payloadBytes = BatchOrder.estimatePayloadBytes(entry);
        planSelector.recordUpdate(
            payloadBytes * entry.getLabelledCount() / entry.getEventCount(), nowNanos);
      }
      if (task.getStage() == BatchTask.Stage.UNDISPATCHED) {
        undispatchedTasks.add(task);
        metrics.dispatchedBatches().increment();
      }
      inputs.applyEarlyInputs(task);
    }
  }

  private Plan selectPlan(long nowNanos) {
    // Only the sinks have the hashed weights.
    if (jobs.getLearner(jobs.getLatestEpoch()).hasHashedColumns()) {
      return Plan.LOOKAHEAD;
    }
    return planSelector.selectPlan(
        chain.getPendingUpdateCount(), hedgeControl.getRoundTripNanos(), nowNanos);
  }

  private int getMaxWindowBatches() {
    return limits.getMaxBatches(pairs.countActivePairs());
  }

  private int getBatchLimit() {
    return Math.min(getMaxWindowBatches(), hedgeControl.getBatchLimit() * pairs.countActivePairs());
  }

  /** A task beyond the reported window is not expected yet, but takes what arrives for it. */
  private void startAttempts(long nowNanos) {
    long endBatch = nextBatch - window.size() + getBatchLimit();
    List<BatchTask> tasks =
        undispatchedTasks.stream().takeWhile(task -> task.entry.getBatch() < endBatch).toList();
    if (!tasks.isEmpty()) {
      var _ = sender.tryStartAttempts(tasks, nowNanos);
    }
  }

  /** Results that a skip has kept cannot be computed, so the owner must fetch them. */
  private boolean canReturnTask(BatchTask task) {
    OrderedBatch entry = task.entry;
    return task.isFinished()
        && !(keepsOwnResults(entry)
            && isResultMissing.test(entry.getFirstOffset() + entry.getEventCount() - 1));
  }

  private boolean keepsOwnResults(OrderedBatch entry) {
    return entry.hasSkip()
        && entry.hasRecord()
        && !entry.getSkip().getDropsResults()
        && entry.getSinkPair() == pairs.getNumber();
  }

  private Optional<ResultShipment> takeFinishedResults(
      BatchOrder order, long stopBatch, long nowNanos) {
    ResultShipment.Builder shipment = ResultShipment.newBuilder();
    BatchTask lastTask = null;
    while (!window.isEmpty()
        && window.firstEntry().getKey() < stopBatch
        && canReturnTask(window.firstEntry().getValue())) {
      lastTask = window.pollFirstEntry().getValue();
      windowBytes -= lastTask.memoryBytes;
      checkpoints.recordFinishedTask(lastTask);
      hedgeControl.recordFinishedBatch(lastTask, nowNanos);
      ResultBatch results = lastTask.findResults();
      if (results != null) {
        shipment.addBatches(results);
        lastTask.times.recordStageTimes(stages, nowNanos);
      } else if (lastTask.isForeign && !keepsOwnResults(lastTask.entry)) {
        shipment
            .addBatchesBuilder()
            .setFirstOffset(lastTask.entry.getFirstOffset())
            .setOmittedCount(lastTask.entry.getEventCount());
      }
    }
    if (lastTask == null) {
      return Optional.empty();
    }
    Checkpoint checkpoint = checkpoints.createCheckpoint(order.getCheckpoint());
    return Optional.of(shipment.setCheckpoint(checkpoint).build());
  }
}
