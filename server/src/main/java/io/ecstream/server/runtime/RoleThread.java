package io.ecstream.server.runtime;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * A dedicated role thread. Tasks that are queued before {@link #start} wait for it. The thread ends
 * on an interrupt, or on an exception, which reaches its uncaught exception handler.
 */
public final class RoleThread implements RoleExecutor {
  /** Bounds the delay of timed work under a continuous stream of tasks. */
  static final int MAX_TASKS_PER_POLL = 128;

  private final ThreadFactory threadFactory;
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final AtomicReference<@Nullable Thread> parkedThread = new AtomicReference<>();
  private final AtomicLong busyNanos = new AtomicLong();

  public RoleThread(ThreadFactory threadFactory, MeterRegistry registry) {
    this.threadFactory = threadFactory;
    FunctionCounter.builder("ecstream.role.busy", busyNanos, nanos -> nanos.get() / 1e9)
        .description("Time that the role thread spent in tasks and polls")
        .baseUnit("seconds")
        .register(registry);
  }

  @Override
  public void start(Role role) {
    threadFactory.newThread(() -> runRole(role)).start();
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
    if (parkedThread.get() != null) {
      LockSupport.unpark(parkedThread.getAndSet(null));
    }
  }

  private void runRole(Role role) {
    while (!Thread.currentThread().isInterrupted()) {
      long startNanos = System.nanoTime();
      runTasks();
      long delayNanos = role.poll();
      busyNanos.addAndGet(System.nanoTime() - startNanos);
      waitForTask(delayNanos);
    }
  }

  private void runTasks() {
    for (int count = 0; count < MAX_TASKS_PER_POLL; count++) {
      Runnable task = tasks.poll();
      if (task == null) {
        return;
      }
      task.run();
    }
  }

  private void waitForTask(long timeoutNanos) {
    // execute() adds and then reads parkedThread; the opposite order here cannot miss a task.
    parkedThread.set(Thread.currentThread());
    if (tasks.isEmpty()) {
      LockSupport.parkNanos(this, timeoutNanos);
    }
    parkedThread.set(null);
  }
}
