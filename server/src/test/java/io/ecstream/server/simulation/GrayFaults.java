package io.ecstream.server.simulation;

import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiPredicate;
import java.util.random.RandomGenerator;

/** Starts faults under which a node still works, but slowly. */
record GrayFaults(SimulatedCluster cluster) {
  static final long MAX_QUEUED_BYTES = 1 << 20;

  private static final double MEAN_STALL_NANOS = 10e6;
  private static final double MAX_STALL_NANOS = 50e6;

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

  /**
   * Emulates CPU steal: pauses {@code node} at random times, for {@code stalledShare} of the time.
   * The pauses are exponential with a mean of 10 ms, and last at most 50 ms.
   */
  Fault stallRandomly(SimulatedNode node, double stalledShare) {
    SimulatedProcess process = node.findInstance().orElseThrow().process();
    AtomicBoolean isActive = new AtomicBoolean(true);
    toggleStall(process, isActive, stalledShare, new SplittableRandom(cluster.random.nextLong()));
    return new Fault(
        "stall " + node + " for a share of " + stalledShare,
        () -> {
          isActive.set(false);
          process.setPaused(false);
        });
  }

  private void toggleStall(
      SimulatedProcess process,
      AtomicBoolean isActive,
      double stalledShare,
      RandomGenerator random) {
    double durationNanos = MEAN_STALL_NANOS * random.nextExponential();
    cluster.scheduler.schedule(
        (long)
            (process.isRunning()
                ? durationNanos * (1 - stalledShare) / stalledShare
                : Math.min(durationNanos, MAX_STALL_NANOS)),
        () -> {
          if (isActive.get()) {
            process.setPaused(process.isRunning());
            toggleStall(process, isActive, stalledShare, random);
          }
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
