package io.ecstream.server.simulation;

import io.ecstream.server.runtime.Responder;
import io.ecstream.server.runtime.ResponseStream;
import io.ecstream.server.runtime.Role;
import io.ecstream.server.simulation.SimulatedNode.Instance;
import io.grpc.Status;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * One gRPC call from a client to one process: ordered in each direction. A partition holds its
 * messages back, and a dead process is unresponsive, so that clients must rely on their timeouts.
 */
final class ClientCall<T> implements ResponseStream<T>, Responder<T> {
  /** The address of all clients in partitions. */
  static final String CLIENT_ID = "client";

  private static final long RETRANSMISSION_NANOS = 50_000_000;

  private final SimulatedCluster cluster;
  private final SimulatedNode node;
  private final Optional<Instance> instance;
  private final Consumer<T> responseHandler;
  private final Consumer<Status> closeHandler;
  private final Direction toServer;
  private final Direction toClient;
  private boolean isClosedAtServer;
  private boolean isCancelled;
  private boolean isClientReading = true;

  ClientCall(
      SimulatedCluster cluster,
      SimulatedNode node,
      Consumer<T> responseHandler,
      Consumer<Status> closeHandler) {
    this.cluster = cluster;
    this.responseHandler = responseHandler;
    this.closeHandler = closeHandler;
    this.node = node;
    instance = node.findInstance();
    toServer = new Direction(CLIENT_ID, node.config.id());
    toClient = new Direction(node.config.id(), CLIENT_ID);
  }

  /** Runs {@code handler} on the server's role thread, as the gRPC services do. */
  <R extends Role> void sendToServer(Class<R> roleType, Consumer<R> handler) {
    instance.ifPresent(
        server ->
            toServer.transmitMessage(
                () ->
                    server.process().execute(() -> handler.accept(roleType.cast(server.role())))));
  }

  /** Ignores further responses. Requests already sent may still arrive, even much later. */
  void cancel() {
    isCancelled = true;
    sendToServer(Role.class, role -> isClosedAtServer = true);
  }

  /** Returns whether a later process of the node runs, whose host resets the connection. */
  boolean isReset() {
    return node.findInstance().isPresent()
        && !node.findInstance().equals(instance)
        && cluster.network.isReachable(node.config.id(), CLIENT_ID);
  }

  void setClientReading(boolean isReading) {
    isClientReading = isReading;
  }

  @Override
  public boolean isReady() {
    return !isClosedAtServer && isClientReading;
  }

  @Override
  public boolean isClosed() {
    return isClosedAtServer;
  }

  @Override
  public int getMaxResponseBytes() {
    return cluster.maxResponseBytes;
  }

  @Override
  public void send(T response) {
    sendToClient(() -> responseHandler.accept(response));
  }

  @Override
  public void close(Status status) {
    sendToClient(() -> closeHandler.accept(status));
    isClosedAtServer = true;
  }

  @Override
  public void respond(T response) {
    send(response);
    isClosedAtServer = true;
  }

  @Override
  public void fail(Status status) {
    close(status);
  }

  @Override
  public boolean isCancelled() {
    return isClosedAtServer;
  }

  private void sendToClient(Runnable handler) {
    if (!isClosedAtServer && !isCancelled) {
      toClient.transmitMessage(
          () -> {
            if (!isCancelled) {
              handler.run();
            }
          });
    }
  }

  private final class Direction {
    private final String senderId;
    private final String receiverId;
    private final Queue<Runnable> deliveries = new ArrayDeque<>();

    Direction(String senderId, String receiverId) {
      this.senderId = senderId;
      this.receiverId = receiverId;
    }

    void transmitMessage(Runnable delivery) {
      deliveries.add(delivery);
      if (deliveries.size() == 1) {
        cluster.scheduler.schedule(cluster.network.drawLatencyNanos(), this::deliverMessages);
      }
    }

    private void deliverMessages() {
      if (!cluster.network.isReachable(senderId, receiverId) || cluster.network.drawLoss()) {
        cluster.scheduler.schedule(RETRANSMISSION_NANOS, this::deliverMessages);
        return;
      }
      while (!deliveries.isEmpty()) {
        deliveries.element().run();
        deliveries.remove();
      }
    }
  }
}
