package io.ecstream.server.runtime;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Starts tasks in order, each on the thread that became idle last, whose core still caches the code
 * and scratch memory. The JDK's pools with a queue wake the thread that has waited longest. Threads
 * are created on demand and never end, except at an exception of a task.
 */
final class WorkerPool implements Executor {
  private final int maxThreadCount;
  private final ThreadFactory threadFactory;
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private final Deque<Worker> idleWorkers = new ArrayDeque<>();
  private int threadCount;

  WorkerPool(int maxThreadCount, ThreadFactory threadFactory) {
    this.maxThreadCount = maxThreadCount;
    this.threadFactory = threadFactory;
  }

  @Override
  public void execute(Runnable task) {
    Worker worker;
    synchronized (this) {
      worker = idleWorkers.pollLast();
      if (worker == null) {
        if (threadCount == maxThreadCount) {
          tasks.add(task);
          return;
        }
        threadCount++;
      }
    }
    if (worker == null) {
      new Worker(task).thread.start();
    } else {
      worker.assignedTask = task;
      LockSupport.unpark(worker.thread);
    }
  }

  /** Returns the next queued task, or null after marking {@code worker} as idle. */
  private synchronized @Nullable Runnable pollTask(Worker worker) {
    Runnable task = tasks.poll();
    if (task == null) {
      idleWorkers.addLast(worker);
    }
    return task;
  }

  private final class Worker implements Runnable {
    final Thread thread = threadFactory.newThread(this);
    volatile @Nullable Runnable assignedTask;

    Worker(Runnable firstTask) {
      assignedTask = firstTask;
    }

    @Override
    public void run() {
      while (true) {
        if (assignedTask == null) {
          LockSupport.park(WorkerPool.this);
        } else {
          runTasks();
        }
      }
    }

    private void runTasks() {
      Runnable task = assignedTask;
      assignedTask = null;
      for (; task != null; task = pollTask(this)) {
        task.run();
      }
    }
  }
}
