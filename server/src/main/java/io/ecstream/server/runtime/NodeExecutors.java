package io.ecstream.server.runtime;

import java.lang.Thread.UncaughtExceptionHandler;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadFactory;

/**
 * The threads behind a {@link ProcessEnvironment}. They last as long as the process.
 *
 * @param compute runs CPU-bound tasks
 * @param updates runs the serial update chain
 * @param challengers trains the challengers
 * @param blocking runs tasks that block on the disk
 */
public record NodeExecutors(
    RoleExecutor role,
    Executor compute,
    Executor updates,
    Executor challengers,
    Executor blocking) {
  /** A source keeps three busy with encoding and sending 6 million events/s of 40 features. */
  private static final int MAX_WORKER_COUNT = 8;

  /** Returns a few workers beside {@code role}, and a thread per blocking task in progress. */
  public static NodeExecutors createPooled(
      RoleExecutor role, UncaughtExceptionHandler failureHandler) {
    return new NodeExecutors(
        role,
        new WorkerPool(
            Math.min(MAX_WORKER_COUNT, Runtime.getRuntime().availableProcessors()),
            createThreadFactory("worker", failureHandler)),
        new WorkerPool(1, createThreadFactory("trainer", failureHandler)),
        new WorkerPool(1, createThreadFactory("challenger", failureHandler)),
        createBlockingExecutor(failureHandler));
  }

  /** Returns executors that use the thread of {@code role}, except for blocking tasks. */
  public static NodeExecutors createSingleThreaded(
      RoleExecutor role, UncaughtExceptionHandler failureHandler) {
    return new NodeExecutors(role, role, role, role, createBlockingExecutor(failureHandler));
  }

  private static Executor createBlockingExecutor(UncaughtExceptionHandler failureHandler) {
    return new WorkerPool(Integer.MAX_VALUE, createThreadFactory("disk", failureHandler));
  }

  private static ThreadFactory createThreadFactory(
      String name, UncaughtExceptionHandler failureHandler) {
    return Thread.ofPlatform()
        .name(name + "-", 0)
        .daemon()
        .uncaughtExceptionHandler(failureHandler)
        .factory();
  }
}
