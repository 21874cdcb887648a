package io.ecstream.launcher;

import io.ecstream.config.HostPort;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;

/** Tries each IP address of a host name, where the JDK's sockets dial only the first. */
final class HostAddresses {
  private HostAddresses() {}

  /** Returns the only IP address of {@code address} without a probe, or else a listening one. */
  static InetSocketAddress selectAddress(HostPort address, int timeoutMillis) throws IOException {
    InetAddress[] candidates = InetAddress.getAllByName(address.host());
    return candidates.length == 1
        ? new InetSocketAddress(candidates[0], address.port())
        : findListener(address, timeoutMillis);
  }

  /**
   * Returns the first IP address of {@code address} that accepts a connection.
   *
   * @throws IOException the failure of the first address, if none does
   */
  static InetSocketAddress findListener(HostPort address, int timeoutMillis) throws IOException {
    List<IOException> failures = new ArrayList<>();
    for (InetAddress candidate : InetAddress.getAllByName(address.host())) {
      InetSocketAddress endpoint = new InetSocketAddress(candidate, address.port());
      try (Socket socket = new Socket(Proxy.NO_PROXY)) {
        socket.connect(endpoint, timeoutMillis);
        return endpoint;
      } catch (IOException e) {
        failures.add(e);
      }
    }
    throw failures.getFirst();
  }
}
