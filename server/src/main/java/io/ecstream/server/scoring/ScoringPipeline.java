package io.ecstream.server.scoring;

import io.ecstream.config.ClusterConfig;
import io.ecstream.core.coding.ErasureCode;
import io.ecstream.core.model.Learner;
import io.ecstream.core.plan.Plan;
import io.ecstream.core.plan.PlanSelector;
import io.ecstream.protocol.v1.ResultBatch;
import io.ecstream.server.metadata.BatchOrder;
import io.ecstream.server.metadata.JobCatalog;
import io.ecstream.server.runtime.Environment;
import io.ecstream.server.runtime.PeerMonitor;
import io.ecstream.server.runtime.StageTimers;
import io.ecstream.server.wire.Checkpoint;
import io.ecstream.server.wire.Manifest;
import io.ecstream.server.wire.Manifests;
import io.ecstream.server.wire.NodeMessage;
import io.ecstream.server.wire.OrderedBatch;
import io.ecstream.server.wire.PieceReplies;
import io.ecstream.server.wire.PieceReply;
import io.ecstream.server.wire.ResultShipment;
import io.ecstream.server.wire.TrainedModels;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Turns the committed order into results, from a checkpoint on. A bounded window of micro-batches
 * is in flight, each with its own model version; results leave in order. The pipeline holds nothing
 * that cannot be recomputed, so its owner may discard it at any time.
 */
public final class ScoringPipeline {
  private static final int MAX_WINDOW_BATCHES = 1024;

  /** One round trip per update is too slow for a larger window: its pieces would expire waiting. */
  private static final int MAX_CODED_WINDOW_BATCHES = 64;

  /** The limit on a small heap. 10 million events/s of 40 features need about three times this. */
  private static final long MIN_WINDOW_LIMIT_BYTES = 48 << 20;

  /** Keeps the window of a small fleet within its processors' send queues. */
  private static final long WINDOW_BYTES_PER_PROCESSOR = 1500 << 10;

  private final Environment environment;
  private final ErasureCode code;
  private final JobCatalog jobs;
  private final CheckpointTracker checkpoints;
  private final ScoringMetrics metrics;
  private final PlanSelector planSelector;
  private final AttemptSender sender;
  private final HedgeControl hedgeControl;
  private final UpdateChain chain;
  private final ResultDecoder decoder;
  private final ProcessorPool pool;
  private final int maxWindowBatches;
  private final LinkedHashMap<Long, BatchTask> window = new LinkedHashMap<>();
  private final List<BatchTask> undispatchedTasks = new ArrayList<>();

  private final StageTimers stages;

  /** When this sink learned of each commit beyond the window, by the end of the order after it. */
  private final TreeMap<Long, Long> commitNanosByEndBatch = new TreeMap<>();

  private long nextBatch;
  private long windowBytes;
  private long holderAdditionCount;

  public ScoringPipeline(
      Environment environment,
      ClusterConfig config,
      PeerMonitor peers,
      JobCatalog jobs,
      Checkpoint start) {
    this.environment = environment;
    this.jobs = jobs;
    checkpoints = new CheckpointTracker(environment, start);
    // The initial model and the loss are those of the first job.
    Learner learner = jobs.getLearner(0);
    int dataPieceCount = config.dataPieceCount();
    code = ErasureCode.of(dataPieceCount, config.parityPieceCount());
    metrics = ScoringMetrics.register(environment.getMeterRegistry());
    planSelector = new PlanSelector(config.settings().plan(), environment.getNanoTime());
    decoder = new ResultDecoder(environment, code, learner, metrics);
    pool = new ProcessorPool(config, peers, environment.getNanoTime());
    sender = new AttemptSender(environment, peers, pool, dataPieceCount, this::selectPlan);
    hedgeControl = new HedgeControl(config, peers, sender, metrics, environment.getNanoTime());
    chain =
        new UpdateChain(
            jobs::getLearner,
            ModelCodec.readModel(start, learner),
            dataPieceCount,
            metrics,
            sender::handleScoringModel);

    maxWindowBatches =
        config.settings().plan() == Plan.CODED ? MAX_CODED_WINDOW_BATCHES : MAX_WINDOW_BATCHES;
    nextBatch = start.getNextBatch();
    stages = new StageTimers(environment.getMeterRegistry());
  }

  /** Sends later dispatches to the processors of {@code config}; those in flight continue. */
  public void replaceProcessors(ClusterConfig config) {
    pool.replaceProcessors(config, environment.getNanoTime());
  }

  /** Notes that this pipeline replaces that of a running sink, which was too slow. */
  public void recordHandover() {
    hedgeControl.recordHandover();
  }

  public long getWindowEndBatch() {
    return nextBatch;
  }

  /** Takes a message from a holder or a processor. */
  public void handleMessage(NodeMessage message) {
    switch (message.getKindCase()) {
      case MANIFESTS -> handleManifests(message.getManifests());
      case TRAINED_MODELS -> handleTrainedModels(message.getTrainedModels());
      case PIECE_REPLIES -> handleReplies(message.getPieceReplies());
      default -> throw new IllegalArgumentException("unexpected message " + message.getKindCase());
    }
  }

  /**
   * Advances every stage, and returns the results that are next in order.
   *
   * @param order must not have released anything that this pipeline has not returned
   * @param hasCapacity false while the owner accepts no further results
   */
  public Optional<ResultShipment> poll(BatchOrder order, boolean hasCapacity, long nowNanos) {
    decoder.startWorkers();
    updateHolders(order);
    if (nextBatch < order.getNextBatch()) {
      commitNanosByEndBatch.putIfAbsent(order.getNextBatch(), nowNanos);
    }
    if (hasCapacity) {
      createTasks(order, nowNanos);
    }
    dispatchNewTasks(nowNanos);
    chain.advanceChain();
    Optional<ResultShipment> finished = takeFinishedResults(order, nowNanos);
    hedgeControl.checkTasks(window.sequencedValues(), nowNanos);
    BatchTask blockedTask = chain.findBlockedTask();
    if (blockedTask != null) {
      sender.sendHandoff(blockedTask);
    }
    sender.sendModels(environment.getNanoTime());
    return finished;
  }

  private void handleManifests(Manifests manifests) {
    for (Manifest manifest : manifests.getManifestsList()) {
      BatchTask task = findTask(manifests.getDispatchId(), manifest.getBatch());
      if (task != null) {
        task.getAttempt().hasManifests |= task.getAttempt().dispatchId == manifests.getDispatchId();
        hedgeControl.recordManifest(task, environment.getNanoTime());
        task.addManifest(manifest);
        queueIfDecodable(task);
      }
    }
    for (long batch : manifests.getMissingBatchesList()) {
      BatchTask task = findTask(manifests.getDispatchId(), batch);
      if (task != null && task.getAttempt().dispatchId == manifests.getDispatchId()) {
        hedgeControl.penalizeHolder(task.getAttempt(), environment.getNanoTime());
      }
    }
  }

  private void handleTrainedModels(TrainedModels models) {
    for (int index = 0; index < models.getNextModelsCount(); index++) {
      BatchTask task = findTask(models.getDispatchId(), models.getFirstBatch() + index);
      if (task != null) {
        task.addTrainedModel(models.getNextModels(index));
      }
    }
  }

  private void handleReplies(PieceReplies replies) {
    for (PieceReply reply : replies.getRepliesList()) {
      BatchTask task = findTask(replies.getDispatchId(), reply.getBatch());
      if (task != null && task.addReply(replies.getPieceIndex(), reply)) {
        task.getAttempt().hasReplies |= task.getAttempt().dispatchId == replies.getDispatchId();
        queueIfDecodable(task);
      }
    }
  }

  private @Nullable BatchTask findTask(long dispatchId, long batch) {
    return sender.hasIssued(dispatchId) ? window.get(batch) : null;
  }

  private void updateHolders(BatchOrder order) {
    if (holderAdditionCount != order.getHolderAdditionCount()) {
      holderAdditionCount = order.getHolderAdditionCount();
      window.forEach(
          (batch, task) -> task.setHolderIds(order.getBatch(batch).getRecord().getHolderIdsList()));
    }
  }

  private void createTasks(BatchOrder order, long nowNanos) {
    long maxWindowBytes =
        Math.min(
            Math.max(MIN_WINDOW_LIMIT_BYTES, environment.getMaxQueueBytes() / 2),
            WINDOW_BYTES_PER_PROCESSOR * pool.getGroupCount() * code.getDataPieceCount());
    while (nextBatch < order.getNextBatch()
        && window.size() < Math.min(maxWindowBatches, hedgeControl.getBatchLimit())
        && windowBytes < maxWindowBytes) {
      OrderedBatch entry = order.getBatch(nextBatch);
      int featureCount = jobs.getLearner(entry.getJobEpoch()).getFeatureCount();
      BatchTask task =
          new BatchTask(entry, featureCount, code, commitNanosByEndBatch.firstEntry().getValue());
      window.put(nextBatch++, task);
      commitNanosByEndBatch.remove(nextBatch);
      windowBytes += task.memoryBytes;
      chain.submitTask(task);

      if (entry.getLabelledCount() > 0) {
        long payloadBytes = BatchOrder.estimatePayloadBytes(entry);
        planSelector.recordUpdate(
            payloadBytes * entry.getLabelledCount() / entry.getEventCount(), nowNanos);
      }
      if (task.entry.hasRecord()) {
        undispatchedTasks.add(task);
      }
    }
  }

  private Plan selectPlan(long nowNanos) {
    return planSelector.selectPlan(
        chain.getPendingUpdateCount(), hedgeControl.getRoundTripNanos(), nowNanos);
  }

  private void dispatchNewTasks(long nowNanos) {
    int dispatchedCount = sender.dispatchTasks(undispatchedTasks, nowNanos);
    undispatchedTasks.subList(0, dispatchedCount).clear();
    metrics.dispatchedBatches().increment(dispatchedCount);
  }

  private void queueIfDecodable(BatchTask task) {
    if (task.isDecodable(code.getDataPieceCount())) {
      long nowNanos = environment.getNanoTime();
      if (task.getAttemptCount() == 1) {
        planSelector.recordRoundTrip(task.getWaitNanos(nowNanos), nowNanos);
      }
      hedgeControl.recordDecodable(task, nowNanos);
      decoder.queueTask(task, nowNanos);
    }
  }

  private Optional<ResultShipment> takeFinishedResults(BatchOrder order, long nowNanos) {
    ResultShipment.Builder shipment = ResultShipment.newBuilder();
    BatchTask lastTask = null;
    while (!window.isEmpty() && window.firstEntry().getValue().isFinished()) {
      lastTask = window.pollFirstEntry().getValue();
      windowBytes -= lastTask.memoryBytes;
      checkpoints.recordFinishedTask(lastTask);
      hedgeControl.recordFinishedBatch(nowNanos);
      ResultBatch results = lastTask.findResults();
      if (results != null) {
        shipment.addBatches(results);
        lastTask.recordStageTimes(stages, nowNanos);
      }
    }
    if (lastTask == null) {
      return Optional.empty();
    }
    Checkpoint checkpoint = checkpoints.createCheckpoint(order.getCheckpoint());
    return Optional.of(shipment.setCheckpoint(checkpoint).build());
  }
}
