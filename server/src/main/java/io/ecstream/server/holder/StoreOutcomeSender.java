package io.ecstream.server.holder;

import static io.ecstream.server.runtime.Timeouts.STORE_OUTCOME_RETRY_INTERVAL_NANOS;
import static io.ecstream.server.runtime.Timeouts.STORE_OUTCOME_RETRY_TIMEOUT_NANOS;

import io.ecstream.server.runtime.Environment;
import io.ecstream.server.runtime.Interval;
import io.ecstream.server.wire.NodeMessage;
import io.ecstream.server.wire.RecordId;
import io.ecstream.server.wire.StoreOutcome;
import java.util.ArrayList;
import java.util.List;

/**
 * Sends {@link StoreOutcome} messages, and retries the sends that the network refuses. A source
 * commits its records in order, so one missing outcome delays all of its acknowledgements.
 */
final class StoreOutcomeSender {

  private record RefusedSend(String nodeId, NodeMessage message, long startNanos) {}

  private final Environment environment;
  private final List<RefusedSend> refusedSends = new ArrayList<>();
  private final Interval retryInterval = Interval.ofNanos(STORE_OUTCOME_RETRY_INTERVAL_NANOS);

  StoreOutcomeSender(Environment environment) {
    this.environment = environment;
  }

  void sendOutcome(String nodeId, RecordId id, boolean isSynced) {
    NodeMessage message =
        NodeMessage.newBuilder()
            .setStoreOutcome(StoreOutcome.newBuilder().setId(id).setIsSynced(isSynced))
            .build();
    if (!environment.getNetwork().send(nodeId, message)) {
      refusedSends.add(new RefusedSend(nodeId, message, environment.getNanoTime()));
    }
  }

  void poll(long nowNanos) {
    if (retryInterval.tryRestart(nowNanos)) {
      refusedSends.removeIf(
          send ->
              nowNanos - send.startNanos() > STORE_OUTCOME_RETRY_TIMEOUT_NANOS
                  || environment.getNetwork().send(send.nodeId(), send.message()));
    }
  }
}
