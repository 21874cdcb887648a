package io.ecstream.server.training;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.ecstream.core.model.Model;
import io.ecstream.server.runtime.Network;
import io.ecstream.server.wire.Handoff;
import io.ecstream.server.wire.NodeMessage;
import io.ecstream.server.wire.TrainedModels;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.function.LongFunction;
import java.util.function.Predicate;

/**
 * Trains on a run as soon as both its rows and a model within it are here, in either order. The
 * sink gets every resulting model, and the holder of the next micro-batch gets the last.
 *
 * <p>A {@link Handoff} is an immutable value, not a token. The sink also sends each run's first
 * model once it has it, so a lost handoff between holders costs one more hop and no timeout. Any
 * run may be evicted: the sink then dispatches it again.
 */
public final class HandoffTrainer {
  /** One for each run of either sink that may be loading or encoding at a time. */
  private static final int MAX_HANDOFF_COUNT = 16;

  private final String nodeId;
  private final Network network;
  private final long maxWaitingBytes;
  private final LongFunction<Optional<String>> findHolder;
  private final LinkedHashMap<Long, Handoff> handoffsByBatch = new LinkedHashMap<>();
  private final List<TrainingRun> waitingRuns = new ArrayList<>();
  private long waitingBytes;

  /** {@code findHolder} returns the preferred holder of a micro-batch, if that is known. */
  public HandoffTrainer(
      String nodeId,
      Network network,
      long maxWaitingBytes,
      LongFunction<Optional<String>> findHolder) {
    this.nodeId = nodeId;
    this.network = network;
    this.maxWaitingBytes = maxWaitingBytes;
    this.findHolder = findHolder;
  }

  /** Returns whether labelled rows wait for their model, that is, whether the chain is behind. */
  public boolean hasWaitingRows() {
    return waitingBytes > 0;
  }

  /** Adds {@code run}, which replaces the waiting runs of the dispatches that it repeats. */
  public void addRun(TrainingRun run) {
    takeRuns(run::coversRun);
    retainRun(run);
    handoffsByBatch.values().stream()
        .filter(handoff -> run.containsBatch(handoff.getBatch()))
        .min(Comparator.comparingLong(Handoff::getBatch))
        .ifPresent(this::handleHandoff);
    while (waitingBytes > maxWaitingBytes && waitingRuns.size() > 1) {
      long lastBatch = waitingRuns.stream().mapToLong(TrainingRun::firstBatch).max().orElseThrow();
      takeRuns(waiting -> waiting.firstBatch() == lastBatch);
    }
  }

  public void handleHandoff(Handoff received) {
    Deque<Handoff> handoffs = new ArrayDeque<>(List.of(received));
    while (!handoffs.isEmpty()) {
      Handoff handoff = handoffs.removeFirst();
      handoffsByBatch.putLast(handoff.getBatch(), handoff);
      if (handoffsByBatch.size() > MAX_HANDOFF_COUNT) {
        handoffsByBatch.pollFirstEntry();
      }
      for (TrainingRun run : takeRuns(waiting -> waiting.containsBatch(handoff.getBatch()))) {
        handoffs.addLast(trainRun(run, handoff));
        // A handoff inside the run can come from the other sink's runs, ahead of this sink's model.
        TrainingRun untrainedRun = run.truncateRun(handoff.getBatch());
        if (untrainedRun.countBytes() > 0) {
          retainRun(untrainedRun);
        }
      }
    }
  }

  /** Drops the runs that end before the cluster's checkpoint, which no sink needs any more. */
  public void releaseRuns(long checkpointBatch) {
    takeRuns(run -> run.getEndBatch() <= checkpointBatch);
  }

  private void retainRun(TrainingRun run) {
    waitingRuns.add(run);
    waitingBytes += run.countBytes();
  }

  private List<TrainingRun> takeRuns(Predicate<TrainingRun> condition) {
    List<TrainingRun> runs = waitingRuns.stream().filter(condition).toList();
    waitingRuns.removeIf(condition);
    runs.forEach(run -> waitingBytes -= run.countBytes());
    return runs;
  }

  /** Sends the models of {@code run}, and returns the handoff that follows it. */
  private Handoff trainRun(TrainingRun run, Handoff start) {
    Model startModel = Model.fromBytes(start.getModel().asReadOnlyByteBuffer());
    List<ByteString> models =
        run.computeModels(start.getBatch(), startModel).stream()
            .map(model -> UnsafeByteOperations.unsafeWrap(model.toBytes()))
            .toList();
    Handoff next =
        Handoff.newBuilder().setBatch(run.getEndBatch()).setModel(models.getLast()).build();
    findHolder
        .apply(next.getBatch())
        .filter(holderId -> !holderId.equals(nodeId))
        .ifPresent(
            holderId -> network.send(holderId, NodeMessage.newBuilder().setHandoff(next).build()));
    TrainedModels.Builder trained =
        TrainedModels.newBuilder()
            .setDispatchId(run.dispatchId())
            .setFirstBatch(start.getBatch())
            .addAllNextModels(models);
    network.send(run.sinkId(), NodeMessage.newBuilder().setTrainedModels(trained).build());
    return next;
  }
}
