package io.ecstream.core.plan;

import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * Starts the steps of a sequential program as early as {@link Tag#dependsOn} allows.
 *
 * <p>Model versions are immutable, so a prediction satisfies the updates that depend on it as soon
 * as it has started, that is, taken its version. Only updates are waited for: there is no barrier.
 *
 * @param <T> a micro-batch
 */
public final class DependenceScheduler<T> {
  /** One piece of work on a micro-batch. */
  public record Step<T>(Tag tag, T batch) {}

  private final Deque<Step<T>> waitingSteps = new ArrayDeque<>();
  private @Nullable Step<T> runningUpdate;

  /** Appends a step to the sequential order. */
  public void submitStep(Tag tag, T batch) {
    waitingSteps.addLast(new Step<>(tag, batch));
  }

  /** Returns the next step, or null if there is none or it depends on the running update. */
  public @Nullable Step<T> startNextStep() {
    Step<T> step = waitingSteps.peekFirst();
    if (step == null || (runningUpdate != null && step.tag().dependsOn(runningUpdate.tag()))) {
      return null;
    }
    waitingSteps.removeFirst();
    if (step.tag() == Tag.UPDATE) {
      runningUpdate = step;
    }
    return step;
  }

  /** Returns the micro-batch whose update has started and is not complete. */
  public @Nullable T findRunningUpdate() {
    return runningUpdate == null ? null : runningUpdate.batch();
  }

  public void completeUpdate() {
    if (runningUpdate == null) {
      throw new IllegalStateException("completeUpdate was called while no update is running");
    }
    runningUpdate = null;
  }
}
