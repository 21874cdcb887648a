package io.ecstream.server.scoring;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.ecstream.core.model.Model;
import io.ecstream.core.numeric.LittleEndian;
import io.ecstream.server.runtime.Environment;
import io.ecstream.server.runtime.Network;
import io.ecstream.server.runtime.PeerMonitor;
import io.ecstream.server.wire.Dispatch;
import io.ecstream.server.wire.ModelVersion;
import io.ecstream.server.wire.ModelVersions;
import io.ecstream.server.wire.NodeMessage;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Sends the two halves of an attempt: the dispatch to a holder, and the models to processors. */
final class AttemptSender {
  /** A run shares one message per processor, which saves wake-ups but delays its first batch. */
  private static final int MAX_RUN_BYTES_PER_PROCESSOR = 700 << 10;

  /** Parity of rows that span every exponent has 1.5 times their bytes, which a processor holds. */
  private static final int MAX_RUN_BYTES = 5600 << 10;

  private static final int MAX_RUN_BATCHES = 32;

  private final Network network;
  private final PeerMonitor peers;
  private final ProcessorPool pool;
  private final int dataPieceCount;
  private final long firstDispatchId;
  private final Set<Attempt> attemptsWithNewModels = new LinkedHashSet<>();
  private long nextDispatchId;

  AttemptSender(
      Environment environment, PeerMonitor peers, ProcessorPool pool, int dataPieceCount) {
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
   * Dispatches the tasks in runs that share a holder.
   *
   * @return how many were dispatched before too few processors were available
   */
  int dispatchTasks(List<BatchTask> tasks, long nowNanos) {
    int start = 0;
    while (start < tasks.size()) {
      String holderId = selectHolder(tasks.get(start), nowNanos);
      long runBytes = tasks.get(start).memoryBytes;
      int end = start + 1;
      for (; end < Math.min(tasks.size(), start + MAX_RUN_BATCHES); end++) {
        long nextBytes = tasks.get(end).memoryBytes;
        if (runBytes + nextBytes
                > Math.min(MAX_RUN_BYTES, MAX_RUN_BYTES_PER_PROCESSOR * dataPieceCount)
            || !selectHolder(tasks.get(end), nowNanos).equals(holderId)) {
          break;
        }
        runBytes += nextBytes;
      }
      Optional<List<String>> processorIds =
          pool.selectProcessors(runBytes, tasks.get(start).attempt, nowNanos);
      if (processorIds.isEmpty()) {
        break;
      }
      startAttempt(holderId, processorIds.get(), List.copyOf(tasks.subList(start, end)), nowNanos);
      start = end;
    }
    return start;
  }

  /** Has the sink train the waiting tasks of {@code attempt}, one of whose gradients is lost. */
  void fetchTrainingRows(Attempt attempt) {
    List<BatchTask> tasks = attempt.getWaitingTasks();
    tasks.forEach(task -> task.isTrainedAtSink = true);
    sendDispatch(attempt.holderId, tasks, createDispatch().setSendsTrainingRows(true));
  }

  void handleScoringModel(BatchTask task) {
    if (task.attempt != null) {
      attemptsWithNewModels.add(task.attempt);
    }
  }

  void sendModels(long nowNanos) {
    for (Attempt attempt : attemptsWithNewModels) {
      // Under lookahead no version waits for a processor, so a run's versions travel together.
      if (!attempt.sendsTrainingRows || attempt.tasks.getLast().scoringModel != null) {
        sendModelsOfAttempt(attempt, nowNanos);
      }
    }
    attemptsWithNewModels.clear();
  }

  /** Returns the first available holder; if there is none, attempts alternate between them. */
  String selectHolder(BatchTask task, long nowNanos) {
    List<String> holderIds = task.holderIds;
    for (String holderId : holderIds) {
      if (peers.isAvailable(holderId, nowNanos)) {
        return holderId;
      }
    }
    int lastIndex = task.attempt == null ? -1 : holderIds.indexOf(task.attempt.holderId);
    return holderIds.get((lastIndex + 1) % holderIds.size());
  }

  private void startAttempt(
      String holderId, List<String> processorIds, List<BatchTask> tasks, long nowNanos) {
    boolean sendsTrainingRows = tasks.stream().anyMatch(task -> task.isTrainedAtSink);
    Dispatch.Builder dispatch =
        createDispatch().addAllProcessorIds(processorIds).setSendsTrainingRows(sendsTrainingRows);
    Attempt previous = tasks.getFirst().attempt;
    Attempt attempt =
        new Attempt(
            dispatch.getDispatchId(),
            holderId,
            processorIds,
            tasks,
            sendsTrainingRows,
            previous == null ? nowNanos : previous.firstStartNanos);
    for (BatchTask task : tasks) {
      task.attempt = attempt;
      task.attemptCount++;
      task.waitStartNanos = nowNanos;
      task.isModelSent = false;
      task.isTrainedAtSink = sendsTrainingRows;
    }
    attemptsWithNewModels.add(attempt);
    sendDispatch(holderId, tasks, dispatch);
  }

  private Dispatch.Builder createDispatch() {
    return Dispatch.newBuilder().setDispatchId(nextDispatchId++).setDataPieceCount(dataPieceCount);
  }

  private void sendDispatch(String holderId, List<BatchTask> tasks, Dispatch.Builder dispatch) {
    tasks.forEach(task -> dispatch.addBatches(task.position));
    network.send(holderId, NodeMessage.newBuilder().setDispatch(dispatch).build());
  }

  private void sendModelsOfAttempt(Attempt attempt, long nowNanos) {
    ModelVersions.Builder versions = ModelVersions.newBuilder().setDispatchId(attempt.dispatchId);
    ModelVersion.Builder version = null;
    long lastVersion = -1;
    for (BatchTask task : attempt.tasks) {
      Model model = task.scoringModel;
      if (model == null || task.isModelSent || task.attempt != attempt) {
        continue;
      }
      if (version == null || model.getVersion() != lastVersion) {
        version = versions.addVersionsBuilder().setCoefficients(encodeCoefficients(model));
        lastVersion = model.getVersion();
      }
      version.addBatches(task.position.getBatch());
      task.isModelSent = true;
      task.waitStartNanos = nowNanos;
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
