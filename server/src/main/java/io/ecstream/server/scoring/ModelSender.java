package io.ecstream.server.scoring;

import static io.ecstream.server.runtime.Timeouts.PIECE_TIMEOUT_NANOS;

import com.google.protobuf.UnsafeByteOperations;
import io.ecstream.core.model.Model;
import io.ecstream.core.plan.Plan;
import io.ecstream.server.runtime.Network;
import io.ecstream.server.training.VersionListBuilder;
import io.ecstream.server.wire.Handoff;
import io.ecstream.server.wire.ModelVersions;
import io.ecstream.server.wire.NodeMessage;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Sends each attempt the models that it needs, once the update chain has them. Both sinks do so,
 * and the first copy wins.
 *
 * <ul>
 *   <li>{@code coded}: each version, to the processors.
 *   <li>{@code lookahead}: all versions together, to the holder.
 *   <li>{@code handoff}: the first model, to the holders.
 * </ul>
 *
 * The processors of an early dispatch get all versions together, under either of the last two.
 */
final class ModelSender {
  private final Network network;
  private final Map<Attempt, Long> startNanosByAttempt = new LinkedHashMap<>();

  ModelSender(Network network) {
    this.network = network;
  }

  /** {@code attempt} must have a task. */
  void addAttempt(Attempt attempt, long nowNanos) {
    startNanosByAttempt.put(attempt, nowNanos);
  }

  void poll(long nowNanos) {
    startNanosByAttempt
        .entrySet()
        .removeIf(
            entry ->
                isExpired(entry.getKey(), nowNanos - entry.getValue())
                    || sendModels(entry.getKey(), nowNanos));
  }

  /** Returns whether {@code attempt} is replaced, and its holder and processors have dropped it. */
  private static boolean isExpired(Attempt attempt, long ageNanos) {
    return ageNanos > PIECE_TIMEOUT_NANOS && attempt.getWaitingTasks().isEmpty();
  }

  /** Returns whether {@code attempt} needs nothing more. */
  private boolean sendModels(Attempt attempt, long nowNanos) {
    BatchTask first = attempt.tasks.getFirst();
    if (first.isDiscarded()) {
      return true;
    }
    if (first.findScoringModel() == null) {
      return false;
    }
    if (attempt.plan == Plan.HANDOFF) {
      sendHandoff(first);
    }
    if (!attempt.hasManifests()) {
      return true;
    }
    BatchTask last = attempt.tasks.getLast();
    boolean isComplete =
        last.entry.getBatch() + 1 == attempt.endBatch && last.findScoringModel() != null;
    if (isComplete || attempt.isCoded) {
      sendVersions(attempt, nowNanos);
    }
    // No attempt may stay after its tasks have left the window, since their models retain every
    // later version of the table. Its remainder may have been evicted from the early inputs.
    return isComplete || last.isFinished() || last.isDiscarded();
  }

  private void sendHandoff(BatchTask task) {
    if (task.tryMarkHandoffSent()) {
      Model model = Objects.requireNonNull(task.findScoringModel());
      Handoff.Builder handoff =
          Handoff.newBuilder()
              .setBatch(task.entry.getBatch())
              .setModel(UnsafeByteOperations.unsafeWrap(model.toBytes()));
      NodeMessage message = NodeMessage.newBuilder().setHandoff(handoff).build();
      task.getHolderIds().forEach(holderId -> network.send(holderId, message));
    }
  }

  private void sendVersions(Attempt attempt, long nowNanos) {
    VersionListBuilder versions = new VersionListBuilder();
    ModelVersions.Builder message = ModelVersions.newBuilder().setDispatchId(attempt.dispatchId);
    boolean isNeeded = false;
    for (; attempt.versionedCount < attempt.tasks.size(); attempt.versionedCount++) {
      BatchTask task = attempt.tasks.get(attempt.versionedCount);
      Model model = task.findScoringModel();
      if (model == null) {
        break;
      }
      if (task.findAttempt() == attempt) {
        task.recordModelSent(nowNanos);
      }
      // A holder that trains has computed the versions itself.
      if (attempt.plan != Plan.HANDOFF || attempt.isEarly()) {
        versions.addBatch(task.entry.getBatch(), model);
        isNeeded |= task.lacksInput();
      }
      if (attempt.isEarly()) {
        message.addEarlyIndexes(
            Objects.requireNonNull(attempt.earlyIndexes.get(task.entry.getBatch())));
      }
    }
    if (isNeeded) {
      NodeMessage wrapped =
          NodeMessage.newBuilder()
              .setModelVersions(message.addAllVersions(versions.build()))
              .build();
      (attempt.isCoded || attempt.isEarly() ? attempt.processorIds : List.of(attempt.holderId))
          .forEach(nodeId -> network.send(nodeId, wrapped));
    }
  }
}
