package io.ecstream.server.admin;

import static io.ecstream.server.runtime.Timeouts.VERSION_CHECK_TIMEOUT_NANOS;

import io.ecstream.config.ClusterConfig;
import io.ecstream.config.NodeConfig;
import io.ecstream.config.NodeRole;
import io.ecstream.protocol.v1.FinalizeUpgradeResponse;
import io.ecstream.server.membership.ClusterView;
import io.ecstream.server.metadata.command.Outcome;
import io.ecstream.server.metadata.members.VersionTable;
import io.ecstream.server.metadata.replica.MetadataReplica;
import io.ecstream.server.runtime.Environment;
import io.ecstream.server.runtime.Responder;
import io.ecstream.server.wire.Command;
import io.ecstream.server.wire.FinalizeVersion;
import io.ecstream.server.wire.VersionCheck;
import io.grpc.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * The call that finalizes an upgrade, by the steps of {@link VersionTable}. Concurrent calls share
 * the latest check. Every method runs on the role thread.
 */
public final class UpgradeRequests {
  /** A call that waits for the nodes' reports. */
  private record WaitingCall(Responder<FinalizeUpgradeResponse> responder, long startNanos) {}

  private final Environment environment;
  private final MetadataReplica replica;
  private final ClusterView view;
  private final List<WaitingCall> waitingCalls = new ArrayList<>();

  public UpgradeRequests(Environment environment, MetadataReplica replica, ClusterView view) {
    this.environment = environment;
    this.replica = replica;
    this.view = view;
  }

  public void finalizeUpgrade(Responder<FinalizeUpgradeResponse> responder) {
    VersionCheck.Builder check =
        VersionCheck.newBuilder()
            .setToken(environment.getRandom().nextLong() | 1)
            .addAllControllerIds(view.getConfig().getNodeIds(NodeRole.CONTROLLER));
    replica.submitCommand(
        Command.newBuilder().setOpenVersionCheck(check),
        outcome -> {
          if (outcome instanceof Outcome.Failed failed) {
            responder.fail(failed.status());
          } else {
            waitingCalls.add(new WaitingCall(responder, environment.getNanoTime()));
          }
        });
  }

  public void poll(long nowNanos) {
    while (!waitingCalls.isEmpty()
        && (isCheckComplete()
            || nowNanos - waitingCalls.getFirst().startNanos() > VERSION_CHECK_TIMEOUT_NANOS)) {
      Responder<FinalizeUpgradeResponse> responder = waitingCalls.removeFirst().responder();
      // Read before the barrier, after which another call may have replaced the check.
      int target = replica.getState().getVersions().findTargetVersion();
      if (target == 0) {
        responder.fail(VersionTable.INTERRUPTED);
      } else {
        CallGate.runUnlessCancelled(replica, responder, _ -> submitFinalization(target, responder));
      }
    }
  }

  /** A processor that has just restarted gets the same time to connect as a node to report. */
  private boolean isCheckComplete() {
    VersionTable versions = replica.getState().getVersions();
    return versions.listMissingIds().isEmpty()
        && findProcessorRefusal(versions.findTargetVersion()).isEmpty();
  }

  private void submitFinalization(int target, Responder<FinalizeUpgradeResponse> responder) {
    List<NodeConfig> outdated = listOutdatedProcessors(target);
    Optional<Status> refusal = findProcessorRefusal(target);
    if (refusal.isPresent()) {
      responder.fail(refusal.get());
      return;
    }
    List<String> outdatedIds = outdated.stream().map(NodeConfig::id).toList();
    Responder<FinalizeUpgradeResponse> extending =
        responder.convertResponse(
            response -> response.toBuilder().addAllOutdatedProcessorIds(outdatedIds).build());
    replica.submitCommand(
        Command.newBuilder().setFinalizeVersion(FinalizeVersion.newBuilder().setVersion(target)),
        outcome -> Outcome.completeCall(outcome, FinalizeUpgradeResponse.class, extending));
  }

  private List<NodeConfig> listOutdatedProcessors(int target) {
    return view.getConfig().getNodes(NodeRole.PROCESSOR).stream()
        .filter(
            node ->
                environment
                    .getNetwork()
                    .findSupportedVersions(node.id())
                    .filter(versions -> versions.max() < target)
                    .isPresent())
        .toList();
  }

  /** Refuses to exclude more processors of a group than its parity pieces replace. */
  private Optional<Status> findProcessorRefusal(int target) {
    if (target <= replica.getState().getClusterVersion()) {
      return Optional.empty();
    }
    ClusterConfig config = view.getConfig();
    // A processor that this sink cannot reach may run either release, and serve the other nodes.
    return config.getNodes(NodeRole.PROCESSOR).stream()
        .filter(
            node ->
                environment
                    .getNetwork()
                    .findSupportedVersions(node.id())
                    .filter(versions -> versions.max() >= target)
                    .isEmpty())
        .collect(
            Collectors.groupingBy(
                node -> Objects.requireNonNullElse(node.group(), 0),
                TreeMap::new,
                Collectors.mapping(NodeConfig::id, Collectors.toList())))
        .values()
        .stream()
        .filter(ids -> ids.size() > config.parityPieceCount())
        .findFirst()
        .map(
            ids ->
                Status.OUT_OF_RANGE.withDescription(
                    "nothing was changed: the processors %s do not support cluster version %d or are not connected to %s, and their group tolerates only %d failed; upgrade and start them first"
                        .formatted(
                            String.join(", ", ids),
                            target,
                            environment.getNodeId(),
                            config.parityPieceCount())));
  }
}
