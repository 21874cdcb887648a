package io.ecstream.server.runtime;

import io.netty.util.concurrent.EventExecutor;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Uses an I/O event loop as the role thread, so that a processor reads, computes and replies with
 * one wake-up of one thread.
 */
public final class EventLoopRoleExecutor implements RoleExecutor {
  private final EventExecutor eventLoop;
  private final Thread.UncaughtExceptionHandler failureHandler;
  private @Nullable Role role;
  private @Nullable Future<?> timer;
  private long timerDeadlineNanos;
  private boolean isPollQueued;

  /** Passes exceptions of tasks to {@code failureHandler}; the event loop would only log them. */
  public EventLoopRoleExecutor(
      EventExecutor eventLoop, Thread.UncaughtExceptionHandler failureHandler) {
    this.eventLoop = eventLoop;
    this.failureHandler = failureHandler;
  }

  @Override
  public void start(Role role) {
    execute(() -> this.role = role);
  }

  @Override
  public void execute(Runnable task) {
    eventLoop.execute(
        () -> {
          runGuarded(task);
          queuePoll();
        });
  }

  private void runGuarded(Runnable task) {
    try {
      task.run();
    } catch (Throwable failure) {
      failureHandler.uncaughtException(Thread.currentThread(), failure);
    }
  }

  private void queuePoll() {
    if (!isPollQueued) {
      isPollQueued = true;
      eventLoop.execute(() -> runGuarded(this::pollRole));
    }
  }

  private void pollRole() {
    isPollQueued = false;
    if (role != null) {
      schedulePoll(role.poll());
    }
  }

  /**
   * Keeps a timer that expires earlier: an early poll is harmless, and rearming is a system call.
   */
  private void schedulePoll(long delayNanos) {
    long nowNanos = System.nanoTime();
    if (timer != null) {
      if (timerDeadlineNanos - nowNanos <= delayNanos) {
        return;
      }
      timer.cancel(false);
    }
    timerDeadlineNanos = nowNanos + delayNanos;
    timer = eventLoop.schedule(this::handleTimer, delayNanos, TimeUnit.NANOSECONDS);
  }

  private void handleTimer() {
    timer = null;
    queuePoll();
  }
}
