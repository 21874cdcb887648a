package io.ecstream.server.node;

import io.ecstream.config.ClusterConfig;
import io.ecstream.config.NodeConfig;
import io.ecstream.config.NodeRole;
import io.ecstream.server.transport.NettyNetwork;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Applies a changed processor list to a source or sink. Nodes reload at different times, so each
 * connects before any sink uses a processor, and disconnects long after the last has stopped using
 * it. A longer skew costs hedges, never a result: a piece that is not delivered is an erasure.
 */
@SuppressWarnings("FutureReturnValueIgnored")
final class ProcessorReloader {
  private static final long CHECK_PERIOD_MILLIS = 500;
  private static final long ACTIVATION_DELAY_MILLIS = 2_000;
  private static final long DISCONNECT_DELAY_MILLIS = 30_000;

  private final ScheduledExecutorService scheduler =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("config-reloader").daemon().factory());
  private final NettyNetwork network;
  private final Consumer<ClusterConfig> activation;
  private @Nullable Future<?> pendingDisconnect;

  /** {@code activation} receives each new configuration when its processors may be used. */
  ProcessorReloader(NettyNetwork network, Consumer<ClusterConfig> activation) {
    this.network = network;
    this.activation = activation;
  }

  void startWatching(ProcessorListWatcher watcher) {
    scheduler.scheduleWithFixedDelay(
        () -> watcher.findChange().ifPresent(this::applyConfig),
        0,
        CHECK_PERIOD_MILLIS,
        TimeUnit.MILLISECONDS);
  }

  private void applyConfig(ClusterConfig config) {
    List<NodeConfig> processors = config.getNodes(NodeRole.PROCESSOR);
    processors.forEach(network::dialPeer);
    scheduler.schedule(
        () -> activation.accept(config), ACTIVATION_DELAY_MILLIS, TimeUnit.MILLISECONDS);
    if (pendingDisconnect != null) {
      pendingDisconnect.cancel(false);
    }
    pendingDisconnect =
        scheduler.schedule(
            () -> network.retainPeers(config.nodes()),
            DISCONNECT_DELAY_MILLIS,
            TimeUnit.MILLISECONDS);
  }
}
