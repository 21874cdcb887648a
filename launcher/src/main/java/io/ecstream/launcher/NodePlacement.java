package io.ecstream.launcher;

import io.ecstream.config.NodeRole;
import org.jspecify.annotations.Nullable;

/** Assigns hosts and ports to the nodes of a generated configuration. */
public interface NodePlacement {
  /**
   * Places the node that has {@code index} among those of {@code role}, and is in {@code group}.
   */
  Location assignLocation(NodeRole role, int index, @Nullable Integer group);

  /** Returns a port of {@code host} that no earlier call has returned. */
  int allocatePort(String host);

  /** Returns the {@code listen_host} of every node, or null to listen on the assigned hosts. */
  default @Nullable String getListenHost() {
    return null;
  }
}
