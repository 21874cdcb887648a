package io.ecstream.server.consensus;

import io.ecstream.server.runtime.Network;
import io.ecstream.server.simulation.Scheduler;
import io.ecstream.server.wire.NodeMessage;
import io.ecstream.server.wire.WitnessReport;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/** The directed links of a {@link ControllerGroup}, each with a delay, jitter and loss. */
final class ControllerNetwork {
  /** A message takes {@code delay} plus up to {@code jitter}, so it may overtake another. */
  record Link(Duration delay, Duration jitter, double lossRatio) {
    static final Link HEALTHY = ofDelay(Duration.ofMillis(1));
    static final Link BLOCKED = new Link(HEALTHY.delay, HEALTHY.jitter, 1);

    static Link ofDelay(Duration delay) {
      return new Link(delay, Duration.ofNanos(200_000), 0);
    }
  }

  private final Scheduler scheduler;
  private final RandomGenerator random;
  private final Map<String, TestController> running;
  private final Map<List<String>, Link> links = new HashMap<>();
  private long fenceTerm;

  ControllerNetwork(
      Scheduler scheduler, RandomGenerator random, Map<String, TestController> running) {
    this.scheduler = scheduler;
    this.random = random;
    this.running = running;
  }

  /** Returns the highest fence that a controller has announced to a witness. */
  long getFenceTerm() {
    return fenceTerm;
  }

  void restartWitnesses() {
    fenceTerm = 0;
  }

  void setLink(String senderId, String receiverId, Link link) {
    links.put(List.of(senderId, receiverId), link);
  }

  void setOutput(String senderId, Link link) {
    ControllerGroup.CONTROLLER_IDS.forEach(receiverId -> setLink(senderId, receiverId, link));
  }

  void setInput(String receiverId, Link link) {
    ControllerGroup.CONTROLLER_IDS.forEach(senderId -> setLink(senderId, receiverId, link));
  }

  void setAllLinks(Link link) {
    ControllerGroup.CONTROLLER_IDS.forEach(senderId -> setOutput(senderId, link));
  }

  Network getEndpoint(String senderId) {
    return new Network() {
      @Override
      public boolean send(String receiverId, NodeMessage message) {
        if (message.hasCommitAnnouncement()) {
          fenceTerm = Math.max(fenceTerm, message.getCommitAnnouncement().getTerm());
          WitnessReport report = WitnessReport.newBuilder().setFenceTerm(fenceTerm).build();
          running.values().forEach(controller -> controller.recordWitness(receiverId, report));
          return true;
        }
        Link link = links.getOrDefault(List.of(senderId, receiverId), Link.HEALTHY);
        if (isConnected(receiverId) && random.nextDouble() >= link.lossRatio()) {
          scheduler.schedule(
              link.delay().toNanos() + random.nextLong(link.jitter().toNanos()),
              () -> deliverMessage(senderId, receiverId, message));
        }
        return isConnected(receiverId);
      }

      @Override
      public boolean isConnected(String receiverId) {
        return running.containsKey(receiverId);
      }
    };
  }

  private void deliverMessage(String senderId, String receiverId, NodeMessage message) {
    TestController receiver = running.get(receiverId);
    if (receiver != null) {
      receiver.handleMessage(senderId, message);
    }
  }
}
