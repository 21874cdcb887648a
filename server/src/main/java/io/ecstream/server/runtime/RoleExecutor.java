package io.ecstream.server.runtime;

import java.util.concurrent.Executor;

/**
 * Runs tasks on the role thread of a process, and polls the role as {@link Role#poll} specifies.
 */
public interface RoleExecutor extends Executor {
  /** Starts polling {@code role}. Call it once. */
  void start(Role role);

  /** See {@link Environment#executeBy}. */
  default void executeBy(long deadlineNanos, Runnable task) {
    execute(task);
  }
}
