package io.ecstream.config;

import java.net.InetAddress;
import java.net.URI;
import java.net.URISyntaxException;

/**
 * A parsed {@code host:port} address.
 *
 * @param host a name or an IP literal, without the brackets of an IPv6 address
 */
public record HostPort(String host, int port) {
  private static final int MAX_PORT = 65_535;

  public HostPort {
    host = stripBrackets(host);
    if (host.isBlank() || port < 1 || port > MAX_PORT) {
      throw new IllegalArgumentException(
          "expected a host and a port from 1 to " + MAX_PORT + ", found " + host + ":" + port);
    }
  }

  public static HostPort parse(String address) {
    int separatorIndex = address.lastIndexOf(':');
    String host = address.substring(0, Math.max(separatorIndex, 0));
    try {
      return new HostPort(host, Integer.parseInt(address.substring(separatorIndex + 1)));
    } catch (NumberFormatException e) {
      throw new IllegalArgumentException("expected host:port, found '" + address + "'", e);
    }
  }

  /** Returns {@code host} without the brackets that may enclose an IPv6 literal. */
  public static String stripBrackets(String host) {
    return host.startsWith("[") && host.endsWith("]") ? host.substring(1, host.length() - 1) : host;
  }

  /** Returns whether the host is an IP literal or a name that gRPC and TLS accept. */
  boolean hasStandardHost() {
    try {
      URI uri = new URI("//" + this);
      return uri.getPort() == port && uri.getUserInfo() == null;
    } catch (URISyntaxException e) {
      return false;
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
