package io.ecstream.client;

import com.google.common.collect.Comparators;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How to reach a cluster. Clients that are opened with the same object share the changes of the
 * sources and sinks that they learn, and its producers share connections.
 *
 * @param sourceAddresses the {@code api_address} of the sources, as {@code host:port}. A client
 *     learns later changes from them
 * @param sinkAddresses the {@code api_address} of the sinks
 * @param tls the files for mutual TLS, or null for plaintext
 * @param timeout how long opening, closing, committing and administrative calls keep retrying; one
 *     above 100 years becomes 100 years
 * @param clusterId the {@code cluster_id} that the nodes must have, or null to accept any cluster
 */
public record ClientConfig(
    List<String> sourceAddresses,
    List<String> sinkAddresses,
    @Nullable TlsFiles tls,
    Duration timeout,
    @Nullable String clusterId) {
  public static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(30);

  /** Its nanoseconds can be added to a clock without overflow. */
  private static final Duration MAX_TIMEOUT = Duration.ofDays(36_500);

  public ClientConfig {
    sourceAddresses = List.copyOf(sourceAddresses);
    sinkAddresses = List.copyOf(sinkAddresses);
    if (timeout.isNegative() || timeout.isZero()) {
      throw new IllegalArgumentException("timeout must be positive, found " + timeout);
    }
    timeout = Comparators.min(timeout, MAX_TIMEOUT);
    // gRPC drops a header with other characters, which would disable the check.
    if (clusterId != null && !clusterId.matches("\\p{Graph}+")) {
      throw new IllegalArgumentException(
          "clusterId must be printable ASCII without whitespace, found '" + clusterId + "'");
    }
  }

  /** Creates a plaintext configuration with the default timeout, which accepts any cluster. */
  public ClientConfig(List<String> sourceAddresses, List<String> sinkAddresses) {
    this(sourceAddresses, sinkAddresses, null, DEFAULT_TIMEOUT, null);
  }

  public ClientConfig withTls(TlsFiles tls) {
    return new ClientConfig(sourceAddresses, sinkAddresses, tls, timeout, clusterId);
  }

  public ClientConfig withTimeout(Duration timeout) {
    return new ClientConfig(sourceAddresses, sinkAddresses, tls, timeout, clusterId);
  }

  public ClientConfig withClusterId(String clusterId) {
    return new ClientConfig(sourceAddresses, sinkAddresses, tls, timeout, clusterId);
  }
}
