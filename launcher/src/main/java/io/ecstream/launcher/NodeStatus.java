package io.ecstream.launcher;

import io.ecstream.config.NodeConfig;
import org.jspecify.annotations.Nullable;

/**
 * The state of one node.
 *
 * @param pid its process, or null if the launcher has none running for it on this host
 */
public record NodeStatus(NodeConfig node, @Nullable Long pid, NodeState state) {}
