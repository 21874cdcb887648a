package io.ecstream.server.challengers;

import io.ecstream.core.model.Job;
import io.ecstream.core.model.Model;
import io.ecstream.protocol.v1.ResultBatch;
import io.ecstream.server.runtime.Environment;
import io.ecstream.server.runtime.Interval;
import io.ecstream.server.wire.ChallengerReport;
import io.ecstream.server.wire.PackedRows;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs the work of a {@link Comparison} and a {@link LabelDelayMeter} in order, on a thread that
 * scoring does not use. Every method is called on the role thread, and returns at once.
 */
final class ChallengerWorker {
  private static final int QUEUE_BYTES_DIVISOR = 16;

  /** What a queued micro-batch takes beside its serialized content. */
  private static final int STEP_OVERHEAD_BYTES = 256;

  private final Environment environment;

  /** Collects the micro-batches of this period for one wake-up of the thread. */
  private final Interval taskInterval = Interval.ofMillis(20);

  private Queue<Runnable> queuedSteps = new ArrayDeque<>();
  private long queuedBytes;
  private boolean isRunning;
  private boolean hasQueuedRows;
  private boolean hasRunningRows;
  private int startCount;
  private ChallengerReport figures = ChallengerReport.getDefaultInstance();

  // Only the steps use these two.
  private final LabelDelayMeter delayMeter = new LabelDelayMeter();
  private @Nullable Comparison comparison;

  ChallengerWorker(Environment environment) {
    this.environment = environment;
  }

  /** Returns the losses of the latest comparison and the label delay, as far as they are known. */
  ChallengerReport getFigures() {
    return figures;
  }

  boolean hasPendingRows() {
    return hasQueuedRows || hasRunningRows;
  }

  /**
   * Call only without pending rows. Until this step has run, it retains the served table's version,
   * and through that every later one.
   */
  void startComparison(Job job, Model servedModel) {
    long nowNanos = environment.getNanoTime();
    startCount++;
    figures = figures.toBuilder().clearCandidates().build();
    queuedSteps.add(() -> comparison = new Comparison(job, servedModel, nowNanos));
  }

  void endComparison() {
    queuedSteps.add(() -> comparison = null);
  }

  /** Returns false, and does nothing, if the queue is full. Requires a comparison. */
  boolean tryAddRows(PackedRows rows) {
    long nowNanos = environment.getNanoTime();
    hasQueuedRows = true;
    return tryAddStep(
        rows.getSerializedSize(),
        () -> getComparison().trainOnRows(rows, delayMeter.findDelayNanos(), nowNanos));
  }

  /** Does nothing if the queue is full. */
  void addResults(ResultBatch results) {
    long nowNanos = environment.getNanoTime();
    var _ = tryAddStep(results.getSerializedSize(), () -> delayMeter.addResults(results, nowNanos));
  }

  /** Gives {@code completion} the model after the queued rows. Requires a comparison. */
  void readModel(String name, Consumer<Model> completion) {
    queuedSteps.add(
        () -> {
          Model model = getComparison().copyModel(name);
          environment.execute(() -> completion.accept(model));
        });
  }

  void poll(long nowNanos) {
    if (isRunning || queuedSteps.isEmpty() || !taskInterval.tryRestart(nowNanos)) {
      return;
    }
    Queue<Runnable> steps = queuedSteps;
    int expectedStartCount = startCount;
    queuedSteps = new ArrayDeque<>();
    queuedBytes = 0;
    isRunning = true;
    hasRunningRows = hasQueuedRows;
    hasQueuedRows = false;
    environment.computeChallengers(
        () -> runSteps(steps),
        result -> {
          isRunning = false;
          hasRunningRows = false;
          figures = startCount == expectedStartCount ? result : figures;
        });
  }

  private boolean tryAddStep(int byteCount, Runnable step) {
    if (queuedBytes > environment.getMaxQueueBytes() / QUEUE_BYTES_DIVISOR) {
      return false;
    }
    queuedBytes += byteCount + STEP_OVERHEAD_BYTES;
    queuedSteps.add(step);
    return true;
  }

  private Comparison getComparison() {
    return Objects.requireNonNull(comparison);
  }

  private ChallengerReport runSteps(Queue<Runnable> steps) {
    // A step that has run must not retain its model or rows.
    while (!steps.isEmpty()) {
      steps.remove().run();
    }
    ChallengerReport.Builder result =
        ChallengerReport.newBuilder().setHasLateLabels(delayMeter.hasLateLabels());
    delayMeter.findDelayNanos().ifPresent(result::setLabelDelayNanos);
    return result
        .addAllCandidates(comparison == null ? List.of() : comparison.listLosses())
        .build();
  }
}
