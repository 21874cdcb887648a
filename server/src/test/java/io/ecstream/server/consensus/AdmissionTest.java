package io.ecstream.server.consensus;

import static io.ecstream.server.consensus.ControllerGroup.CONTROLLER_IDS;
import static io.ecstream.server.consensus.ControllerGroup.SNAPSHOT_INTERVAL;
import static io.ecstream.server.consensus.ControllerGroup.WITNESS_IDS;
import static io.ecstream.server.consensus.ControllerGroup.listFollowerIds;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.ecstream.server.simulation.SimulatedDisk;
import io.ecstream.server.wire.RaftLogRecord;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Three-controller groups in which controllers return with empty or old disks. */
class AdmissionTest {
  /** Long enough for the witness timeout and several elections. */
  private static final long OBSERVATION_MILLIS = 2000;

  private final ControllerGroup group = new ControllerGroup(1);

  @BeforeEach
  void startGroup() {
    group.startAll();
    group.commitEntries(5);
    group.waitForConvergence();
  }

  /** The larger count makes the leader send a snapshot. */
  @ParameterizedTest
  @ValueSource(ints = {5, 4 * SNAPSHOT_INTERVAL})
  void refillsAnEmptyDiskUnderTheSameLeader(int entryCount) {
    group.commitEntries(entryCount);
    List<String> followerIds = listFollowerIds(group.waitForLeader());
    for (String followerId : followerIds) {
      group.stopController(followerId);
      group.eraseDisk(followerId);
      group.startAll();
      group.waitForConvergence();
    }

    group.stopController(group.waitForLeader());
    group.waitForConvergence();
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 4 * SNAPSHOT_INTERVAL})
  void refillsAnOldDiskUnderTheSameLeader(int entryCount) {
    String followerId = listFollowerIds(group.waitForLeader()).getFirst();
    group.backUpDisk(followerId);
    group.commitEntries(entryCount);
    group.waitForConvergence();
    group.stopController(followerId);
    group.restoreDisk(followerId);

    group.startAll();
    group.waitForConvergence();
    group.stopAll();
    group.startAll();
    group.waitForConvergence();
  }

  @Test
  void waitsForTheOnlyDiskWithTheCommittedEntries() {
    leaveEntriesOnlyOnController2();

    group.startController("controller-0");
    group.startController("controller-1");

    assertNoLeader(WITNESS_IDS, group.getCommittedEntries());
    group.startController("controller-2");
    group.waitForConvergence();
  }

  /** The negative control of the preceding test: on the same disks, plain Raft loses commits. */
  @Test
  void losesCommittedEntriesWithoutTheRule() throws IOException {
    leaveEntriesOnlyOnController2();
    Map<String, UngatedMember> members = new TreeMap<>();
    for (String nodeId : CONTROLLER_IDS.subList(0, 2)) {
      members.put(nodeId, new UngatedMember(group, nodeId, members));
    }
    UngatedMember first = Objects.requireNonNull(members.get("controller-0"));

    group.waitUntil(
        "the two stale controllers commit",
        () -> {
          members.values().forEach(member -> member.submitEntry("conflicting"));
          return first.getEntries().contains("conflicting");
        });

    assertThat(first.getEntries())
        .startsWith(group.getCommittedEntries().getFirst())
        .doesNotContain(group.getCommittedEntries().getLast());
  }

  @Test
  void keepsALaggingControllerFromLeadingWithTheVoteOfAnEmptyOne() {
    group.stopController("controller-1");
    group.commitEntries(5);
    group.stopAll();
    group.eraseDisk("controller-0");

    group.startController("controller-0");
    group.startController("controller-1");

    assertNoLeader(List.of(), List.of());
    group.startController("controller-2");
    group.waitForConvergence();
  }

  @Test
  void recoversFromASingleIntactDiskOnlyWithRunningWitnesses() {
    group.stopAll();
    group.eraseDisk("controller-0");
    group.eraseDisk("controller-1");

    group.startAll();

    assertNoLeader(List.of(), List.of());
    group.reportUntilElection(WITNESS_IDS);
    group.waitForConvergence();
  }

  /** Without new terms, 0 elections give both histories the same positions. */
  @ParameterizedTest
  @CsvSource({"0, 3", "4, 3", "4, 120"})
  void replacesACopyFromBeforeARestore(int electionCount, int discardedCount) {
    group.stopAll();
    CONTROLLER_IDS.forEach(group::backUpDisk);
    int backupCount = group.getCommittedEntries().size();
    group.startAll();
    for (int index = 0; index < electionCount; index++) {
      group.stopController(group.waitForLeader());
      group.commitEntries(1);
      group.startAll();
      group.waitForConvergence();
    }
    group.commitEntries(discardedCount);
    group.waitForConvergence();
    group.stopAll();
    SimulatedDisk discardedDisk = group.getDisk("controller-2");
    group.scheduler.runFor(Duration.ofSeconds(5));
    CONTROLLER_IDS.forEach(group::restoreDisk);
    group.network.restartWitnesses();
    group.truncateCommittedEntries(backupCount);
    group.startAll();
    group.commitEntries(10);
    group.waitForConvergence();
    group.stopAll();

    group.replaceDisk("controller-2", discardedDisk);
    group.startAll();

    group.waitForConvergence();
  }

  /** Earlier releases reused terms after a restore, so two histories can share every position. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replacesACopyWithOtherEntriesAtTheSamePositions(boolean isDifferenceInSnapshot)
      throws IOException {
    group.commitEntries(isDifferenceInSnapshot ? SNAPSHOT_INTERVAL : 0);
    group.waitForConvergence();
    group.stopController("controller-2");
    LogFiles files =
        new LogFiles(group.getDisk("controller-2"), ControllerGroup.CONFIG.clusterId());
    RaftLogRecord.Builder record = files.recoverLog().startWrite().orElseThrow();
    if (isDifferenceInSnapshot) {
      String state = record.getSnapshot().getState().toStringUtf8();
      assertThat(state).contains("entry-0");
      record
          .getSnapshotBuilder()
          .setState(ByteString.copyFromUtf8(state.replace("entry-0", "discarded")));
    } else {
      record
          .getEntriesBuilder(record.getEntriesCount() - 2)
          .setContent(ByteString.copyFromUtf8("discarded"));
    }
    files.writeRecord(record, 1);
    group.commitEntries(3);

    group.startAll();

    group.waitForConvergence();
  }

  @Test
  void keepsNewCommitsIfAFenceIsLostAndTheClockIsSetBack() {
    group.backUpDisk("controller-0");
    int announcedCount = group.getCommittedEntries().size();
    group.stopAll();
    group.startController("controller-0");
    group.startController("controller-2");
    group.getController("controller-0").process.setWallClockErrorMillis(3_600_000);
    group.reportUntilElection(WITNESS_IDS);
    group.commitEntries(3);
    group.stopAll();
    group.restoreDisk("controller-0");
    group.truncateCommittedEntries(announcedCount);
    group.startController("controller-0");
    group.startController("controller-1");
    group.reportUntilElection(WITNESS_IDS);
    group.commitEntries(3);
    group.stopAll();

    group.startAll();

    group.waitForConvergence();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void resumesWithTwoControllersAndAllWitnessesButOne(boolean isDiskErased) {
    group.stopController("controller-2");
    group.waitForConvergence();
    group.stopController("controller-0");
    if (isDiskErased) {
      group.eraseDisk("controller-0");
    }

    group.startController("controller-0");

    assertNoLeader(List.of("sink-0"), group.getCommittedEntries());
    group.reportUntilElection(List.of("source-0", "sink-0"));
    group.waitForConvergence();
  }

  @Test
  void comparesTheWitnessedHashWithEntriesThatAreNotApplied() {
    group.stopAll();
    group.startController("controller-0");
    group.startController("controller-1");

    assertNoLeader(WITNESS_IDS, group.getCommittedEntries().subList(1, 4));
    group.reportUntilElection(WITNESS_IDS);
    group.waitForConvergence();
  }

  /** The larger count puts the unannounced commits into a snapshot, which Raft cannot truncate. */
  @ParameterizedTest
  @ValueSource(ints = {5, 2 * SNAPSHOT_INTERVAL})
  void keepsNewCommitsWhenAControllerReturnsWithUnannouncedOnes(int entryCount) {
    group.backUpDisk("controller-0");
    int announcedCount = group.getCommittedEntries().size();
    group.stopController("controller-1");
    // Each election gives controller-2 a term that the other two disks do not record.
    for (int round = 0; round < 2; round++) {
      group.stopAll();
      group.startController("controller-0");
      group.startController("controller-2");
      group.reportUntilElection(WITNESS_IDS);
    }
    group.commitEntries(entryCount);
    group.stopAll();
    group.restoreDisk("controller-0");
    group.truncateCommittedEntries(announcedCount);
    group.startController("controller-0");
    group.startController("controller-1");
    group.reportUntilElection(WITNESS_IDS);
    group.commitEntries(3);
    group.stopAll();

    group.startAll();

    group.waitForConvergence();
  }

  @Test
  void resumesWithTwoControllersAfterAPowerLossOnceTheThirdIsDeclaredLost() {
    startTwoControllersAfterAPowerLoss();
    assertNoLeader(List.of(), List.of());

    declareController2Lost();

    group.waitForConvergence();
  }

  @Test
  void appliesADeclarationToOneStart() {
    startTwoControllersAfterAPowerLoss();
    declareController2Lost();
    group.waitForConvergence();

    startTwoControllersAfterAPowerLoss();

    assertNoLeader(List.of(), List.of());
  }

  @Test
  void countsADeclaredDiskAndAnEmptyOneAsTwoLostDisks() {
    group.stopAll();
    group.eraseDisk("controller-0");
    startTwoControllersAfterAPowerLoss();

    declareController2Lost();

    assertNoLeader(List.of(), List.of());
  }

  /** controller-1 is admitted, so only the declaration makes controller-0 raise a fence. */
  @Test
  void raisesAFenceForADeclarationBesideAnAdmittedController() {
    group.stopController("controller-2");
    group.waitForConvergence();
    group.stopController("controller-0");
    long previousFenceTerm = group.network.getFenceTerm();
    group.startController("controller-0");

    declareController2Lost();

    group.waitForConvergence();
    assertThat(group.getController("controller-0").consensus.getAppliedTerm())
        .isGreaterThanOrEqualTo(group.network.getFenceTerm())
        .isGreaterThan(previousFenceTerm + 1000);
  }

  /** The declaration is false, and the old log is the longest and has the highest earlier term. */
  @ParameterizedTest
  @ValueSource(ints = {5, 2 * SNAPSHOT_INTERVAL})
  void keepsNewCommitsWhenADeclaredControllerReturnsWithItsDisk(int entryCount) {
    group.backUpDisk("controller-0");
    int announcedCount = group.getCommittedEntries().size();
    group.stopAll();
    group.startController("controller-0");
    group.startController("controller-2");
    group.reportUntilElection(WITNESS_IDS);
    group.commitEntries(entryCount);
    group.stopAll();
    group.restoreDisk("controller-0");
    group.truncateCommittedEntries(announcedCount);
    startTwoControllersAfterAPowerLoss();
    declareController2Lost();
    group.commitEntries(3);
    group.stopAll();

    group.startAll();

    group.waitForConvergence();
  }

  @Test
  void replacesAControllerAndRestartsTheOthersInTurn() {
    group.stopController("controller-2");
    group.eraseDisk("controller-2");

    group.startController("controller-2");
    for (String nodeId : CONTROLLER_IDS.subList(0, 2)) {
      group.stopController(nodeId);
      group.startController(nodeId);
      group.waitUntil(nodeId + " has rejoined", group.getController(nodeId)::isInQuorum);
    }

    group.waitForConvergence();
    group.stopController("controller-0");
    group.waitForConvergence();
  }

  private void startTwoControllersAfterAPowerLoss() {
    group.stopAll();
    CONTROLLER_IDS.forEach(nodeId -> group.getDisk(nodeId).losePower());
    group.startController("controller-0");
    group.startController("controller-1");
  }

  private void declareController2Lost() {
    group.running.values().forEach(controller -> controller.declareLost("controller-2"));
  }

  /** Stops all, with entries that controller-1 never had and controller-0 has lost to a restore. */
  private void leaveEntriesOnlyOnController2() {
    group.backUpDisk("controller-0");
    group.stopController("controller-1");
    group.commitEntries(5);
    group.stopAll();
    group.restoreDisk("controller-0");
  }

  /** Checks controller-0 and controller-1 while {@code witnessIds} report {@code history}. */
  private void assertNoLeader(List<String> witnessIds, List<String> history) {
    for (long millis = 0; millis < OBSERVATION_MILLIS; millis += 20) {
      group.reportHistory(witnessIds, history, 1);
      group.scheduler.runFor(Duration.ofMillis(20));
    }
    for (String nodeId : CONTROLLER_IDS.subList(0, 2)) {
      assertThat(group.getController(nodeId).isLeader()).as(nodeId + " leads").isFalse();
      assertThat(group.getController(nodeId).isInQuorum()).as(nodeId + " is in quorum").isFalse();
    }
  }
}
