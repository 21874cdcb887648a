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
import io.ecstream.server.metadata.JobCatalog;
import io.ecstream.server.metadata.order.BatchOrder;
import io.ecstream.server.metadata.order.RunBoundaries;
import io.ecstream.server.runtime.Environment;
import io.ecstream.server.runtime.MemoryUse;
import io.ecstream.server.runtime.PeerMonitor;
import io.ecstream.server.runtime.StageTimers;
import io.ecstream.server.tables.ModelLoader;
import io.ecstream.server.wire.Checkpoint;
import io.ecstream.server.wire.NodeMessage;
import io.ecstream.server.wire.OrderedBatch;
import io.ecstream.server.wire.PieceReplies;
import io.ecstream.server.wire.ResultShipment;
import io.ecstream.server.wire.SinkProgress;
import io.ecstream.server.wire.SurveyAnswer;
import java.util.ArrayList;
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
  private final BatchListener listener;

  private final TaskWindow window;
  private final List<BatchTask> undispatchedTasks = new ArrayList<>();

  private final StageTimers stages;

  /** When this sink learned of each commit beyond the window, by the end of the order after it. */
  private final TreeMap<Long, Long> commitNanosByEndBatch = new TreeMap<>();

  private CheckpointTracker checkpoints;
  private WindowLimits limits;
  private long holderAdditionCount;

  /** {@code isResultMissing} accepts the retained offsets that the owner has not stored. */
  public ScoringPipeline(
      Environment environment,
      ClusterConfig config,
      PeerMonitor peers,
      JobCatalog jobs,
      PairView pairs,
      LongPredicate isResultMissing,
      ModelLoader loader,
      BatchListener listener,
      Checkpoint start) {
    this.listener = listener;
    this.isResultMissing = isResultMissing;
    this.pairs = pairs;
    window =
        new TaskWindow(
            start.getNextBatch(), environment.getMemory().getBudget(MemoryUse.SCORING_WINDOW));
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
            environment, code, window, models, publisher, hedgeControl, planSelector, decoder);
    chain =
        new UpdateChain(
            environment,
            jobs::getLearner,
            jobs::getConversionRule,
            loader,
            ModelCodec.readModel(start, learner),
            dataPieceCount,
            metrics);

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
    return order.getNextBatch() > window.getEndBatch()
        || window.getTasks().size() > getBatchLimit();
  }

  /** Continues from a later {@code checkpoint}, with the input that has arrived beyond it. */
  public void skipToCheckpoint(Checkpoint checkpoint, long nowNanos) {
    long batch = checkpoint.getNextBatch();
    chain.skipToBatch(
        batch, ModelCodec.readModel(checkpoint, jobs.getLearner(0)), window.getEndBatch());
    for (BatchTask task : window.removeTasksBefore(batch)) {
      task.discard();
      task.notifyListener(listener);
    }
    commitNanosByEndBatch.headMap(window.getEndBatch(), true).clear();
    checkpoints = new CheckpointTracker(environment, checkpoint);
    hedgeControl.recordSkip(nowNanos);
  }

  /** Adds the last model that the chain has computed in each run of the window, oldest first. */
  public void describeModels(SurveyAnswer.Builder answer) {
    long byteCount = 0;
    for (BatchTask task : window.getTasks()) {
      if (!task.hasNextModel() || byteCount > MAX_SURVEY_MODEL_BYTES) {
        return;
      }
      BatchTask next = window.findTask(task.entry.getBatch() + 1);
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

  /** Returns whether the replies and models since the last poll can advance a stage. */
  public boolean hasReadyInput() {
    return inputs.hasReadyInput();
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
    if (window.getEndBatch() < order.getNextBatch()) {
      commitNanosByEndBatch.putIfAbsent(order.getNextBatch(), nowNanos);
      if (hasCapacity) {
        createTasks(order, nowNanos);
      }
    }
    inputs.bindManifests(order, nowNanos);
    inputs.clearReadyInput();
    chain.advanceChain(window.getEndBatch());
    publisher.poll();
    decoder.startWorkers();
    Optional<ResultShipment> finished = takeFinishedResults(order, stopBatch, nowNanos);
    undispatchedTasks.removeIf(task -> task.findAttempt() != null || task.isDiscarded());
    if (mayRequest) {
      startAttempts(order, nowNanos);
      hedgeControl.checkTasks(window.getTasks(), nowNanos);
      foreignUpdates.checkTasks(window.getTasks(), hedgeControl.computeDelayNanos(), nowNanos);
    }
    models.poll(environment.getNanoTime());
    return finished;
  }

  private void updateHolders(BatchOrder order) {
    if (holderAdditionCount != order.getHolderAdditionCount()) {
      holderAdditionCount = order.getHolderAdditionCount();
      for (BatchTask task : window.getTasks()) {
        task.setHolderIds(order.getBatch(task.entry.getBatch()).getRecord().getHolderIdsList());
      }
    }
  }

  private void createTasks(BatchOrder order, long nowNanos) {
    long endBatch = Math.min(order.getNextBatch(), window.getFirstBatch() + getMaxWindowBatches());
    int pairNumber = pairs.getNumber();
    int ownCount = 0;
    int updateCount = 0;
    long labelledBytes = 0;
    long payloadBytes = 0;
    while (window.getEndBatch() < endBatch
        && window.getByteCount() < limits.maxBytes()
        && window.hasMemory()) {
      OrderedBatch entry = order.getBatch(window.getEndBatch());
      BatchTask task =
          new BatchTask(
              entry,
              entry.hasRecord() && (entry.getSinkPair() != pairNumber || entry.hasSkip()),
              memory.computeWindowBytes(entry, pairNumber),
              code,
              commitNanosByEndBatch.higherEntry(entry.getBatch()).getValue());
      window.addTask(task);
      chain.submitTask(task);
      payloadBytes += BatchOrder.estimatePayloadBytes(entry);
      if (entry.getLabelledCount() > 0) {
        updateCount++;
        labelledBytes +=
            BatchOrder.estimatePayloadBytes(entry)
                * entry.getLabelledCount()
                / entry.getEventCount();
      }
      if (task.getStage() == BatchTask.Stage.UNDISPATCHED) {
        undispatchedTasks.add(task);
        ownCount++;
      }
      inputs.applyEarlyInputs(task);
    }
    commitNanosByEndBatch.headMap(window.getEndBatch(), true).clear();
    planSelector.recordUpdates(updateCount, labelledBytes, payloadBytes, nowNanos);
    metrics.dispatchedBatches().increment(ownCount);
  }

  private Plan selectPlan(long nowNanos) {
    if (jobs.getLearner(jobs.getLatestEpoch()).trainsOnSinks()) {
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
  private void startAttempts(BatchOrder order, long nowNanos) {
    if (undispatchedTasks.isEmpty()) {
      return;
    }
    long firstBatch = window.getFirstBatch();
    long endBatch =
        RunBoundaries.findDispatchEnd(
            order, firstBatch, Math.min(firstBatch + getBatchLimit(), window.getEndBatch()));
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
    List<BatchTask> tasks = window.getTasks();
    int finishedCount = 0;
    while (finishedCount < tasks.size()
        && window.getFirstBatch() + finishedCount < stopBatch
        && canReturnTask(tasks.get(finishedCount))) {
      finishedCount++;
    }
    if (finishedCount == 0) {
      return Optional.empty();
    }
    ResultShipment.Builder shipment = ResultShipment.newBuilder();
    for (BatchTask task : window.removeTasksBefore(window.getFirstBatch() + finishedCount)) {
      checkpoints.recordFinishedTask(task);
      task.notifyListener(listener);
      hedgeControl.recordFinishedBatch(task, nowNanos);
      ResultBatch results = task.findResults();
      if (results != null) {
        shipment.addBatches(results);
        if (task.entry.getBatch() + 1 == task.getAttempt().endBatch) {
          task.times.recordStageTimes(stages, nowNanos);
        }
      } else if (task.isForeign && !keepsOwnResults(task.entry)) {
        shipment
            .addBatchesBuilder()
            .setFirstOffset(task.entry.getFirstOffset())
            .setOmittedCount(task.entry.getEventCount());
      }
    }
    Checkpoint checkpoint = checkpoints.createCheckpoint(order.getCheckpoint());
    return Optional.of(shipment.setCheckpoint(checkpoint).build());
  }
}
