package io.ecstream.server.runtime;

import io.ecstream.server.wire.NodeMessage;
import java.util.Optional;

/**
 * The state machine of one node. All calls come from one thread, the role thread, and none may
 * block. An exception from any of them stops the process, because the state is then unknown.
 */
public interface Role {
  /** The result of {@link #findFailure} while the node's log is not writable. */
  String DISK_FAILURE = "its disk is full or failing";

  /** Handles a message from node {@code senderId}. */
  void handleMessage(String senderId, NodeMessage message);

  /**
   * Does timed and batched work. Called at start, after each group of messages and tasks, and when
   * the delay that it last returned has passed.
   *
   * @return the longest acceptable delay before the next call, in nanoseconds
   */
  long poll();

  /**
   * Returns false if no message since the last {@link #poll} lets any work start. The caller may
   * then omit the poll that follows those messages.
   */
  default boolean needsPoll() {
    return true;
  }

  /** Returns whether the node can do its work now. */
  boolean isHealthy();

  /** Returns why the node is not healthy, if the role can name the cause. */
  default Optional<String> findFailure() {
    return Optional.empty();
  }
}
