package io.ecstream.launcher;

import io.ecstream.config.NodeRole;

/** Assigns hosts and ports to the nodes of a generated configuration. */
public interface NodePlacement {
  /** Returns the host of the node that has {@code index} among the nodes of {@code role}. */
  String assignHost(NodeRole role, int index);

  /** Returns a port of {@code host} that no earlier call has returned. */
  int allocatePort(String host);
}
