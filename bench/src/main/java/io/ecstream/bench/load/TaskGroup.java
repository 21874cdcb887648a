package io.ecstream.bench.load;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicReference;

/** Named threads that end together, and whose first failure reaches the owning thread. */
public final class TaskGroup implements AutoCloseable {
  /** The body of a thread. An interrupt is a request to end, not a failure. */
  public interface Task {
    void run() throws Exception;
  }

  private final List<Thread> threads = new CopyOnWriteArrayList<>();
  private final AtomicReference<Throwable> firstFailure = new AtomicReference<>();
  private final ThreadFactory threadFactory;

  public TaskGroup() {
    this(Thread.ofPlatform().daemon().factory());
  }

  public TaskGroup(ThreadFactory threadFactory) {
    this.threadFactory = threadFactory;
  }

  public void startTask(String name, Task task) {
    Thread thread = threadFactory.newThread(() -> runTask(task));
    thread.setName(name);
    thread.start();
    threads.add(thread);
  }

  /** Returns whether a task still runs; throws if one has failed. */
  public boolean isRunning() throws ExecutionException {
    boolean isRunning = threads.stream().anyMatch(Thread::isAlive);
    throwIfFailed();
    return isRunning;
  }

  public void throwIfFailed() throws ExecutionException {
    Throwable failure = firstFailure.get();
    if (failure != null) {
      throw new ExecutionException(failure);
    }
  }

  /** Waits until every task has ended or one has failed. */
  public void awaitTasks() throws ExecutionException, InterruptedException {
    while (isRunning()) {
      Thread.sleep(10);
    }
  }

  /** Waits until every task has ended, and then throws if one has failed. */
  public void joinTasks() throws ExecutionException, InterruptedException {
    for (Thread thread : threads) {
      thread.join();
    }
    throwIfFailed();
  }

  /** Interrupts the tasks and waits for them. */
  public void cancelTasks() {
    threads.forEach(Thread::interrupt);
    try {
      for (Thread thread : threads) {
        thread.join();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  @Override
  public void close() {
    cancelTasks();
  }

  private void runTask(Task task) {
    try {
      task.run();
    } catch (InterruptedException cancelled) {
      Thread.currentThread().interrupt();
    } catch (Throwable failure) {
      firstFailure.compareAndSet(null, failure);
    }
  }
}
