package io.ecstream.server.metadata;

import static io.ecstream.server.metadata.MetadataDriver.assertFailure;
import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.config.Members;
import io.ecstream.protocol.v1.ChangeMembersRequest;
import io.ecstream.protocol.v1.CreateSubscriptionRequest;
import io.ecstream.protocol.v1.Member;
import io.ecstream.protocol.v1.ProduceResponse;
import io.ecstream.server.metadata.command.LimitSets;
import io.ecstream.server.metadata.command.Outcome;
import io.ecstream.server.runtime.ClusterVersion;
import io.ecstream.server.wire.Checkpoint;
import io.ecstream.server.wire.ClusterDefinition;
import io.ecstream.server.wire.Command;
import io.ecstream.server.wire.CommandList;
import io.ecstream.server.wire.CommitRecord;
import io.ecstream.server.wire.MemberReport;
import io.ecstream.server.wire.Membership;
import io.ecstream.server.wire.MetadataSnapshot;
import io.ecstream.server.wire.OpenSession;
import io.ecstream.server.wire.Proposal;
import io.ecstream.server.wire.RecordReference;
import io.ecstream.server.wire.ReportSinkProgress;
import io.ecstream.server.wire.SessionState;
import io.ecstream.server.wire.Witness;
import io.ecstream.server.wire.WitnessList;
import io.ecstream.testing.ExpectedFailure;
import io.grpc.Status;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each node is on the host that the last character of its id names. */
class MemberChangesTest {
  private static final List<Member> MEMBERS =
      createMembers("source-a", "source-b", "source-c", "sink-a", "sink-b");

  private final MetadataDriver driver = new MetadataDriver();

  @Test
  void refusesAnInvalidChangeWhole() {
    openSessions();
    Membership before = getMembership();

    assertRefused(createRequest(createMembers("source-d", "sink-c")), "in pairs");
    assertRefused(createRequest(createMembers("source-d"), "sink-a"), "form a pair");
    assertRefused(
        createRequest(createMembers("source-d"), "source-a", "source-b"), "1 active sources");
    assertRefused(
        createRequest(createMembers("sink-c", "sink-d"), "sink-a", "sink-b"), "0 active sinks");
    assertRefused(
        createRequest(List.of(MEMBERS.getFirst().toBuilder().setId("other").build())),
        "address of node source-a");
    assertThat(getMembership()).isEqualTo(before);
  }

  /** A sink of an earlier release lists no epoch, and stores the request's unknown fields. */
  @Test
  void appliesAStoredChangeWhoseExpectedEpochIsZero() throws IOException {
    openSessions();
    Command.Builder command = createRequest(List.of(), "source-c");
    byte[] encodedField = {ChangeMembersRequest.EXPECTED_EPOCH_FIELD_NUMBER << 3, 0};
    command.getChangeMembersBuilder().mergeFrom(encodedField);

    assertThat(applyCommand("sink-a", command)).isEqualTo(Outcome.APPLIED);
    assertThat(driver.state.getMembers().isActive("source-c")).isFalse();
  }

  @Test
  void refusesADelayedAdditionOfAWithdrawnNode() {
    openSessions();
    applyCommand("sink-a", createRequest(List.of(), "source-d"));

    assertRefused(createRequest(createMembers("source-d")), "cannot be used again");
  }

  @Test
  void removesAWitnessOnlyOnceTwoHostsHaveAppliedTheChange() {
    openSessions();
    applyCommand("sink-a", createRequest(List.of(), "source-c"));

    reportRemovable("source-a", "source-c");
    reportRemovable("sink-a", "source-c");
    driver.restoreFromSnapshot();
    assertThat(getMembership().getWitnessListsList()).hasSize(2);
    assertThat(getMembership().getRemovedIdsList()).isEmpty();

    reportRemovable("sink-b", "source-c");
    assertThat(getMembership().getWitnessListsList()).hasSize(1);
    assertThat(getMembership().getRemovedIdsList()).containsExactly("source-c");
  }

  @Test
  void removesAWitnessOnceOneHostHasAppliedItsOwnConfirmation() {
    openSessions();
    applyCommand("sink-a", createRequest(List.of(), "source-c"));
    WitnessList list = driver.state.getMembers().getWitnessList();
    MemberReport.Builder report =
        MemberReport.newBuilder()
            .setAppliedEpoch(list.getEpoch())
            .setAppliedList(list)
            .addRemovableIds("source-c");

    applyCommand("sink-a", Command.newBuilder().setMemberReport(report));
    driver.restoreFromSnapshot();
    assertThat(getMembership().getConfirmedList()).isEqualTo(list);
    assertThat(getMembership().getWitnessListsList()).hasSize(2);
    assertThat(getMembership().getRemovedIdsList()).isEmpty();

    applyCommand(
        "sink-a", Command.newBuilder().setMemberReport(report.setConfirmedEpoch(list.getEpoch())));
    assertThat(getMembership().getWitnessListsList()).containsExactly(list);
    assertThat(getMembership().getRemovedIdsList()).containsExactly("source-c");
  }

  @Test
  void refusesTheSessionAndTheCopiesOfARemovedNode() {
    openSessions();
    driver.openProducer("producer", 0);
    applyCommand("sink-a", createRequest(List.of(), "source-c"));
    reportRemovable("sink-a", "source-c");
    reportRemovable("sink-b", "source-c");

    assertThat(tryOpenSession("source-c", MEMBERS, 3)).isFalse();
    CommitRecord.Builder commit =
        CommitRecord.newBuilder()
            .setRecord(
                RecordReference.newBuilder().addHolderIds("source-a").addHolderIds("source-c"))
            .addRanges(MetadataDriver.createRange("producer", 1, 0, 0))
            .setMaxBacklogBytes(Long.MAX_VALUE);
    ProduceResponse response =
        ((Outcome.RangeResponses)
                applyCommand("source-a", Command.newBuilder().setCommitRecord(commit)))
            .responses()
            .getFirst();
    assertThat(response.getMessage()).contains("has been removed");
  }

  @Test
  void takesOnlyTheProposersAddressFromALaterFile() {
    openSessions();
    List<Member> moved =
        createMembers("source-a", "source-b", "source-z").stream()
            .map(member -> member.toBuilder().setAddress("moved:1").build())
            .toList();

    assertThat(tryOpenSession("source-z", moved, 3)).isFalse();
    assertThat(tryOpenSession("source-a", moved, 3)).isTrue();
    assertThat(getMembership().getMembersList().subList(0, 2))
        .containsExactly(moved.getFirst(), MEMBERS.get(1));
    assertThat(getMembership().getMembersCount()).isEqualTo(MEMBERS.size());
  }

  @Test
  void namesTheMembersOfAnEarlierReleaseOnlyFromAFileWithOnePair() {
    tryOpenSession("source-a", List.of(), 2);

    List<Member> extended =
        createMembers("source-a", "source-b", "sink-c", "sink-d", "sink-a", "sink-b");
    assertThat(tryOpenSession("source-a", extended, 3)).isFalse();
    assertThat(tryOpenSession("source-a", MEMBERS, 3)).isTrue();
    assertThat(getMembership().getMembersList()).isEqualTo(MEMBERS);
  }

  @Test
  void releasesPayloadOnlyOnceTwoHostsHaveSyncedTheResults() {
    openSessions();
    commitEvent();

    reportSyncedEvent("source-a");
    assertThat(reportSyncedEvent("sink-a")).isFalse();
    assertThat(driver.state.areResultsSafe(1)).isFalse();
    assertThat(reportSyncedEvent("source-b")).isTrue();
  }

  @Test
  void acceptsResultsOnOneHostIfItHasEveryMember() {
    List<Member> members = createMembers("source-a", "source-2a", "sink-a", "sink-2a");
    members.forEach(member -> tryOpenSession(member.getId(), members, 3));
    commitEvent();

    assertThat(reportSyncedEvent("source-a")).isFalse();
    assertThat(reportSyncedEvent("sink-a")).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"4, true", "5, false"})
  void countsTwoSinksOfOneHostAsSeparateOnlyBeforeVersion5(int version, boolean isReleased) {
    List<Member> members = createMembers("source-a", "source-b", "sink-a", "sink-2a");
    members.forEach(member -> tryOpenSession(member.getId(), members, version));
    commitEvent();

    reportSyncedEvent("sink-a");
    assertThat(reportSyncedEvent("sink-2a")).isEqualTo(isReleased);
    assertThat(reportSyncedEvent("source-b")).isTrue();
  }

  @Test
  void reportsBeforeFormatVersion4KeepTheirEffect() {
    openSessions();
    commitEvent();
    driver.limits = LimitSets.createCurrent(1 << 30).toBuilder().clearCountsCopiesByHost().build();

    reportSyncedEvent("source-a");
    assertThat(reportSyncedEvent("sink-a")).isTrue();
  }

  @Test
  void labelsAllMembersInOneEpochAndStartsAWitnessList() {
    openSessions();
    long epoch = getMembership().getEpoch();

    tryOpenSession("sink-b", labelMembers(MEMBERS), 3);

    assertThat(getMembership().getEpoch()).isEqualTo(epoch + 1);
    assertThat(getMembership().getMembersList()).isEqualTo(labelMembers(MEMBERS));
    assertThat(driver.state.getMembers().listEarlierLists()).hasSize(1);
    assertThat(driver.state.getMembers().getWitnessList().getWitnessesList())
        .extracting(Witness::getZone)
        .containsExactly("zone-a", "zone-b", "zone-c", "zone-a", "zone-b");
  }

  @Test
  void keepsTheZonesAtAStartWithAnOlderFile() {
    openSessions();
    List<Member> moved = new ArrayList<>(labelMembers(MEMBERS));
    moved.set(2, moved.get(2).toBuilder().setAddress("new:1").setZone("zone-d").build());
    tryOpenSession("source-c", moved, 3);

    tryOpenSession("source-a", labelMembers(MEMBERS), 3);
    tryOpenSession("source-b", MEMBERS, 3);

    assertThat(getMembership().getMembersList()).isEqualTo(moved);
  }

  @Test
  void onlyARequestChangesWhichMembersShareAZone() {
    openLabelledCluster(MEMBERS);
    List<Member> corrected = new ArrayList<>(labelMembers(MEMBERS));
    corrected.set(0, corrected.getFirst().toBuilder().setZone("zone-c").build());
    assertThat(tryOpenSession("sink-b", corrected, ClusterVersion.V6)).isFalse();
    assertThat(driver.state.getSession("sink-b").getRefusal())
        .contains("source-a in 'zone-a'", "--record-zones");

    assertRefused(createZoneRequest(corrected.subList(1, 5)), "source-a has no zone");
    assertThat(applyCommand("sink-a", createZoneRequest(corrected))).isEqualTo(Outcome.APPLIED);

    assertThat(tryOpenSession("sink-b", labelMembers(MEMBERS), ClusterVersion.V6)).isFalse();
    assertThat(tryOpenSession("sink-b", corrected, ClusterVersion.V6)).isTrue();
    assertThat(getMembership().getMembersList()).isEqualTo(corrected);
    assertThat(applyCommand("sink-a", createZoneRequest(labelMembers(MEMBERS))))
        .isEqualTo(Outcome.APPLIED);
    assertThat(getMembership().getMembersList()).isEqualTo(labelMembers(MEMBERS));
  }

  @Test
  void onlyAFileWithEveryMemberRenamesZones() {
    openLabelledCluster(MEMBERS);
    List<Member> renamed = renameZones(labelMembers(MEMBERS), "eu-");

    assertThat(tryOpenSession("sink-b", renamed.subList(1, 5), ClusterVersion.V6)).isTrue();
    assertThat(tryOpenSession("sink-b", MEMBERS, ClusterVersion.V6)).isTrue();
    assertThat(getMembership().getMembersList()).isEqualTo(labelMembers(MEMBERS));

    assertThat(tryOpenSession("sink-b", moveFirstMember(renamed), ClusterVersion.V6)).isTrue();
    assertThat(getMembership().getMembersList()).isEqualTo(renamed);
  }

  @Test
  void aMovedMemberStartsOnlyWithTheRecordedNames() {
    openLabelledCluster(MEMBERS);
    List<Member> renamed = renameZones(labelMembers(MEMBERS), "eu-");
    tryOpenSession("source-a", renamed, ClusterVersion.V6);

    for (List<Member> outdated : List.of(labelMembers(MEMBERS).subList(0, 4), MEMBERS)) {
      assertThat(tryOpenSession("source-a", moveFirstMember(outdated), ClusterVersion.V6))
          .isFalse();
    }
    List<Member> moved = moveFirstMember(renamed);
    moved.set(0, moved.getFirst().toBuilder().setZone("eu-zone-d").build());
    assertThat(tryOpenSession("source-a", moved, ClusterVersion.V6)).isTrue();
    assertThat(getMembership().getMembersList()).isEqualTo(moved);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 5})
  void anOutdatedFileWithOtherHostNamesChangesNoZone(int renamedHostCount) {
    List<Member> outdated = new ArrayList<>(labelMembers(MEMBERS));
    for (int index = 0; index < renamedHostCount; index++) {
      Member member = outdated.get(index);
      outdated.set(index, member.toBuilder().setAddress("ip-" + member.getAddress()).build());
    }
    outdated.set(0, outdated.getFirst().toBuilder().setZone("zone-d").build());
    outdated.forEach(member -> tryOpenSession(member.getId(), outdated, ClusterVersion.V7));
    assertThat(getMembership().getMembersList()).isEqualTo(outdated);
    List<Member> corrected = new ArrayList<>(labelMembers(MEMBERS));
    corrected.set(0, corrected.getFirst().toBuilder().setZone("zone-c").build());
    assertThat(applyCommand("sink-a", createZoneRequest(corrected))).isEqualTo(Outcome.APPLIED);
    corrected.forEach(member -> tryOpenSession(member.getId(), corrected, ClusterVersion.V7));
    driver.restoreFromSnapshot();

    assertThat(tryOpenSession("source-a", outdated, ClusterVersion.V7)).isFalse();

    assertThat(getMembership().getMembersList()).isEqualTo(corrected);
    assertThat(driver.state.getSession("source-a").getRefusal()).contains("--record-zones");
  }

  @Test
  void aMemberReturnsToAFormerHostWithItsRecordedZone() {
    List<Member> original = labelMembers(MEMBERS);
    original.forEach(member -> tryOpenSession(member.getId(), original, ClusterVersion.V7));
    assertThat(tryOpenSession("source-a", moveFirstMember(original), ClusterVersion.V7)).isTrue();
    assertThat(tryOpenSession("source-a", original, ClusterVersion.V7)).isTrue();
    List<Member> moved = new ArrayList<>(original);
    moved.set(0, moved.getFirst().toBuilder().setAddress("third:1").setZone("zone-c").build());
    assertThat(tryOpenSession("source-a", moved, ClusterVersion.V7)).isTrue();
    assertThat(getMembership().getMembersList()).isEqualTo(moved);

    assertThat(tryOpenSession("source-a", original, ClusterVersion.V7)).isFalse();
    assertThat(driver.state.getSession("source-a").getRefusal())
        .contains("a copy of this file that has source-a on host third in zone 'zone-a'");
    assertThat(applyCommand("sink-a", createZoneRequest(original))).isEqualTo(Outcome.APPLIED);
    assertThat(tryOpenSession("source-a", original, ClusterVersion.V7)).isTrue();
    assertThat(getMembership().getMembersList()).isEqualTo(original);
  }

  @Test
  @ExpectedFailure("the log does not record the zone of a former host")
  void anOutdatedFileStartsNoMemberThatHasMovedIntoItsWrongZone() {
    List<Member> outdated = labelMembers(MEMBERS);
    outdated.forEach(member -> tryOpenSession(member.getId(), outdated, ClusterVersion.V7));
    List<Member> corrected = new ArrayList<>(outdated);
    corrected.set(0, corrected.getFirst().toBuilder().setZone("zone-c").build());
    applyCommand("sink-a", createZoneRequest(corrected));
    tryOpenSession("source-a", moveFirstMember(outdated), ClusterVersion.V7);

    assertThat(tryOpenSession("source-a", outdated, ClusterVersion.V7)).isFalse();
  }

  @Test
  void recordsNoFormerHostBeforeVersion7() {
    openLabelledCluster(MEMBERS);

    tryOpenSession("source-a", moveFirstMember(labelMembers(MEMBERS)), ClusterVersion.V6);

    assertThat(getMembership().getFormerHostsMap()).isEmpty();
  }

  @Test
  @ExpectedFailure("nothing shows that the file is newer than the restored log")
  void startsWithCorrectedZonesAfterTheRestoreOfAnEarlierBackup() {
    List<Member> original = labelMembers(MEMBERS);
    original.forEach(member -> tryOpenSession(member.getId(), original, ClusterVersion.V7));
    MetadataSnapshot backup = driver.state.toSnapshot();
    List<Member> corrected = new ArrayList<>(original);
    corrected.set(0, corrected.getFirst().toBuilder().setZone("zone-c").build());
    applyCommand("sink-a", createZoneRequest(corrected));

    driver.state = MetadataState.fromSnapshot(backup);

    assertThat(tryOpenSession("sink-a", corrected, ClusterVersion.V7)).isTrue();
  }

  @Test
  void refusesZonesThatPutAPairOfTheLogInOneZone() {
    List<Member> members =
        createMembers("source-b", "source-c", "sink-a", "sink-2a", "sink-b", "sink-c");
    members.forEach(member -> tryOpenSession(member.getId(), members, ClusterVersion.V6));
    List<Member> reordered = new ArrayList<>(labelMembers(members));
    Collections.swap(reordered, 3, 4);

    assertThat(tryOpenSession("source-b", reordered, ClusterVersion.V6)).isFalse();

    assertThat(driver.state.getSession("source-b").getRefusal())
        .contains("[sink-a, sink-2a] form a pair in zone zone-a");
    assertThat(getMembership().getMembersList()).isEqualTo(members);
  }

  @Test
  void replacesAPairThatHasTheOnlyMemberOfAZone() {
    openLabelledCluster(
        createMembers("source-a", "source-b", "sink-c", "sink-b", "sink-a", "sink-two-b"));
    assertRefused(createRequest(List.of(), "sink-c", "sink-b"), "only in the zones");
    assertThat(applyCommand("sink-a", createRequest(List.of(), "sink-removed")))
        .isEqualTo(Outcome.APPLIED);
    List<Member> added = labelMembers(createMembers("sink-third-b", "sink-third-c"));

    assertThat(applyCommand("sink-a", createRequest(added, "sink-c", "sink-b")))
        .isEqualTo(Outcome.APPLIED);
    assertThat(applyCommand("sink-a", createRequest(added))).isEqualTo(Outcome.APPLIED);
    assertThat(applyCommand("sink-a", createRequest(added, "sink-removed")))
        .isEqualTo(Outcome.APPLIED);
    assertThat(applyCommand("sink-a", createRequest(added, "sink-c", "sink-b")))
        .isEqualTo(Outcome.APPLIED);
  }

  @Test
  void refusesAChangeAfterWhichAZoneCouldNotBeLost() {
    openSessions();
    tryOpenSession("source-a", labelMembers(MEMBERS), ClusterVersion.V5);
    Membership before = getMembership();

    assertRefused(createRequest(createMembers("source-d")), "node source-d has no zone");
    assertRefused(
        createRequest(labelMembers(createMembers("sink-d", "sink-2d"))),
        "form a pair in zone zone-d");
    assertRefused(createRequest(List.of(), "source-c"), "only in the zones [zone-a, zone-b]");
    assertRefused(
        createRequest(labelMembers(createMembers("source-d")), "source-c"), "only in the zones");
    assertThat(getMembership()).isEqualTo(before);
    assertThat(applyCommand("sink-a", createRequest(List.of(), "source-a")))
        .isEqualTo(Outcome.APPLIED);
  }

  @Test
  void releasesPayloadOnlyOnceTwoZonesHaveSyncedTheResults() {
    openSessions();
    List<Member> labelled = new ArrayList<>(labelMembers(MEMBERS));
    labelled.set(1, labelled.get(1).toBuilder().setZone("zone-a").build());
    tryOpenSession("source-a", labelled, 3);
    commitEvent();

    reportSyncedEvent("source-b");
    assertThat(reportSyncedEvent("sink-a")).isFalse();
    assertThat(reportSyncedEvent("source-c")).isTrue();
  }

  private void openLabelledCluster(List<Member> members) {
    members.forEach(
        member -> tryOpenSession(member.getId(), labelMembers(members), ClusterVersion.V6));
  }

  private static List<Member> renameZones(List<Member> members, String prefix) {
    return members.stream()
        .map(member -> member.toBuilder().setZone(prefix + member.getZone()).build())
        .toList();
  }

  private static List<Member> moveFirstMember(List<Member> members) {
    List<Member> moved = new ArrayList<>(members);
    moved.set(0, members.getFirst().toBuilder().setAddress("new:1").build());
    return moved;
  }

  private static List<Member> labelMembers(List<Member> members) {
    return members.stream()
        .map(member -> member.toBuilder().setZone("zone-" + Members.getHost(member)).build())
        .toList();
  }

  private void commitEvent() {
    driver.applyCommand(
        Command.newBuilder()
            .setCreateSubscription(CreateSubscriptionRequest.newBuilder().setName("default")));
    driver.openProducer("producer", 0);
    driver.commitRanges(MetadataDriver.createRange("producer", 1, 0, 0));
  }

  /** Returns whether the checkpoint has passed the event of {@link #commitEvent}. */
  private boolean reportSyncedEvent(String nodeId) {
    driver.applyCommand(
        nodeId,
        Command.newBuilder()
            .setReportSinkProgress(
                ReportSinkProgress.newBuilder()
                    .setSyncedOffset(1)
                    .setCheckpoint(Checkpoint.newBuilder().setNextBatch(1).setNextOffset(1))));
    return driver.state.getOrder().getCheckpoint().getNextOffset() == 1;
  }

  private static List<Member> createMembers(String... nodeIds) {
    return Stream.of(nodeIds)
        .map(
            id ->
                Member.newBuilder()
                    .setId(id)
                    .setRole(
                        id.startsWith("sink") ? Member.Role.ROLE_SINK : Member.Role.ROLE_SOURCE)
                    .setAddress(id.charAt(id.length() - 1) + ":" + id.length())
                    .setState(Member.State.STATE_ACTIVE)
                    .build())
        .toList();
  }

  private static Command.Builder createRequest(List<Member> addedMembers, String... removedIds) {
    return Command.newBuilder()
        .setChangeMembers(
            ChangeMembersRequest.newBuilder()
                .addAllAddedMembers(addedMembers)
                .addAllRemovedIds(List.of(removedIds)));
  }

  private static Command.Builder createZoneRequest(List<Member> members) {
    ChangeMembersRequest.Builder request = ChangeMembersRequest.newBuilder();
    members.forEach(member -> request.putZones(member.getId(), member.getZone()));
    return Command.newBuilder().setChangeMembers(request);
  }

  private Membership getMembership() {
    return driver.state.getMembers().getMembership();
  }

  private void assertRefused(Command.Builder command, String expectedMessage) {
    assertFailure(applyCommand("sink-a", command), Status.Code.INVALID_ARGUMENT, expectedMessage);
  }

  private void openSessions() {
    MEMBERS.forEach(member -> tryOpenSession(member.getId(), MEMBERS, 3));
  }

  private boolean tryOpenSession(String nodeId, List<Member> fileMembers, int formatVersion) {
    long incarnation = driver.state.getSession(nodeId).getIncarnation();
    List<String> sinkIds =
        fileMembers.stream().map(Member::getId).filter(id -> id.startsWith("sink")).toList();
    OpenSession.Builder request =
        OpenSession.newBuilder()
            .setExpectedIncarnation(incarnation)
            .setDefinition(
                ClusterDefinition.newBuilder()
                    .setFormatVersion(formatVersion)
                    .addAllSinkIds(sinkIds))
            .addAllMembers(fileMembers);
    driver.state.applyProposal(
        Proposal.newBuilder().setNodeId(nodeId).setOpenSession(request).build().toByteString());
    return driver.state.getSession(nodeId).getIncarnation() > incarnation;
  }

  private void reportRemovable(String nodeId, String leavingId) {
    applyCommand(
        nodeId,
        Command.newBuilder()
            .setMemberReport(
                MemberReport.newBuilder()
                    .setAppliedEpoch(getMembership().getEpoch())
                    .addRemovableIds(leavingId)));
  }

  private Outcome applyCommand(String nodeId, Command.Builder command) {
    SessionState session = driver.state.getSession(nodeId);
    CommandList.Builder list =
        CommandList.newBuilder()
            .setIncarnation(session.getIncarnation())
            .setSequence(session.getNextSequence())
            .addCommands(command);
    Proposal proposal = Proposal.newBuilder().setNodeId(nodeId).setCommandList(list).build();
    return driver.state.applyProposal(proposal.toByteString()).outcomes().getFirst();
  }
}
