package io.ecstream.server.runtime;

import io.ecstream.server.wire.NodeMessage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** A network that delivers nothing, so that a test can inspect the messages and script replies. */
public final class RecordingNetwork implements Network {
  private final Map<String, List<NodeMessage>> messagesByReceiver = new HashMap<>();
  private final Set<String> disconnectedIds = new HashSet<>();

  /** Removes and returns the messages that were sent to {@code nodeId}. */
  public List<NodeMessage> takeMessages(String nodeId) {
    return Objects.requireNonNullElse(messagesByReceiver.remove(nodeId), List.of());
  }

  public void disconnectNode(String nodeId) {
    disconnectedIds.add(nodeId);
  }

  @Override
  public boolean send(String nodeId, NodeMessage message) {
    return isConnected(nodeId)
        && messagesByReceiver.computeIfAbsent(nodeId, _ -> new ArrayList<>()).add(message);
  }

  @Override
  public boolean isConnected(String nodeId) {
    return !disconnectedIds.contains(nodeId);
  }
}
