package io.ecstream.server.scoring;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.ecstream.core.model.Model;
import io.ecstream.core.numeric.LittleEndian;
import io.ecstream.core.plan.Plan;
import io.ecstream.server.metadata.BatchOrder;
import io.ecstream.server.runtime.Environment;
import io.ecstream.server.runtime.Network;
import io.ecstream.server.runtime.PeerMonitor;
import io.ecstream.server.wire.Dispatch;
import io.ecstream.server.wire.Handoff;
import io.ecstream.server.wire.ModelVersion;
import io.ecstream.server.wire.ModelVersions;
import io.ecstream.server.wire.NodeMessage;
import io.ecstream.server.wire.Trainer;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Sends the two halves of an attempt: the dispatch to a holder, and the models to processors. */
final class AttemptSender {
  /** A run shares one message per processor, which saves wake-ups but delays its first batch. */
  private static final int MAX_RUN_BYTES_PER_PROCESSOR = 700 << 10;

  /** Limits the parity that a processor is sent for one run, which can exceed the run's bytes. */
  private static final int MAX_RUN_BYTES = 11_200 << 10;

  private static final int MAX_RUN_BATCHES = 32;

  /** The window of this many groups holds enough runs of twice the size to keep each stage busy. */
  private static final int LONG_RUN_GROUP_COUNT = 8;

  private final Network network;
  private final PeerMonitor peers;
  private final ProcessorPool pool;
  private final int dataPieceCount;
  private final LongFunction<Plan> selectPlan;
  private final long firstDispatchId;
  private final Set<Attempt> attemptsWithNewModels = new LinkedHashSet<>();
  private long nextDispatchId;
  private @Nullable Attempt handoffAttempt;
  private long handoffBatch;

  /** {@code selectPlan} returns the plan for a dispatch at a time in nanoseconds. */
  AttemptSender(
      Environment environment,
      PeerMonitor peers,
      ProcessorPool pool,
      int dataPieceCount,
      LongFunction<Plan> selectPlan) {
    this.selectPlan = selectPlan;
    network = environment.getNetwork();
    this.peers = peers;
    this.pool = pool;
    this.dataPieceCount = dataPieceCount;
    firstDispatchId = environment.getRandom().nextLong() >>> 2;
    nextDispatchId = firstDispatchId;
  }

  /** Returns whether this sender issued the id, so that the reply belongs to the same code. */
  boolean hasIssued(long dispatchId) {
    return dispatchId >= firstDispatchId && dispatchId < nextDispatchId;
  }

  /**
   * Dispatches the tasks in runs that share a holder and a job.
   *
   * @return how many were dispatched before too few processors were available
   */
  int dispatchTasks(List<BatchTask> tasks, long nowNanos) {
    int sizeFactor = pool.getGroupCount() >= LONG_RUN_GROUP_COUNT ? 2 : 1;
    int maxRunBytes =
        Math.min(MAX_RUN_BYTES, sizeFactor * MAX_RUN_BYTES_PER_PROCESSOR * dataPieceCount);
    int start = 0;
    while (start < tasks.size()) {
      String holderId = selectHolder(tasks.get(start), nowNanos);
      long runBytes = tasks.get(start).memoryBytes;
      int end = start + 1;
      for (; end < Math.min(tasks.size(), start + sizeFactor * MAX_RUN_BATCHES); end++) {
        long nextBytes = tasks.get(end).memoryBytes;
        if (runBytes + nextBytes > maxRunBytes
            || tasks.get(end).entry.getJobEpoch() != tasks.get(start).entry.getJobEpoch()
            || !selectHolder(tasks.get(end), nowNanos).equals(holderId)) {
          break;
        }
        runBytes += nextBytes;
      }
      List<BatchTask> run = List.copyOf(tasks.subList(start, end));
      long payloadBytes =
          run.stream().mapToLong(task -> BatchOrder.estimatePayloadBytes(task.entry)).sum();
      Optional<List<String>> processorIds =
          pool.selectProcessors(
              new ProcessorPool.RunLoad(payloadBytes, runBytes),
              run.getFirst().findAttempt(),
              nowNanos);
      if (processorIds.isEmpty()) {
        break;
      }
      startAttempt(holderId, processorIds.get(), run, nowNanos);
      start = end;
    }
    return start;
  }

  /** Has the sink train the waiting tasks of {@code attempt}, one of whose gradients is lost. */
  void fetchTrainingRows(Attempt attempt) {
    attempt.plan = Plan.LOOKAHEAD;
    sendDispatch(
        attempt.holderId,
        attempt.getWaitingTasks(),
        createDispatch().setTrainer(Trainer.TRAINER_SINK));
  }

  void handleScoringModel(BatchTask task) {
    Attempt attempt = task.findAttempt();
    if (attempt != null) {
      attemptsWithNewModels.add(attempt);
    }
  }

  /** Sends the holder of {@code blockedTask} its model, once, in case no other holder has. */
  void sendHandoff(BatchTask blockedTask) {
    Attempt attempt = blockedTask.findAttempt();
    long batch = blockedTask.entry.getBatch();
    if (attempt == null
        || attempt.plan != Plan.HANDOFF
        || (attempt == handoffAttempt && batch == handoffBatch)) {
      return;
    }
    Model model = Objects.requireNonNull(blockedTask.findScoringModel());
    Handoff.Builder handoff =
        Handoff.newBuilder()
            .setBatch(batch)
            .setModel(UnsafeByteOperations.unsafeWrap(model.toBytes()));
    if (network.send(attempt.holderId, NodeMessage.newBuilder().setHandoff(handoff).build())) {
      handoffAttempt = attempt;
      handoffBatch = batch;
    }
  }

  void sendModels(long nowNanos) {
    for (Attempt attempt : attemptsWithNewModels) {
      // Unless each version waits for the processors, a run's versions travel together.
      if (attempt.plan == Plan.CODED || attempt.tasks.getLast().findScoringModel() != null) {
        sendModelsOfAttempt(attempt, nowNanos);
      }
    }
    attemptsWithNewModels.clear();
  }

  /** Returns the first available holder; if there is none, attempts alternate between them. */
  String selectHolder(BatchTask task, long nowNanos) {
    List<String> holderIds = task.getHolderIds();
    for (String holderId : holderIds) {
      if (peers.isAvailable(holderId, nowNanos)) {
        return holderId;
      }
    }
    Attempt previous = task.findAttempt();
    int lastIndex = previous == null ? -1 : holderIds.indexOf(previous.holderId);
    return holderIds.get((lastIndex + 1) % holderIds.size());
  }

  private void startAttempt(
      String holderId, List<String> processorIds, List<BatchTask> tasks, long nowNanos) {
    Plan plan = selectPlan.apply(nowNanos);
    Dispatch.Builder dispatch =
        createDispatch().addAllProcessorIds(processorIds).setTrainer(selectTrainer(plan, tasks));
    Attempt previous = tasks.getFirst().findAttempt();
    long firstStartNanos = previous == null ? nowNanos : previous.firstStartNanos;
    Attempt attempt =
        new Attempt(dispatch.getDispatchId(), holderId, processorIds, tasks, plan, firstStartNanos);
    tasks.forEach(task -> task.startAttempt(attempt, nowNanos));
    attemptsWithNewModels.add(attempt);
    sendDispatch(holderId, tasks, dispatch);
  }

  private static Trainer selectTrainer(Plan plan, List<BatchTask> tasks) {
    if (tasks.stream().noneMatch(BatchTask::lacksGradient)) {
      return Trainer.TRAINER_NONE;
    }
    return switch (plan) {
      case CODED -> Trainer.TRAINER_PROCESSORS;
      case LOOKAHEAD -> Trainer.TRAINER_SINK;
      case HANDOFF -> Trainer.TRAINER_HOLDER;
      case AUTO -> throw new IllegalArgumentException("plan is auto, expected a resolved plan");
    };
  }

  private Dispatch.Builder createDispatch() {
    return Dispatch.newBuilder().setDispatchId(nextDispatchId++).setDataPieceCount(dataPieceCount);
  }

  private void sendDispatch(String holderId, List<BatchTask> tasks, Dispatch.Builder dispatch) {
    tasks.forEach(task -> dispatch.addBatches(task.entry));
    network.send(holderId, NodeMessage.newBuilder().setDispatch(dispatch).build());
  }

  private void sendModelsOfAttempt(Attempt attempt, long nowNanos) {
    ModelVersions.Builder versions = ModelVersions.newBuilder().setDispatchId(attempt.dispatchId);
    ModelVersion.Builder version = null;
    long lastVersion = -1;
    for (BatchTask task : attempt.tasks) {
      Model model = task.findScoringModel();
      if (model == null || task.isModelSent() || task.findAttempt() != attempt) {
        continue;
      }
      if (version == null || model.getVersion() != lastVersion) {
        version = versions.addVersionsBuilder().setCoefficients(encodeCoefficients(model));
        lastVersion = model.getVersion();
      }
      version.addBatches(task.entry.getBatch());
      task.recordModelSent(nowNanos);
    }
    if (version != null) {
      NodeMessage message = NodeMessage.newBuilder().setModelVersions(versions).build();
      attempt.processorIds.forEach(processorId -> network.send(processorId, message));
    }
  }

  private static ByteString encodeCoefficients(Model model) {
    return UnsafeByteOperations.unsafeWrap(LittleEndian.encodeDoubles(model.getCoefficients()));
  }
}
