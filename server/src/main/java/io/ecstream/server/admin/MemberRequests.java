package io.ecstream.server.admin;

import io.ecstream.config.ClusterConfig;
import io.ecstream.config.ClusterConfigValidator;
import io.ecstream.config.ConfigException;
import io.ecstream.config.Members;
import io.ecstream.config.NodeConfig;
import io.ecstream.protocol.v1.ActiveNodes;
import io.ecstream.protocol.v1.ChangeMembersRequest;
import io.ecstream.protocol.v1.Member;
import io.ecstream.protocol.v1.MemberList;
import io.ecstream.server.holder.InputLossDetector;
import io.ecstream.server.membership.ClusterView;
import io.ecstream.server.metadata.MemberDependencies;
import io.ecstream.server.metadata.MetadataState;
import io.ecstream.server.metadata.command.Outcome;
import io.ecstream.server.metadata.replica.MetadataReplica;
import io.ecstream.server.runtime.Environment;
import io.ecstream.server.runtime.Responder;
import io.ecstream.server.wire.Command;
import io.ecstream.server.wire.Membership;
import io.grpc.Status;
import java.util.ArrayList;
import java.util.List;

/** The calls that list and change the sources and sinks. Every method runs on the role thread. */
public final class MemberRequests {
  /** Bounds what one request adds to the metadata and to every node's connections. */
  private static final int MAX_CHANGED_COUNT = 256;

  private final Environment environment;
  private final MetadataReplica replica;
  private final ClusterView view;
  private final InputLossDetector lossDetector;

  public MemberRequests(
      Environment environment,
      MetadataReplica replica,
      ClusterView view,
      InputLossDetector lossDetector) {
    this.environment = environment;
    this.lossDetector = lossDetector;
    this.replica = replica;
    this.view = view;
  }

  public void listSinks(Responder<ActiveNodes> responder) {
    responder.respond(
        view.getActiveNodes().toBuilder()
            .setSenderTimeMillis(environment.getUnixTimeMillis())
            .build());
  }

  /** Fails while a removal waits for a cluster that has lost input, since it would never end. */
  public void listMembers(Responder<MemberList> responder) {
    replica.readCurrentState(
        responder::fail,
        state ->
            lossDetector
                .findLoss()
                .filter(_ -> hasBlockedRemoval(state))
                .ifPresentOrElse(
                    loss -> responder.fail(loss.toStatus()),
                    () -> responder.respond(describeMembers(state))));
  }

  public void changeMembers(ChangeMembersRequest request, Responder<MemberList> responder) {
    if (responder.validateRequest(() -> validateRequest(request))) {
      CallGate.runUnlessCancelled(
          replica, responder, state -> submitChange(request, state, responder));
    }
  }

  private void submitChange(
      ChangeMembersRequest request, MetadataState state, Responder<MemberList> responder) {
    ChangeMembersRequest.Builder change = request.toBuilder();
    if (request.getExpectedEpoch() == 0) {
      change.setExpectedEpoch(state.getMembers().getMembership().getEpoch());
    }
    replica.submitCommand(
        Command.newBuilder().setChangeMembers(change),
        outcome -> {
          if (!(outcome instanceof Outcome.Failed failed)) {
            responder.respond(describeMembers(replica.getState()));
          } else if (failed.status().getCode() == Status.Code.OUT_OF_RANGE
              && request.getExpectedEpoch() == 0) {
            changeMembers(request, responder);
          } else {
            responder.fail(failed.status());
          }
        });
  }

  /** Checks what does not depend on the log: the syntax, and conflicts with the file's nodes. */
  private void validateRequest(ChangeMembersRequest request) {
    int changedCount = request.getAddedMembersCount() + request.getRemovedIdsCount();
    if (changedCount > MAX_CHANGED_COUNT) {
      throw new IllegalArgumentException(
          "the request changes %d members; the limit is %d"
              .formatted(changedCount, MAX_CHANGED_COUNT));
    }
    ClusterConfig config = view.getConfig();
    List<NodeConfig> nodes = new ArrayList<>(config.nodes());
    nodes.removeIf(node -> Members.isMemberRole(node.role()));
    try {
      for (String nodeId : request.getRemovedIdsList()) {
        ClusterConfigValidator.validateId("node id", nodeId);
        if (nodes.stream().anyMatch(node -> node.id().equals(nodeId))) {
          throw new IllegalArgumentException("node %s is no source or sink".formatted(nodeId));
        }
      }
      request
          .getZonesMap()
          .values()
          .forEach(zone -> ClusterConfigValidator.validateId("zone", zone));
      for (Member member : request.getAddedMembersList()) {
        if (member.getRole() == Member.Role.UNRECOGNIZED) {
          throw new IllegalArgumentException(
              "node %s has the unknown role %d".formatted(member.getId(), member.getRoleValue()));
        }
        nodes.add(Members.toNode(member));
      }
      ClusterConfigValidator.validateNodes(config.withNodes(nodes));
    } catch (ConfigException e) {
      throw new IllegalArgumentException(e.getMessage(), e);
    }
  }

  private static boolean hasBlockedRemoval(MetadataState state) {
    return state.getMembers().getMembership().getMembersList().stream()
        .filter(member -> member.getState() == Member.State.STATE_LEAVING)
        .anyMatch(member -> MemberDependencies.findDependency(state, member.getId()).isPresent());
  }

  private static MemberList describeMembers(MetadataState state) {
    Membership membership = state.getMembers().getMembership();
    MemberList.Builder list =
        MemberList.newBuilder()
            .setEpoch(membership.getEpoch())
            .addAllMembers(membership.getMembersList())
            .addAllRemovedIds(membership.getRemovedIdsList());
    for (Member member : membership.getMembersList()) {
      String nodeId = member.getId();
      if (member.getState() == Member.State.STATE_LEAVING) {
        list.putWaitReasons(
            nodeId,
            MemberDependencies.findDependency(state, nodeId)
                .orElse(
                    "its clients are moving, or retained results lack two copies on other running nodes"));
      } else if (membership.getReadyIdsList().contains(nodeId)) {
        list.putWaitReasons(nodeId, "the other sink of its pair is not ready");
      } else if (member.getState() == Member.State.STATE_JOINING) {
        list.putWaitReasons(
            nodeId,
            state.getSession(nodeId).getIncarnation() == 0
                ? "it has not reached the controllers"
                : "it is not connected and current yet");
      }
    }
    return list.build();
  }
}
