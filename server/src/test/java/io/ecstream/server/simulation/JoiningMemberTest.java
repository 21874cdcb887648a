package io.ecstream.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.config.NodeRole;
import io.ecstream.protocol.v1.Member;
import io.ecstream.server.metadata.MetadataState;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A joining node becomes active exactly when it can work. */
final class JoiningMemberTest {
  private final ScriptedRun run = new ScriptedRun(1, ScriptedRun.createNodes(2), 5_000_000);
  private final MetadataState state = run.cluster.history.getState();
  private final MemberAdministrator administrator = new MemberAdministrator(run.cluster);

  @Test
  void aSourceJoinsWhileEveryOtherSourceIsDown() {
    run.finishInput();
    run.cluster.getNodes(NodeRole.SOURCE).forEach(SimulatedNode::crash);
    administrator.addNodes(NodeRole.SOURCE, 2, 1);
    run.runForMillis(5000);

    assertThat(List.of("source-2", "source-3")).allMatch(state.getMembers()::isActive);
  }

  @Test
  void aPairThatReceivesNothingFromTheSourcesGetsNoWork() {
    List<String> joiningIds = List.of("sink-2", "sink-3");
    run.finishInput();
    run.cluster.network.addPartition(
        (senderId, receiverId) -> senderId.startsWith("source") && joiningIds.contains(receiverId));
    administrator.addNodes(NodeRole.SINK, 2, 1);
    run.runForMillis(5000);

    assertThat(joiningIds)
        .allMatch(id -> state.getMembers().hasState(id, Member.State.STATE_JOINING));
  }
}
