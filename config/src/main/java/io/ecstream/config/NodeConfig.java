package io.ecstream.config;

import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One node of the cluster. Addresses are {@code host:port}.
 *
 * @param address where other nodes connect to it
 * @param apiAddress the public gRPC API of a source or sink
 * @param httpAddress metrics and health
 * @param group the group of a processor
 * @param listenHost the host on which every port is bound, or null for the host of its address
 * @param zone the declared zone, or null in a cluster without zones
 */
public record NodeConfig(
    String id,
    NodeRole role,
    String address,
    @Nullable String apiAddress,
    @Nullable String httpAddress,
    Path dataDirectory,
    @Nullable Integer group,
    @Nullable String listenHost,
    @Nullable String zone) {

  /** Creates a node that has no zone, and listens on its advertised addresses. */
  public NodeConfig(
      String id,
      NodeRole role,
      String address,
      @Nullable String apiAddress,
      @Nullable String httpAddress,
      Path dataDirectory,
      @Nullable Integer group) {
    this(id, role, address, apiAddress, httpAddress, dataDirectory, group, null, null);
  }

  public NodeConfig withZone(@Nullable String newZone) {
    return new NodeConfig(
        id, role, address, apiAddress, httpAddress, dataDirectory, group, listenHost, newZone);
  }

  /**
   * Returns the name that nodes share if they may fail together. Without zones, each host is one.
   */
  public String getZoneOrHost() {
    return zone == null ? getHost() : zone;
  }

  /** Returns the address to bind for {@code advertisedAddress}, one of {@link #getAddresses}. */
  public String toListenAddress(String advertisedAddress) {
    return listenHost == null
        ? advertisedAddress
        : new HostPort(listenHost, HostPort.parse(advertisedAddress).port()).toString();
  }

  /** Returns every address that the node binds. */
  public List<String> getListenAddresses() {
    return getAddresses().stream().map(this::toListenAddress).toList();
  }

  /** Returns every advertised address, to which other nodes and clients connect. */
  public List<String> getAddresses() {
    return Stream.of(address, apiAddress, httpAddress).filter(Objects::nonNull).toList();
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
