package io.ecstream.server.transport;

import io.ecstream.server.runtime.Role;
import io.ecstream.server.runtime.RoleExecutor;
import io.netty.channel.IoEvent;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoEvent;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.unix.FileDescriptor;
import io.netty.util.concurrent.ThreadAwareExecutor;
import java.lang.Thread.UncaughtExceptionHandler;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * A thread that serves connections and tasks, and optionally a role. One iteration waits for a
 * socket, a task or the role's deadline; reads the ready connections; runs the tasks; polls the
 * role; and writes what all of that has sent, with one system call per connection. If those are
 * many, a loop that has a <em>writer</em> leaves them to that thread.
 *
 * <p>Tasks wait until the loop is started. An exception ends the thread, and reaches its handler.
 */
public final class IoLoop implements RoleExecutor, AutoCloseable {
  /** Bounds the delay of reads and timed work under a continuous stream of tasks. */
  private static final int MAX_TASKS_PER_ITERATION = 128;

  /** Fewer writes take less time than waking the writer and waiting for it. */
  static final int MIN_DELEGATED_WRITE_COUNT = 6;

  /** The value by which {@link IoHandlerContext#deadlineNanos} asks for no timeout. */
  private static final long NO_DEADLINE = -1;

  private final Thread thread;
  private final @Nullable Executor writer;
  private final IoHandler epoll;
  private final Context context = new Context();
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final Queue<Registration> readyRegistrations = new ArrayDeque<>();
  private final Queue<SendQueue> unwrittenQueues = new ArrayDeque<>();
  private @Nullable Role role;
  private volatile long pollDeadlineNanos = NO_DEADLINE;
  private boolean hasRunTask;
  private boolean hasDeliveredMessage;
  private boolean isClosed;
  private volatile long busyNanos;

  IoLoop(String threadName, @Nullable Executor writer, UncaughtExceptionHandler failureHandler) {
    this.writer = writer;
    thread = new LoopThread(this::runLoop, threadName);
    thread.setDaemon(true);
    thread.setUncaughtExceptionHandler(failureHandler);
    epoll = EpollIoHandler.newFactory().newHandler(context);
  }

  /** Returns whether the caller runs on any loop. */
  static boolean isOnAnyLoop() {
    return Thread.currentThread() instanceof LoopThread;
  }

  @Override
  public void start(Role role) {
    this.role = role;
    pollDeadlineNanos = System.nanoTime();
    thread.start();
  }

  public void startWithoutRole() {
    thread.start();
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
    epoll.wakeup();
  }

  /** The loop writes its deadline and then checks for tasks, so this order cannot miss one. */
  @Override
  public void executeBy(long deadlineNanos, Runnable task) {
    tasks.add(task);
    if (pollDeadlineNanos == NO_DEADLINE || pollDeadlineNanos - deadlineNanos > 0) {
      epoll.wakeup();
    }
  }

  /** Returns the time that the thread has not spent waiting. Thread-safe. */
  public long getBusyNanos() {
    return busyNanos;
  }

  /** Closes the connections of a started loop, and waits for its thread to end. */
  @Override
  public void close() {
    execute(() -> isClosed = true);
    try {
      thread.join();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  boolean isCurrentThread() {
    return Thread.currentThread() == thread;
  }

  boolean hasWriter() {
    return writer != null;
  }

  /** Notes that the role gets a message. For the loop's thread, as are the following methods. */
  void recordMessage() {
    hasDeliveredMessage = true;
  }

  /** Writes {@code queue} at the end of this iteration. */
  void deferWrite(SendQueue queue) {
    unwrittenQueues.add(queue);
  }

  /** Reports the readiness of {@code socket} to {@code connection}, level-triggered. */
  IoRegistration registerSocket(FileDescriptor socket, Connection connection) {
    try {
      return epoll.register(new Registration(socket, connection));
    } catch (Exception e) {
      throw new IllegalStateException("cannot register a socket with epoll", e);
    }
  }

  private void runLoop() {
    epoll.initialize();
    while (!isClosed) {
      runIteration();
    }
    epoll.prepareToDestroy();
    epoll.destroy();
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // Only this thread writes busyNanos.
  private void runIteration() {
    epoll.run(context);
    long startNanos = System.nanoTime();
    for (Registration ready; (ready = readyRegistrations.poll()) != null; ) {
      ready.connection.handleReadiness(ready.readyOperations);
    }
    runTasks();
    if (role != null
        && (hasRunTask
            || (hasDeliveredMessage && role.needsPoll())
            || startNanos - pollDeadlineNanos >= 0)) {
      hasRunTask = false;
      hasDeliveredMessage = false;
      long delayNanos = role.poll();
      pollDeadlineNanos = System.nanoTime() + delayNanos;
    }
    writeQueues();
    busyNanos += System.nanoTime() - startNanos;
  }

  private void writeQueues() {
    if (writer != null && unwrittenQueues.size() >= MIN_DELEGATED_WRITE_COUNT) {
      List<SendQueue> queues = List.copyOf(unwrittenQueues);
      unwrittenQueues.clear();
      queues.forEach(SendQueue::endDeferral);
      writer.execute(() -> queues.forEach(SendQueue::writeQueuedMessages));
    }
    for (SendQueue queue; (queue = unwrittenQueues.poll()) != null; ) {
      queue.endDeferral();
      queue.writeQueuedMessages();
    }
  }

  private void runTasks() {
    Runnable task;
    for (int count = 0; count < MAX_TASKS_PER_ITERATION && (task = tasks.poll()) != null; count++) {
      hasRunTask = true;
      task.run();
    }
  }

  private static final class LoopThread extends Thread {
    LoopThread(Runnable task, String name) {
      super(task, name);
    }
  }

  /** What Netty's epoll wrapper needs to know of this loop. */
  private final class Context implements IoHandlerContext, ThreadAwareExecutor {
    @Override
    public boolean canBlock() {
      return tasks.isEmpty();
    }

    @Override
    public long delayNanos(long currentTimeNanos) {
      return Math.max(0, pollDeadlineNanos - System.nanoTime());
    }

    @Override
    public long deadlineNanos() {
      return pollDeadlineNanos;
    }

    @Override
    public boolean isExecutorThread(Thread other) {
      return other == thread;
    }

    @Override
    public void execute(Runnable task) {
      IoLoop.this.execute(task);
    }
  }

  private final class Registration implements EpollIoHandle {
    final FileDescriptor socket;
    final Connection connection;
    EpollIoOps readyOperations = EpollIoOps.NONE;

    Registration(FileDescriptor socket, Connection connection) {
      this.socket = socket;
      this.connection = connection;
    }

    @Override
    public FileDescriptor fd() {
      return socket;
    }

    /** Only records the event, because the caller would catch an exception of the role. */
    @Override
    public void handle(IoRegistration registration, IoEvent event) {
      readyOperations = ((EpollIoEvent) event).ops();
      readyRegistrations.add(this);
    }

    @Override
    public void close() {
      connection.close();
    }
  }
}
