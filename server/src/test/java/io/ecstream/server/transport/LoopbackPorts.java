package io.ecstream.server.transport;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.BindException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;

/**
 * Allocates TCP ports that stay free until a test binds them. They lie below the ephemeral range
 * and the ports of local clusters. A JVM excludes other test JVMs from a port by keeping the UDP
 * port with the same number bound until it exits.
 */
public final class LoopbackPorts {
  private static final List<DatagramSocket> RESERVATIONS = new ArrayList<>();
  private static int nextPort = 10_000;

  private LoopbackPorts() {}

  public static synchronized String allocateAddress() {
    while (true) {
      int port = nextPort++;
      try {
        RESERVATIONS.add(new DatagramSocket(port, InetAddress.getLoopbackAddress()));
        new ServerSocket(port, 1, InetAddress.getLoopbackAddress()).close();
        return "127.0.0.1:" + RESERVATIONS.getLast().getLocalPort();
      } catch (BindException inUse) {
        // Try the next port.
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
