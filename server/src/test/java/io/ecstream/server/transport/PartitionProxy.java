package io.ecstream.server.transport;

import io.ecstream.config.HostPort;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Predicate;

/** A TCP proxy whose connections can go unresponsive without closing, as in a network partition. */
public final class PartitionProxy implements AutoCloseable {
  private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  private final List<Socket> sockets = new CopyOnWriteArrayList<>();
  private final HostPort target;
  private volatile int blackholedSocketCount;
  private volatile Predicate<ByteBuffer> isBlackholedRequest = request -> false;
  private volatile int minCorruptedReadBytes = Integer.MAX_VALUE;

  public PartitionProxy(String targetAddress) throws IOException {
    target = HostPort.parse(targetAddress);
    Thread.ofPlatform().daemon().start(this::acceptConnections);
  }

  public String getAddress() {
    return "127.0.0.1:" + listener.getLocalPort();
  }

  /** Existing connections forward nothing from now on; new ones work. */
  void blackholeConnections() {
    blackholedSocketCount = sockets.size();
  }

  /** A connection forwards no request from the first read that matches {@code predicate}. */
  public void blackholeRequests(Predicate<ByteBuffer> predicate) {
    isBlackholedRequest = predicate;
  }

  /** From now on, flips one bit in each read of at least {@code minReadBytes}. */
  void corruptReads(int minReadBytes) {
    minCorruptedReadBytes = minReadBytes;
  }

  private void acceptConnections() {
    try {
      while (true) {
        Socket client = listener.accept();
        Socket server = new Socket(target.host(), target.port());
        int socketIndex = sockets.size();
        sockets.addAll(List.of(client, server));
        Thread.ofPlatform().daemon().start(() -> forwardBytes(client, server, socketIndex));
        Thread.ofPlatform().daemon().start(() -> forwardBytes(server, client, socketIndex));
      }
    } catch (IOException closed) {
      // close() ends the proxy.
    }
  }

  private void forwardBytes(Socket input, Socket output, int socketIndex) {
    byte[] buffer = new byte[8192];
    boolean isClient = input.equals(sockets.get(socketIndex));
    try {
      int byteCount;
      while ((byteCount = input.getInputStream().read(buffer)) > 0
          && socketIndex >= blackholedSocketCount
          && !(isClient && isBlackholedRequest.test(ByteBuffer.wrap(buffer, 0, byteCount)))) {
        if (byteCount >= minCorruptedReadBytes) {
          // A read can hold several frames, and the first of them must not arrive intact.
          buffer[minCorruptedReadBytes / 2] ^= 1;
        }
        output.getOutputStream().write(buffer, 0, byteCount);
      }
    } catch (IOException closed) {
      // The other side stays open, which is the half-open connection under test.
    }
  }

  @Override
  public void close() throws IOException {
    listener.close();
    for (Socket socket : sockets) {
      socket.close();
    }
  }
}
