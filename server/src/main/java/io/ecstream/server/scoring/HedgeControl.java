package io.ecstream.server.scoring;

import static io.ecstream.server.runtime.Timeouts.COPY_REPORT_INTERVAL_NANOS;
import static io.ecstream.server.runtime.Timeouts.GRADIENT_TIMEOUT_NANOS;
import static io.ecstream.server.runtime.Timeouts.HEDGE_CHECK_INTERVAL_NANOS;
import static io.ecstream.server.runtime.Timeouts.HOLDER_BACKOFF_NANOS;
import static io.ecstream.server.runtime.Timeouts.PAUSE_THRESHOLD_NANOS;

import io.ecstream.config.ClusterConfig;
import io.ecstream.core.plan.Plan;
import io.ecstream.server.runtime.PeerMonitor;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedCollection;
import java.util.function.Predicate;

/**
 * Repeats the dispatch of a stalled attempt: at once if its holder or more than r of its processors
 * are suspected, and after the hedge delay if output has stopped. Hedges draw on a budget, so that
 * they cannot multiply the load of an overloaded cluster. The oldest micro-batches may overdraw it,
 * but then wait for the longest backoff: after so many hedges, the cause is probably a saturated
 * link.
 */
final class HedgeControl {
  private static final int MAX_BACKOFF_SHIFT = 3;
  private static final double MAX_BUDGET_BATCHES = 512;
  private static final double MIN_BUDGET_BATCHES = -128;

  /** Each sink of a pair has its own budget, so together they may repeat 10% of the work. */
  private static final double BUDGET_PER_BATCH = 0.05;

  private static final int MAX_FOLLOWING_BATCHES = 64;
  private static final int MAX_FOLLOWING_BYTES = 1500 << 10;
  private static final int ROUND_TRIPS_PER_DELAY = 8;
  private static final int MANIFEST_LATENCIES_PER_DELAY = 4;
  private static final int MIN_WAIT_ROUND_TRIPS = 3;

  /** The dispatch and one hedge by each sink. More would flood a link that has just saturated. */
  private static final int IMMEDIATE_ATTEMPT_COUNT = 2;

  private static final int MAX_MIN_WAIT_SHIFT = 5;

  /**
   * Congestion delays messages, but does not stop them for this long: a holder sends reports
   * unasked, and a processor that owes a reply is pinged. Two such timeouts fit into the 1 s of a
   * failover.
   */
  private static final long SILENCE_TIMEOUT_NANOS = 2 * COPY_REPORT_INTERVAL_NANOS;

  private final PeerMonitor peers;
  private final AttemptSender sender;
  private final ScoringMetrics metrics;
  private final int dataPieceCount;
  private final long maxDelayNanos;
  private final Map<String, Long> deliveryNanosByHolder = new HashMap<>();
  private final CongestionWindow window = new CongestionWindow();
  private final LatencyEstimator latency;
  private double budgetBatches = MAX_BUDGET_BATCHES;
  private long lastProgressNanos;
  private long lastCheckNanos;

  HedgeControl(
      ClusterConfig config,
      PeerMonitor peers,
      AttemptSender sender,
      ScoringMetrics metrics,
      long nowNanos) {
    this.peers = peers;
    this.sender = sender;
    this.metrics = metrics;
    dataPieceCount = config.dataPieceCount();
    maxDelayNanos = config.settings().maxHedgeDelay().toNanos();
    latency = new LatencyEstimator(maxDelayNanos, nowNanos);
    lastProgressNanos = nowNanos;
    lastCheckNanos = nowNanos;
  }

  /** Returns the smoothed time from sending a model to the k-th reply. */
  double getRoundTripNanos() {
    return latency.getRoundTripNanos();
  }

  /** Returns the number of micro-batches that may be in flight. */
  int getBatchLimit() {
    return window.getBatchLimit();
  }

  /** Call before the manifest is stored in {@code task}. */
  void recordManifest(BatchTask task, String holderId, long nowNanos) {
    if (task.findEvents() == null) {
      latency.recordManifest(task, holderId, nowNanos);
    }
  }

  /** Call after a new reply is stored in {@code task}. */
  void recordReply(BatchTask task, long nowNanos) {
    if (task.replies.getReplyCount() <= dataPieceCount) {
      latency.recordNeededReply(task, nowNanos);
    }
  }

  void recordDecodable(BatchTask task, long nowNanos) {
    latency.recordDecodable(task, nowNanos);
    Attempt attempt = task.getAttempt();
    // One message normally completes all micro-batches of an attempt.
    if (attempt.tryMarkDelivery(nowNanos)) {
      deliveryNanosByHolder.put(attempt.holderId, nowNanos);
      expectMissingReplies(task, nowNanos);
      if (attempt.hasReplies && task.getAttemptCount() == 1) {
        // The holder has beaten or needed no hedge, so a penalty would only duplicate its runs.
        peers.penalizePeer(attempt.holderId, nowNanos);
      }
    }
  }

  void recordFinishedBatch(BatchTask task, long nowNanos) {
    lastProgressNanos = nowNanos;
    if (task.isForeign) {
      return;
    }
    budgetBatches = Math.min(MAX_BUDGET_BATCHES, budgetBatches + BUDGET_PER_BATCH);
    // The estimate would keep the window small for a second after an outage.
    window.recordFinishedBatch(task.findAttempt() == null ? 0 : task.times.getAgeNanos(nowNanos));
  }

  /** Notes progress that the other sink has made for this one. */
  void recordSkip(long nowNanos) {
    lastProgressNanos = nowNanos;
  }

  void checkTasks(SequencedCollection<BatchTask> tasks, long nowNanos) {
    long elapsedNanos = nowNanos - lastCheckNanos;
    if (elapsedNanos < HEDGE_CHECK_INTERVAL_NANOS) {
      return;
    }
    lastCheckNanos = nowNanos;
    if (elapsedNanos > PAUSE_THRESHOLD_NANOS) {
      // This thread was delayed, so the replies may be waiting in its sockets.
      return;
    }
    long delayNanos = computeDelayNanos();
    boolean hasNoSlack =
        !tasks.isEmpty() && needsEveryAvailableProcessor(tasks.getFirst(), nowNanos);
    if (hasNoSlack) {
      // A restarted processor answers pings but has lost its piece, which only a timeout reveals.
      delayNanos = Math.min(delayNanos, maxDelayNanos / 2);
    }
    boolean isOutputStopped = nowNanos - lastProgressNanos >= delayNanos;
    Attempt checkedAttempt = null;
    for (BatchTask task : tasks) {
      Attempt attempt = task.findAttempt();
      if (attempt == null || attempt == checkedAttempt || !task.lacksInput()) {
        continue;
      }
      boolean isOldest = task == tasks.getFirst();
      long backoffNanos =
          budgetBatches < 1 && !hasNoSlack
              ? maxDelayNanos << MAX_BACKOFF_SHIFT
              : delayNanos << Math.min(task.getFailedAttemptCount(), MAX_BACKOFF_SHIFT);
      boolean isOverdue =
          isOutputStopped
              && task.getWaitNanos(nowNanos) >= backoffNanos
              && (isOldest || task.isModelSent() || !attempt.hasManifests());
      checkTask(tasks, task, isOverdue, nowNanos);
      if (isOldest && isOverdue && task.findAttempt() != attempt) {
        hedgeFollowingTasks(tasks, backoffNanos, nowNanos);
      }
      checkedAttempt = task.findAttempt();
    }
  }

  long computeDelayNanos() {
    return Math.clamp(
        (long)
            Math.max(
                ROUND_TRIPS_PER_DELAY * latency.getRoundTripNanos(),
                MANIFEST_LATENCIES_PER_DELAY * latency.getManifestLatencyNanos()),
        maxDelayNanos / 5,
        maxDelayNanos);
  }

  /**
   * Returns how long {@code task} waits before any hedge. That is 0 until round trips approach
   * {@code maxDelayNanos} or hedges of the task have failed: under congestion every peer is
   * suspected.
   */
  private long computeMinWaitNanos(BatchTask task, long nowNanos) {
    long congestionNanos =
        (long) (MIN_WAIT_ROUND_TRIPS * latency.getLatencyNanos(nowNanos)) - maxDelayNanos;
    // That estimate changes only with completed work, so it can stay high after an outage.
    congestionNanos =
        Math.max(
            Math.min(congestionNanos, maxDelayNanos << MAX_MIN_WAIT_SHIFT),
            MIN_WAIT_ROUND_TRIPS * latency.getReplyWaitNanos(nowNanos) - maxDelayNanos);
    if (congestionNanos > SILENCE_TIMEOUT_NANOS && dependsOnSilentPeers(task)) {
      congestionNanos = SILENCE_TIMEOUT_NANOS;
    }
    // The first hedge can precede the suspicion of failed processors, and so use them again.
    // Without any reply, a saturated link is the more likely cause.
    boolean lacksProcessors =
        task.replies.getReplyCount() > 0
            && countPossibleReplies(task, task.getAttempt(), nowNanos) < dataPieceCount;
    int immediateCount = IMMEDIATE_ATTEMPT_COUNT + (lacksProcessors ? 1 : 0);
    int shift = Math.min(task.getFailedAttemptCount() + 1 - immediateCount, MAX_MIN_WAIT_SHIFT);
    return Math.max(congestionNanos, shift < 0 ? 0 : maxDelayNanos << shift);
  }

  /**
   * Returns whether the holder, or more than r of the attempt's processors, send nothing at all.
   */
  private boolean dependsOnSilentPeers(BatchTask task) {
    Attempt attempt = task.getAttempt();
    Predicate<String> isResponsive = id -> !peers.isSilentFor(id, SILENCE_TIMEOUT_NANOS);
    return !isResponsive.test(attempt.holderId)
        || (task.isModelSent()
            && countPossibleReplies(task, attempt, isResponsive) < dataPieceCount);
  }

  /** Checks the first waiting task of an attempt; the outcome applies to all of them. */
  private void checkTask(
      SequencedCollection<BatchTask> tasks, BatchTask task, boolean isOverdue, long nowNanos) {
    Attempt attempt = task.getAttempt();
    boolean isOldest = task == tasks.getFirst();
    if (task.getWaitNanos(nowNanos) >= GRADIENT_TIMEOUT_NANOS) {
      if (task.getStage() != BatchTask.Stage.DISPATCHED && attempt.plan == Plan.CODED) {
        sender.fetchTrainingRows(attempt);
        fetchRemainingTrainingRows(tasks);
        return;
      }
      if (task.isModelSent() && attempt.hasManifests()) {
        expectMissingReplies(task, nowNanos);
      }
    }
    // Congestion closes no connection, so the latency estimate does not apply to a killed holder.
    boolean isHolderLost = task.getAttemptCount() == 1 && !peers.isConnected(attempt.holderId);
    if (!isHolderLost && task.getWaitNanos(nowNanos) < computeMinWaitNanos(task, nowNanos)) {
      return;
    }
    if (isOldest
        && isOverdue
        && (!attempt.hasManifests()
            || task.replies.getReplyCount() == 0
            || attempt.lacksTrainedModel(task))
        && !isHolderDelivering(attempt.holderId, nowNanos)) {
      // A penalized holder still dispatches unasked, so each of its runs is dispatched twice. A
      // penalty that was renewed throughout an outage would outlast it.
      if (peers.isAvailable(attempt.holderId, nowNanos)
          && countPossibleReplies(task, attempt, nowNanos) >= dataPieceCount) {
        penalizeHolder(attempt.holderId, nowNanos);
      } else {
        peers.expectReply(attempt.holderId, nowNanos);
      }
    }
    if ((isOverdue || isAttemptUnrecoverable(task, attempt, nowNanos))
        && (isOldest || budgetBatches >= 1)) {
      hedgeTasks(attempt.getWaitingTasks(), nowNanos);
    }
  }

  /**
   * Has the sinks train every coded attempt in flight. The fault that has lost one gradient
   * probably affects the others, and each update would wait for its own timeout or slow reply.
   */
  private void fetchRemainingTrainingRows(Collection<BatchTask> tasks) {
    for (BatchTask task : tasks) {
      Attempt attempt = task.findAttempt();
      if (attempt != null
          && attempt.plan == Plan.CODED
          && attempt.hasManifests()
          && task.lacksInput()) {
        sender.fetchTrainingRows(attempt);
      }
    }
  }

  private void hedgeTasks(List<BatchTask> tasks, long nowNanos) {
    int hedgedCount = sender.tryStartAttempts(tasks, nowNanos) ? tasks.size() : 0;
    budgetBatches = Math.max(MIN_BUDGET_BATCHES, budgetBatches - hedgedCount);
    if (hedgedCount > 0) {
      window.recordHedge(tasks.getFirst().entry.getBatch());
    }
    metrics.hedgedBatches().increment(hedgedCount);
  }

  /**
   * Hedges a bounded run behind the oldest task, whatever the budget. The fault that delays the
   * oldest probably affects these too, and a timeout for each in turn would cost one hedge delay
   * per task.
   */
  private void hedgeFollowingTasks(Collection<BatchTask> tasks, long minWaitNanos, long nowNanos) {
    List<BatchTask> staleTasks = new ArrayList<>();
    long staleBytes = 0;
    for (BatchTask task : tasks) {
      if (task.findAttempt() != null
          && task.lacksInput()
          && task.getWaitNanos(nowNanos)
              >= Math.max(minWaitNanos, computeMinWaitNanos(task, nowNanos))) {
        staleBytes += task.memoryBytes;
        if (staleTasks.size() == MAX_FOLLOWING_BATCHES || staleBytes > MAX_FOLLOWING_BYTES) {
          break;
        }
        staleTasks.add(task);
      }
    }
    hedgeTasks(staleTasks, nowNanos);
  }

  /** A holder that has completed other micro-batches within the hedge delay is only behind. */
  private boolean isHolderDelivering(String holderId, long nowNanos) {
    Long deliveryNanos = deliveryNanosByHolder.get(holderId);
    return deliveryNanos != null && nowNanos - deliveryNanos < computeDelayNanos();
  }

  void penalizeHolder(String holderId, long nowNanos) {
    peers.expectReply(holderId, nowNanos);
    peers.penalizePeer(holderId, nowNanos + HOLDER_BACKOFF_NANOS);
  }

  private boolean isAttemptUnrecoverable(BatchTask task, Attempt attempt, long nowNanos) {
    if (!attempt.hasManifests()
        || !attempt.hasReplies
        || task.findEvents() == null
        || attempt.lacksTrainedModel(task)) {
      String holderId = sender.selectHolder(task, nowNanos);
      if (!peers.isAvailable(attempt.holderId, nowNanos) && peers.isAvailable(holderId, nowNanos)) {
        return true;
      }
    }
    return countPossibleReplies(task, attempt, nowNanos) < dataPieceCount;
  }

  /** Returns whether the pieces have been delivered and failures have used up all the parity. */
  private boolean needsEveryAvailableProcessor(BatchTask task, long nowNanos) {
    return task.replies.getReplyCount() > 0
        && task.findAttempt() != null
        && countPossibleReplies(task, task.getAttempt(), nowNanos) == dataPieceCount;
  }

  private int countPossibleReplies(BatchTask task, Attempt attempt, long nowNanos) {
    return countPossibleReplies(task, attempt, id -> peers.isAvailable(id, nowNanos));
  }

  private static int countPossibleReplies(
      BatchTask task, Attempt attempt, Predicate<String> canReply) {
    int possibleReplyCount = 0;
    for (int index = 0; index < task.replies.getPieceCount(); index++) {
      if (task.replies.findReply(index) != null
          || !attempt.hasManifests()
          || canReply.test(attempt.processorIds.get(index))) {
        possibleReplyCount++;
      }
    }
    return possibleReplyCount;
  }

  private void expectMissingReplies(BatchTask task, long nowNanos) {
    for (int index = 0; index < task.getAttempt().processorIds.size(); index++) {
      if (task.replies.findReply(index) == null) {
        peers.expectReply(task.getAttempt().processorIds.get(index), nowNanos);
      }
    }
  }
}
