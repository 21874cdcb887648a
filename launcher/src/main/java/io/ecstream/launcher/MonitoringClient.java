package io.ecstream.launcher;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.MissingNode;
import io.ecstream.config.ClusterConfig;
import io.ecstream.config.ConfigException;
import io.ecstream.config.HostPort;
import io.ecstream.config.NodeConfig;
import io.ecstream.config.TargetHeader;
import io.ecstream.config.certificates.Identity;
import io.ecstream.config.certificates.IdentityFiles;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;

/** Queries the HTTP endpoints of a cluster's nodes, with mutual TLS if the cluster uses it. */
public final class MonitoringClient {
  private static final int TIMEOUT_MS = 3000;
  private static final int HTTP_MISDIRECTED_REQUEST = 421;

  private final ClusterConfig config;
  private @Nullable SSLSocketFactory tlsSocketFactory;

  public MonitoringClient(ClusterConfig config) {
    this.config = config;
  }

  static String formatUrl(ClusterConfig config, NodeConfig node, String path) {
    return (config.tlsDirectory() == null ? "http://" : "https://") + node.httpAddress() + path;
  }

  /** Prepares a GET request for {@code path}, such as {@code /metrics}. Thread-safe. */
  public HttpURLConnection openConnection(NodeConfig node, String path) throws IOException {
    if (node.httpAddress() == null) {
      throw new IOException("node " + node.id() + " has no http_address");
    }
    Path tlsDirectory = config.tlsDirectory();
    HostPort address = HostPort.parse(node.httpAddress());
    InetSocketAddress endpoint = HostAddresses.selectAddress(address, TIMEOUT_MS);
    // With TLS the URL keeps the host name, which the certificate must have.
    URI uri =
        URI.create(
            tlsDirectory == null
                ? "http://"
                    + new HostPort(endpoint.getAddress().getHostAddress(), address.port())
                    + path
                : formatUrl(config, node, path));
    HttpURLConnection connection = (HttpURLConnection) uri.toURL().openConnection(Proxy.NO_PROXY);
    if (tlsDirectory != null) {
      ((HttpsURLConnection) connection)
          .setSSLSocketFactory(
              new FixedAddressSocketFactory(getTlsSocketFactory(tlsDirectory), endpoint));
    }
    connection.setConnectTimeout(TIMEOUT_MS);
    connection.setReadTimeout(TIMEOUT_MS);
    connection.setRequestProperty("Connection", "close");
    connection.setRequestProperty(
        TargetHeader.NAME, TargetHeader.formatValue(config.clusterId(), node.id()));
    return connection;
  }

  /**
   * Returns {@code RUNNING}, {@code UNHEALTHY} or {@code UNREACHABLE}, which includes an answer by
   * another node.
   */
  NodeState queryHealth(NodeConfig node) {
    try {
      HttpURLConnection connection = openConnection(node, "/health");
      try {
        return switch (connection.getResponseCode()) {
          case HttpURLConnection.HTTP_OK -> NodeState.RUNNING;
          case HTTP_MISDIRECTED_REQUEST -> NodeState.UNREACHABLE;
          default -> NodeState.UNHEALTHY;
        };
      } finally {
        connection.disconnect();
      }
    } catch (IOException e) {
      return NodeState.UNREACHABLE;
    }
  }

  /** Returns the body of a failed {@code /health}; "" if the node is healthy or unreachable. */
  String fetchFailure(NodeConfig node) {
    try {
      HttpURLConnection connection = openConnection(node, "/health");
      try {
        InputStream body =
            connection.getResponseCode() == HttpURLConnection.HTTP_UNAVAILABLE
                ? connection.getErrorStream()
                : null;
        return body == null ? "" : new String(body.readAllBytes(), StandardCharsets.UTF_8);
      } finally {
        connection.disconnect();
      }
    } catch (IOException e) {
      return "";
    }
  }

  /** Returns the nodes in the configuration that {@code sink} uses; none if it is unreachable. */
  List<String> listKnownNodeIds(NodeConfig sink) {
    return listNodeIds(fetchStatus(sink));
  }

  /** Like {@link #listKnownNodeIds}, but with the removed sources and sinks. */
  List<String> listCurrentAndRemovedNodeIds(NodeConfig sink) {
    JsonNode status = fetchStatus(sink);
    List<String> nodeIds = new ArrayList<>(listNodeIds(status));
    status.path("removed_ids").forEach(nodeId -> nodeIds.add(nodeId.asText()));
    return nodeIds;
  }

  /** Returns the nodes that {@code sink} does not report as up; none if it is unreachable. */
  List<String> listFailedNodeIds(NodeConfig sink) {
    List<String> nodeIds = new ArrayList<>();
    for (JsonNode node : fetchStatus(sink).path("nodes")) {
      if (!node.path("state").asText().equals("up")) {
        nodeIds.add(node.path("id").asText());
      }
    }
    return nodeIds;
  }

  private static List<String> listNodeIds(JsonNode status) {
    return status.path("nodes").findValuesAsText("id");
  }

  /** Returns the {@code /status} of {@code sink}, or a missing node if it is unreachable. */
  public JsonNode fetchStatus(NodeConfig sink) {
    try (InputStream body = openConnection(sink, "/status").getInputStream()) {
      return new ObjectMapper().readTree(body);
    } catch (IOException e) {
      return MissingNode.getInstance();
    }
  }

  /** Created on first use, so that stopping a cluster needs no certificate. */
  private synchronized SSLSocketFactory getTlsSocketFactory(Path tlsDirectory) {
    if (tlsSocketFactory == null) {
      IdentityFiles files = findReadableIdentity(tlsDirectory);
      files.checkValidityPeriods();
      SslContextBuilder builder =
          SslContextBuilder.forClient()
              .sslProvider(SslProvider.JDK)
              .keyManager(files.certificateFile().toFile(), files.keyFile().toFile())
              .trustManager(files.authorityFile().toFile());
      try {
        tlsSocketFactory = ((JdkSslContext) builder.build()).context().getSocketFactory();
      } catch (SSLException e) {
        throw IdentityFiles.createUnusableError(e);
      }
    }
    return tlsSocketFactory;
  }

  /** Any identity may read the endpoints, and a host may have only the keys of its own nodes. */
  private IdentityFiles findReadableIdentity(Path tlsDirectory) {
    return Stream.concat(
            Stream.of(Identity.CLIENT.name(), Identity.ADMIN.name()),
            config.nodes().stream().map(NodeConfig::id))
        .map(name -> IdentityFiles.locate(tlsDirectory, name))
        .filter(files -> Files.isReadable(files.keyFile()))
        .findFirst()
        .orElseThrow(
            () ->
                new ConfigException(
                    tlsDirectory
                        + " has no readable key; copy the files that 'cluster init' wrote, or run"
                        + " 'ecstream cluster certificates'"));
  }
}
