package io.ecstream.server.simulation;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiPredicate;

/** Starts faults under which a node still works, but slowly. */
record GrayFaults(SimulatedCluster cluster) {
  static final long MAX_QUEUED_BYTES = 1 << 20;

  /** Limits the total traffic between the senders and receivers that {@code route} accepts. */
  Fault limitLink(BiPredicate<String, String> route, long bytesPerSecond) {
    return addBottleneck(route, bytesPerSecond, false);
  }

  /**
   * Like {@link #limitLink}, but small messages wait behind the large ones of other connections.
   */
  Fault limitLinkWithSharedQueue(BiPredicate<String, String> route, long bytesPerSecond) {
    return addBottleneck(route, bytesPerSecond, true);
  }

  private Fault addBottleneck(
      BiPredicate<String, String> route, long bytesPerSecond, boolean hasSharedQueue) {
    return new Fault(
        "limit a link to " + bytesPerSecond + " bytes/s",
        cluster.network.addBottleneck(
            new Bottleneck(
                cluster.scheduler, route, bytesPerSecond, MAX_QUEUED_BYTES, hasSharedQueue)));
  }

  Fault delayDisk(SimulatedNode node, Duration delay) {
    SimulatedProcess process = node.findInstance().orElseThrow().process();
    process.setDiskDelayNanos(delay.toNanos());
    return new Fault(
        "delay the disk of " + node + " by " + delay, () -> process.setDiskDelayNanos(0));
  }

  /** Pauses and resumes {@code node} in turn, for 0.5 to 1.5 times the mean durations. */
  Fault pauseInDutyCycle(SimulatedNode node, Duration meanPause, Duration meanRun) {
    SimulatedProcess process = node.findInstance().orElseThrow().process();
    AtomicBoolean isActive = new AtomicBoolean(true);
    togglePause(process, isActive, meanRun, meanPause);
    return new Fault(
        "pause " + node + " in a duty cycle",
        () -> {
          isActive.set(false);
          process.setPaused(false);
        });
  }

  private void togglePause(
      SimulatedProcess process, AtomicBoolean isActive, Duration delay, Duration nextDelay) {
    cluster.scheduler.schedule(
        (long) (delay.toNanos() * cluster.random.nextDouble(0.5, 1.5)),
        () -> {
          if (isActive.get()) {
            process.setPaused(process.isRunning());
            togglePause(process, isActive, nextDelay, delay);
          }
        });
  }
}
