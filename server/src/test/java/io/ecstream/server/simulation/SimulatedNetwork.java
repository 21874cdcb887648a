package io.ecstream.server.simulation;

import com.google.common.collect.EnumMultiset;
import com.google.common.collect.ImmutableMultiset;
import com.google.common.collect.Multiset;
import io.ecstream.server.runtime.Network;
import io.ecstream.server.wire.NodeMessage;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.random.RandomGenerator;

/** Carries messages between nodes, with loss, delay, reordering, duplication and partitions. */
public final class SimulatedNetwork {
  /**
   * The probabilities of what happens to a message.
   *
   * @param maxExtraDelayNanos the longest delay of a message that is delayed
   */
  record Conditions(
      double lossProbability,
      double duplicationProbability,
      double delayProbability,
      long maxExtraDelayNanos) {
    static final Conditions HEALTHY = new Conditions(0, 0, 0, 1);
  }

  private static final long MIN_LATENCY_NANOS = 30_000;
  private static final long MAX_LATENCY_NANOS = 400_000;
  private static final long RETRANSMISSION_TIMEOUT_NANOS = 200_000_000;

  /** The kinds that are large in production; the simulation's micro-batches are small. */
  private static final Set<NodeMessage.KindCase> BULK_KINDS =
      EnumSet.of(
          NodeMessage.KindCase.STORE_RECORD,
          NodeMessage.KindCase.MANIFESTS,
          NodeMessage.KindCase.RESULT_SHIPMENT,
          NodeMessage.KindCase.FETCHED_RESULTS);

  private final Scheduler scheduler;
  private final RandomGenerator random;
  private final Map<String, BiConsumer<String, NodeMessage>> receivers = new HashMap<>();

  /** Each blocks the traffic from a sender to a receiver, in that direction only. */
  private final List<BiPredicate<String, String>> partitions = new ArrayList<>();

  /** Whether a partition resets connections, or drops packets silently. */
  private boolean closesBlockedConnections;

  private final Map<NodeMessage.KindCase, Long> bytesPerSecondByKind = new HashMap<>();

  /** When each sender's link has carried the bandwidth-limited messages so far. */
  private final Map<String, Long> idleNanosBySender = new HashMap<>();

  private final Map<String, Integer> manifestCountsBySink = new HashMap<>();
  private final Multiset<NodeMessage.KindCase> sentKinds =
      EnumMultiset.create(NodeMessage.KindCase.class);

  /** The next send of each of these kinds fails. */
  private final List<NodeMessage.KindCase> refusedKinds = new ArrayList<>();

  /** The next message of each of these kinds is lost. */
  private final List<NodeMessage.KindCase> lostKinds = new ArrayList<>();

  private final List<Bottleneck> bottlenecks = new ArrayList<>();
  private final Map<List<String>, Long> stallEndNanosByLink = new HashMap<>();
  private BiPredicate<String, String> stallingRoute = (_, _) -> false;
  private double stallProbability;
  private long propagationDelayNanos;
  private BiPredicate<String, String> delayedRoute = (_, _) -> false;
  private long routeDelayNanos;
  private Conditions conditions = Conditions.HEALTHY;

  public SimulatedNetwork(Scheduler scheduler, RandomGenerator random) {
    this.scheduler = scheduler;
    this.random = random;
    closesBlockedConnections = random.nextInt(4) == 0;
  }

  /** Returns the network as node {@code senderId} sees it. */
  public Network getEndpoint(String senderId) {
    return new Network() {
      @Override
      public boolean send(String receiverId, NodeMessage message) {
        if (!isConnected(receiverId) || refusedKinds.remove(message.getKindCase())) {
          return false;
        }
        Bottleneck.Connection connection =
            new Bottleneck.Connection(
                senderId, receiverId, BULK_KINDS.contains(message.getKindCase()));
        for (Bottleneck bottleneck : bottlenecks) {
          if (bottleneck.carriesConnection(connection)) {
            return bottleneck.offerMessage(
                connection,
                message.getSerializedSize(),
                () -> transmitMessage(senderId, receiverId, message));
          }
        }
        transmitMessage(senderId, receiverId, message);
        if (drawEvent(conditions.duplicationProbability())) {
          transmitMessage(senderId, receiverId, message);
        }
        return true;
      }

      @Override
      public boolean isConnected(String receiverId) {
        return receivers.containsKey(receiverId)
            && (!closesBlockedConnections || isReachable(senderId, receiverId));
      }
    };
  }

  /** Makes a partition close its connections, as the transport's heartbeat timeout does. */
  void closeBlockedConnections() {
    closesBlockedConnections = true;
  }

  void attachNode(String nodeId, BiConsumer<String, NodeMessage> receiver) {
    receivers.put(nodeId, receiver);
  }

  void detachNode(String nodeId) {
    receivers.remove(nodeId);
  }

  void setConditions(Conditions conditions) {
    this.conditions = conditions;
  }

  /** Adds {@code delayNanos} to the latency of every message, including those of clients. */
  void setPropagationDelayNanos(long delayNanos) {
    propagationDelayNanos = delayNanos;
  }

  /** Adds {@code delayNanos} to the latency of the messages between nodes on {@code route}. */
  void setRouteDelay(BiPredicate<String, String> route, long delayNanos) {
    delayedRoute = route;
    routeDelayNanos = delayNanos;
  }

  /** Makes {@code send} return false for the next message of {@code kind}, as a full queue does. */
  void refuseNextSend(NodeMessage.KindCase kind) {
    refusedKinds.add(kind);
  }

  void loseNextMessage(NodeMessage.KindCase kind) {
    lostKinds.add(kind);
  }

  /** Limits how fast each node sends the messages of one kind. */
  void limitBandwidth(NodeMessage.KindCase kind, long bytesPerSecond) {
    bytesPerSecondByKind.put(kind, bytesPerSecond);
  }

  /**
   * With {@code probability}, a message on {@code route} blocks its link until a retransmission.
   */
  void setRetransmissionStalls(BiPredicate<String, String> route, double probability) {
    stallingRoute = route;
    stallProbability = probability;
  }

  /** Each dispatch of a micro-batch sends one manifest to each responsive sink of its pair. */
  int countSentManifests(String sinkId) {
    return manifestCountsBySink.getOrDefault(sinkId, 0);
  }

  /** Returns the kinds of the messages between different nodes since the last call. */
  Multiset<NodeMessage.KindCase> takeSentKinds() {
    Multiset<NodeMessage.KindCase> kinds = ImmutableMultiset.copyOf(sentKinds);
    sentKinds.clear();
    return kinds;
  }

  /** Returns the undo action. A message passes only the first bottleneck on its route. */
  Runnable addBottleneck(Bottleneck bottleneck) {
    bottlenecks.add(bottleneck);
    return () -> bottlenecks.remove(bottleneck);
  }

  /** Blocks the directed links that {@code partition} accepts, and returns the undo action. */
  Runnable addPartition(BiPredicate<String, String> partition) {
    partitions.add(partition);
    return () -> partitions.remove(partition);
  }

  boolean isReachable(String senderId, String receiverId) {
    if (!senderId.equals(receiverId)) {
      for (BiPredicate<String, String> partition : partitions) {
        if (partition.test(senderId, receiverId)) {
          return false;
        }
      }
    }
    return true;
  }

  boolean drawLoss() {
    return drawEvent(conditions.lossProbability());
  }

  long drawLatencyNanos() {
    long extraNanos =
        drawEvent(conditions.delayProbability())
            ? random.nextLong(conditions.maxExtraDelayNanos())
            : 0;
    return random.nextLong(MIN_LATENCY_NANOS, MAX_LATENCY_NANOS)
        + propagationDelayNanos
        + extraNanos;
  }

  /** A delayed message may reach a later process of the receiver than the one it was sent to. */
  private void transmitMessage(String senderId, String receiverId, NodeMessage message) {
    if (!senderId.equals(receiverId)) {
      sentKinds.add(message.getKindCase());
    }
    if (message.hasManifests()) {
      manifestCountsBySink.merge(
          receiverId, message.getManifests().getManifestsCount(), Integer::sum);
    }
    if (!isReachable(senderId, receiverId)
        || lostKinds.remove(message.getKindCase())
        || drawLoss()) {
      return;
    }
    scheduler.schedule(
        drawLatencyNanos()
            + (delayedRoute.test(senderId, receiverId) ? routeDelayNanos : 0)
            + drawQueueingNanos(senderId, message)
            + drawStallNanos(senderId, receiverId),
        () -> {
          BiConsumer<String, NodeMessage> receiver = receivers.get(receiverId);
          if (receiver != null) {
            receiver.accept(senderId, message);
          }
        });
  }

  /** Connections share a link unevenly, so a message may overtake those queued before it. */
  private long drawQueueingNanos(String senderId, NodeMessage message) {
    Long bytesPerSecond = bytesPerSecondByKind.get(message.getKindCase());
    if (bytesPerSecond == null) {
      return 0;
    }
    long nowNanos = scheduler.getNowNanos();
    long queueingNanos =
        Math.max(0, idleNanosBySender.getOrDefault(senderId, nowNanos) - nowNanos)
            + message.getSerializedSize() * 1_000_000_000L / bytesPerSecond;
    idleNanosBySender.put(senderId, nowNanos + queueingNanos);
    return (long) (queueingNanos * random.nextDouble(0.8, 1.2));
  }

  private long drawStallNanos(String senderId, String receiverId) {
    if (!stallingRoute.test(senderId, receiverId) || senderId.equals(receiverId)) {
      return 0;
    }
    List<String> link = List.of(senderId, receiverId);
    long nowNanos = scheduler.getNowNanos();
    if (stallEndNanosByLink.getOrDefault(link, 0L) <= nowNanos && drawEvent(stallProbability)) {
      stallEndNanosByLink.put(link, nowNanos + RETRANSMISSION_TIMEOUT_NANOS);
    }
    return Math.max(0, stallEndNanosByLink.getOrDefault(link, 0L) - nowNanos);
  }

  private boolean drawEvent(double probability) {
    return probability > 0 && random.nextDouble() < probability;
  }
}
