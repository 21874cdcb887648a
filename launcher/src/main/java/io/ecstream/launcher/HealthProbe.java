package io.ecstream.launcher;

import io.ecstream.server.config.NodeConfig;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;

/** Queries the {@code /health} endpoint of a node. */
final class HealthProbe {
  private static final int TIMEOUT_MS = 2000;

  private HealthProbe() {}

  /** Returns {@code RUNNING}, {@code UNHEALTHY} or {@code UNREACHABLE}. */
  static NodeState queryState(NodeConfig node) {
    if (node.httpAddress() == null) {
      return NodeState.UNREACHABLE;
    }
    URI uri = URI.create("http://" + node.httpAddress() + "/health");
    try {
      HttpURLConnection connection = (HttpURLConnection) uri.toURL().openConnection(Proxy.NO_PROXY);
      connection.setConnectTimeout(TIMEOUT_MS);
      connection.setReadTimeout(TIMEOUT_MS);
      connection.setRequestProperty("Connection", "close");
      try {
        return connection.getResponseCode() == HttpURLConnection.HTTP_OK
            ? NodeState.RUNNING
            : NodeState.UNHEALTHY;
      } finally {
        connection.disconnect();
      }
    } catch (IOException e) {
      return NodeState.UNREACHABLE;
    }
  }
}
