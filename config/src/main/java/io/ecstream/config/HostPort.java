package io.ecstream.config;

import java.net.InetAddress;

/**
 * A parsed {@code host:port} address.
 *
 * @param host a name or an IP literal, without the brackets of an IPv6 address
 */
public record HostPort(String host, int port) {
  private static final int MAX_PORT = 65_535;

  public HostPort {
    if (host.isBlank() || port < 1 || port > MAX_PORT) {
      throw new IllegalArgumentException(
          "expected a host and a port from 1 to " + MAX_PORT + ", found " + host + ":" + port);
    }
  }

  public static HostPort parse(String address) {
    int separatorIndex = address.lastIndexOf(':');
    String host = address.substring(0, Math.max(separatorIndex, 0));
    if (host.startsWith("[") && host.endsWith("]")) {
      host = host.substring(1, host.length() - 1);
    }
    try {
      return new HostPort(host, Integer.parseInt(address.substring(separatorIndex + 1)));
    } catch (NumberFormatException e) {
      throw new IllegalArgumentException("expected host:port, found '" + address + "'", e);
    }
  }

  /** Returns whether the host is {@code localhost} or a loopback literal. Resolves no name. */
  public boolean isLoopback() {
    try {
      return host.equals("localhost") || InetAddress.ofLiteral(host).isLoopbackAddress();
    } catch (IllegalArgumentException notLiteral) {
      return false;
    }
  }

  @Override
  public String toString() {
    return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
  }
}
