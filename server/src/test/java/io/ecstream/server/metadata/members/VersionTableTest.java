package io.ecstream.server.metadata.members;

import static io.ecstream.server.metadata.MetadataDriver.assertFailure;
import static io.ecstream.server.metadata.MetadataDriver.getResponse;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ecstream.protocol.v1.ChangeMembersRequest;
import io.ecstream.protocol.v1.CreateSubscriptionRequest;
import io.ecstream.protocol.v1.FinalizeUpgradeResponse;
import io.ecstream.protocol.v1.Member;
import io.ecstream.server.metadata.MetadataDriver;
import io.ecstream.server.metadata.MetadataState;
import io.ecstream.server.metadata.command.Outcome;
import io.ecstream.server.metadata.replica.VersionReporter;
import io.ecstream.server.runtime.ClusterVersion;
import io.ecstream.server.runtime.FatalNodeException;
import io.ecstream.server.wire.Checkpoint;
import io.ecstream.server.wire.ClusterDefinition;
import io.ecstream.server.wire.Command;
import io.ecstream.server.wire.FinalizeVersion;
import io.ecstream.server.wire.MetadataSnapshot;
import io.ecstream.server.wire.OpenSession;
import io.ecstream.server.wire.Proposal;
import io.ecstream.server.wire.ReportSinkProgress;
import io.ecstream.server.wire.VersionCheck;
import io.ecstream.server.wire.VersionReport;
import io.grpc.Status;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** This build applies the log, so it stops wherever a later build would raise the version. */
class VersionTableTest {
  private static final int CURRENT = ClusterVersion.SUPPORTED.max();
  private static final int NEXT = CURRENT + 1;
  private static final long TOKEN = 7;
  private static final List<String> CONTROLLER_IDS = List.of("controller-0", "controller-1");
  private static final List<Member> MEMBERS =
      List.of(
          createMember("source-0", "a:1"),
          createMember("source-1", "b:1"),
          createMember("sink-0", "a:2"),
          createMember("sink-1", "a:3"));
  private static final List<String> NODE_IDS =
      Stream.concat(CONTROLLER_IDS.stream(), MEMBERS.stream().map(Member::getId)).toList();

  private final MetadataDriver driver = new MetadataDriver();

  @Test
  void aSessionRaisesTheVersionOnlyUpTo5() {
    openSessions(4);
    assertThat(driver.state.getClusterVersion()).isEqualTo(4);

    openSession("sink-0", NEXT);

    driver.restoreFromSnapshot();
    assertThat(driver.state.getClusterVersion()).isEqualTo(ClusterVersion.V5);
  }

  @Test
  void ignoresTheSessionOfABuildWithoutTheVersion() {
    openSessions(CURRENT);

    openSession("sink-0", CURRENT - 1);

    assertThat(driver.state.getSession("sink-0").getIncarnation()).isEqualTo(1);
  }

  @Test
  void stopsAtTheCommandThatCommitsALaterVersion() {
    openCheckAndReport(NODE_IDS);
    driver.restoreFromSnapshot();
    assertThat(driver.state.getVersions().findTargetVersion()).isEqualTo(NEXT);

    assertThatThrownBy(() -> finalizeVersion(NEXT))
        .isInstanceOf(FatalNodeException.class)
        .hasMessageContaining("finalized at cluster version " + NEXT);
  }

  @Test
  void stopsAtTheSnapshotOrFirstSessionOfALaterVersion() {
    MetadataSnapshot.Builder snapshot = MetadataSnapshot.newBuilder();
    snapshot.getDefinitionBuilder().setFormatVersion(NEXT);

    assertThatThrownBy(() -> MetadataState.fromSnapshot(snapshot.build()))
        .isInstanceOf(FatalNodeException.class);
    assertThatThrownBy(() -> openSession("sink-0", NEXT)).isInstanceOf(FatalNodeException.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {"controller-1", "source-1", "sink-1"})
  void refusesWithoutTheReportOf(String nodeId) {
    openCheckAndReport(NODE_IDS.stream().filter(id -> !id.equals(nodeId)).toList());
    // The answer to an earlier check says nothing about the running process.
    reportVersion(nodeId, TOKEN - 1, NEXT);

    assertThat(driver.state.getVersions().listMissingIds()).containsExactly(nodeId);
    assertRefused(nodeId + " does not answer");
  }

  @Test
  void refusesAfterTheRollbackOfASourceThatHasReported() {
    openCheckAndReport(NODE_IDS);

    openSession("source-1", CURRENT);
    reportVersion("source-1", TOKEN, NEXT);

    assertRefused("source-1 supports only up to " + CURRENT);
  }

  @Test
  void refusesAfterTheRollbackOfAControllerThatHasReported() {
    openCheckAndReport(NODE_IDS);
    VersionReporter reporter = new VersionReporter("controller-0", driver.state::applyProposal);

    reporter.poll(driver.state, 0);
    reportVersion("controller-0", TOKEN, NEXT);

    assertThat(driver.state.getVersions().findDueReport("controller-0")).isEmpty();
    assertRefused("controller-0 supports only up to " + CURRENT);
  }

  @Test
  void refusesWithoutAMemberThatWasAddedDuringTheCheck() {
    openCheckAndReport(NODE_IDS);

    addMember(createMember("source-2", "c:1"));

    assertRefused("source-2 does not answer");
  }

  @Test
  void finalizingTheCommittedVersionChangesNothing() {
    openSessions(CURRENT);

    FinalizeUpgradeResponse response =
        getResponse(finalizeVersion(CURRENT), FinalizeUpgradeResponse.class);

    assertThat(response.getPreviousVersion()).isEqualTo(CURRENT);
    assertThat(response.getVersion()).isEqualTo(CURRENT);
  }

  @ParameterizedTest
  @CsvSource({"4, 1", "5, 0"})
  void twoSinksOnOneHostReleasePayloadOnlyBeforeVersion5(int version, long expectedOffset) {
    openSessions(version);
    driver.applyCommand(
        Command.newBuilder()
            .setCreateSubscription(CreateSubscriptionRequest.newBuilder().setName("default")));
    driver.openProducer("producer", 0);
    driver.commitRanges(MetadataDriver.createRange("producer", 1, 0, 0));

    for (String sinkId : List.of("sink-0", "sink-1")) {
      driver.applyCommand(
          sinkId,
          Command.newBuilder()
              .setReportSinkProgress(
                  ReportSinkProgress.newBuilder()
                      .setSyncedOffset(1)
                      .setCheckpoint(Checkpoint.newBuilder().setNextBatch(1).setNextOffset(1))));
    }

    assertThat(driver.state.getOrder().getCheckpoint().getNextOffset()).isEqualTo(expectedOffset);
  }

  /** Release 0.4.0 stores the zone of a newer client's request as an unknown field. */
  @ParameterizedTest
  @CsvSource({"4, ''", "5, east"})
  void readsTheZoneOfAMemberOnlyFromVersion5(int version, String expectedZone) {
    openSessions(version);

    addMember(createMember("source-2", "c:1").toBuilder().setZone("east").build());
    MetadataSnapshot.Builder snapshot = driver.state.toSnapshot().toBuilder();
    assertThat(snapshot.getMembership().getMembers(4).getZone()).isEqualTo(expectedZone);

    snapshot.getMembershipBuilder().getMembersBuilder(4).setZone("east");
    assertThat(MetadataState.fromSnapshot(snapshot.build()).toSnapshot())
        .isEqualTo(driver.state.toSnapshot());
  }

  private void assertRefused(String expectedProblem) {
    assertFailure(finalizeVersion(NEXT), Status.Code.OUT_OF_RANGE, "but " + expectedProblem);
    assertThat(driver.state.getClusterVersion()).isEqualTo(CURRENT);
    // The refusal has ended the check.
    assertFailure(finalizeVersion(NEXT), Status.Code.UNAVAILABLE, "repeat the call");
  }

  private void openCheckAndReport(List<String> nodeIds) {
    openSessions(CURRENT);
    driver.applyCommand(
        Command.newBuilder()
            .setOpenVersionCheck(
                VersionCheck.newBuilder().setToken(TOKEN).addAllControllerIds(CONTROLLER_IDS)));
    nodeIds.forEach(nodeId -> reportVersion(nodeId, TOKEN, NEXT));
  }

  private void reportVersion(String nodeId, long token, int maxVersion) {
    applyProposal(
        Proposal.newBuilder()
            .setNodeId(nodeId)
            .setVersionReport(
                VersionReport.newBuilder().setCheckToken(token).setMaxVersion(maxVersion)));
  }

  private Outcome finalizeVersion(int version) {
    return driver.applyCommand(
        Command.newBuilder().setFinalizeVersion(FinalizeVersion.newBuilder().setVersion(version)));
  }

  private void addMember(Member member) {
    Command.Builder command =
        Command.newBuilder()
            .setChangeMembers(ChangeMembersRequest.newBuilder().addAddedMembers(member));
    assertThat(driver.applyCommand(command)).isEqualTo(Outcome.APPLIED);
  }

  private void openSessions(int maxVersion) {
    MEMBERS.forEach(member -> openSession(member.getId(), maxVersion));
  }

  private void openSession(String nodeId, int maxVersion) {
    applyProposal(
        Proposal.newBuilder()
            .setNodeId(nodeId)
            .setOpenSession(
                OpenSession.newBuilder()
                    .setExpectedIncarnation(driver.state.getSession(nodeId).getIncarnation())
                    .setDefinition(
                        ClusterDefinition.newBuilder()
                            .setFormatVersion(maxVersion)
                            .addAllSinkIds(List.of("sink-0", "sink-1")))
                    .addAllMembers(MEMBERS)));
  }

  private void applyProposal(Proposal.Builder proposal) {
    driver.state.applyProposal(proposal.build().toByteString());
  }

  private static Member createMember(String nodeId, String address) {
    return Member.newBuilder()
        .setId(nodeId)
        .setRole(nodeId.startsWith("sink") ? Member.Role.ROLE_SINK : Member.Role.ROLE_SOURCE)
        .setState(Member.State.STATE_ACTIVE)
        .setAddress(address)
        .setApiAddress(address + "0")
        .build();
  }
}
