package io.ecstream.config;

import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One node of the cluster. Addresses are {@code host:port}.
 *
 * @param address where it listens for other nodes
 * @param apiAddress the public gRPC API of a source or sink
 * @param raftAddress the Raft endpoint of a controller
 * @param httpAddress metrics and health
 * @param group the group of a processor
 */
public record NodeConfig(
    String id,
    NodeRole role,
    String address,
    @Nullable String apiAddress,
    @Nullable String raftAddress,
    @Nullable String httpAddress,
    Path dataDirectory,
    @Nullable Integer group) {

  /** Returns every address on which the node listens. */
  public List<String> getListenAddresses() {
    return Stream.of(address, apiAddress, raftAddress, httpAddress)
        .filter(Objects::nonNull)
        .toList();
  }

  /** Returns the host of {@link #address}. */
  public String getHost() {
    return HostPort.parse(address).host();
  }

  /** Returns whether {@link #address} is a loopback address. */
  public boolean isOnLoopback() {
    return HostPort.parse(address).isLoopback();
  }
}
