package io.ecstream.server.consensus;

import static io.ecstream.server.consensus.ControllerGroup.CONTROLLER_IDS;
import static io.ecstream.server.consensus.ControllerGroup.SNAPSHOT_INTERVAL;
import static io.ecstream.server.consensus.ControllerGroup.listFollowerIds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ecstream.server.consensus.FaultyDisk.Fault;
import io.ecstream.server.runtime.FatalNodeException;
import io.ecstream.server.storage.Disk;
import io.ecstream.server.storage.FileDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Faults of the Raft log's real files. The network and the clock are simulated. */
class RaftFileFaultTest {
  enum Damage {
    FLIPPED_BIT,
    ZEROED_BLOCK,
    MISPLACED_BLOCK,
    TRUNCATION,
    DELETION
  }

  private final ControllerGroup group = new ControllerGroup(1);
  private final Map<String, FileDisk> disks = new HashMap<>();

  @TempDir Path directory;

  @BeforeEach
  void startGroup() throws IOException {
    ControllerDirectory.formatDirectories(
        CONTROLLER_IDS.stream().map(directory::resolve).toList(),
        ControllerGroup.CONFIG.clusterId());
    startStoppedControllers();
    group.commitEntries(2 * SNAPSHOT_INTERVAL + 10);
    group.waitForConvergence();
  }

  @AfterEach
  void stopControllers() throws IOException {
    for (String nodeId : List.copyOf(disks.keySet())) {
      stopController(nodeId);
    }
  }

  /** Block 0 starts a file's snapshot. One file is current, and the other is its predecessor. */
  @ParameterizedTest
  @EnumSource
  void repairsDamagedFilesFromThePeers(Damage damage) throws IOException {
    for (List<String> fileNames :
        List.of(List.of("log-0"), List.of("log-1"), LogFiles.FILE_NAMES)) {
      for (int blockIndex : List.of(3, 1, 0)) {
        stopController("controller-1");
        group.commitEntries(5);
        stopControllers();
        for (String fileName : fileNames) {
          damageFile(getLogFile("controller-0", fileName), damage, blockIndex);
        }

        // Only controller-2 is certain to have the last entries.
        startController("controller-0");
        startController("controller-1");
        group.scheduler.runFor(Duration.ofSeconds(3));
        startController("controller-2");

        group.waitForConvergence();
        stopController("controller-2");
        group.waitForConvergence();
        startStoppedControllers();
        group.waitForConvergence();
      }
    }
  }

  /** The first 64 bytes of a block cover a record's header and the start of its body. */
  @Test
  void recoversOnlyCommittedEntriesAfterAFlippedBitInAnyRecord() throws IOException {
    stopControllers();
    List<String> committedEntries = group.getCommittedEntries();
    assertThat(recoverEntries("controller-0")).isEqualTo(committedEntries);
    int shortenedCount = 0;
    for (String fileName : LogFiles.FILE_NAMES) {
      Path file = getLogFile("controller-0", fileName);
      byte[] original = Files.readAllBytes(file);
      for (int start = 0; start < original.length; start += Disk.BLOCK_BYTES) {
        int step = start < 2 * Disk.BLOCK_BYTES ? 1 : 37;
        for (int position = start; position < start + 64; position += step) {
          byte[] damaged = original.clone();
          damaged[position] ^= (byte) (1 << (position % Byte.SIZE));
          Files.write(file, damaged);

          List<String> entries = recoverEntries("controller-0");

          assertThat(entries)
              .as("byte %d of %s", position, fileName)
              .isEqualTo(committedEntries.subList(0, entries.size()));
          shortenedCount += entries.size() < committedEntries.size() ? 1 : 0;
        }
      }
      Files.write(file, original);
    }
    assertThat(shortenedCount).isGreaterThanOrEqualTo(64);
  }

  /** A misdirected write leaves a record with a valid checksum in another block. */
  @Test
  void recoversOnlyCommittedEntriesAfterAMisdirectedWrite() throws IOException {
    stopControllers();
    for (String fileName : LogFiles.FILE_NAMES) {
      Path file = getLogFile("controller-0", fileName);
      byte[] original = Files.readAllBytes(file);
      for (int sourceBlock = 0; sourceBlock < 6; sourceBlock++) {
        for (int targetBlock = 0; targetBlock < 6; targetBlock++) {
          byte[] damaged = original.clone();
          System.arraycopy(
              original,
              sourceBlock * Disk.BLOCK_BYTES,
              damaged,
              targetBlock * Disk.BLOCK_BYTES,
              Disk.BLOCK_BYTES);
          Files.write(file, damaged);

          List<String> entries = recoverEntries("controller-0");

          assertThat(entries).isEqualTo(group.getCommittedEntries().subList(0, entries.size()));
        }
      }
      Files.write(file, original);
    }
  }

  @Test
  void acknowledgesNoEntryInADeletedFileAndResumesWithoutARestart() throws IOException {
    String leaderId = group.waitForLeader();
    List<String> followerIds = listFollowerIds(leaderId);
    stopController(followerIds.getFirst());
    // The rounds reach both files as the current one, and each reuses the other's name.
    for (int round = 0; round < 3; round++) {
      for (String fileName : LogFiles.FILE_NAMES) {
        Files.deleteIfExists(getLogFile(followerIds.getLast(), fileName));
      }

      group.commitEntries(1);

      assertThat(recoverCopiedEntries(followerIds.getLast()))
          .isEqualTo(group.getCommittedEntries());
      group.commitEntries(2 * SNAPSHOT_INTERVAL);
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"TORN_WRITE", "FAILED_SYNC"})
  void acknowledgesNothingWhileItsDiskFailsAndKeepsEveryCommittedEntry(Fault fault)
      throws IOException {
    String leaderId = group.waitForLeader();
    TestController leader = group.getController(leaderId);
    String faultyId = listFollowerIds(leaderId).getLast();
    stopController(listFollowerIds(leaderId).getFirst());
    fault.startIn(getFaultDirectory(faultyId));

    leader.submitEntry("unsynced");

    group.waitUntil("the leader loses its majority", () -> !leader.isInQuorum());
    group.scheduler.runFor(Duration.ofMillis(1500));
    assertThat(leader.getEntries()).doesNotContain("unsynced");
    assertThat(group.getController(faultyId).isInQuorum()).isFalse();
    assertThat(recoverCopiedEntries(faultyId)).containsSequence(group.getCommittedEntries());
    fault.endIn(getFaultDirectory(faultyId));
    group.waitForConvergence();
    assertThat(recoverCopiedEntries(faultyId)).isEqualTo(group.getCommittedEntries());
  }

  @ParameterizedTest
  @EnumSource(names = {"TORN_WRITE", "FAILED_SYNC"})
  void keepsTheLogIfEveryDiskFailsAndEveryControllerRestarts(Fault fault) throws IOException {
    for (String nodeId : CONTROLLER_IDS) {
      fault.startIn(getFaultDirectory(nodeId));
    }
    group.getController(group.waitForLeader()).submitEntry("unsynced");
    group.scheduler.runFor(Duration.ofSeconds(2));
    assertThat(group.running.values()).noneMatch(TestController::isInQuorum);
    stopControllers();
    for (String nodeId : CONTROLLER_IDS) {
      fault.endIn(getFaultDirectory(nodeId));
    }

    startStoppedControllers();

    group.waitForConvergence();
  }

  @Test
  void stopsInsteadOfAcknowledgingAnEntryInATruncatedFile() throws IOException {
    String leaderId = group.waitForLeader();
    List<String> followerIds = listFollowerIds(leaderId);
    stopController(followerIds.getFirst());
    for (String fileName : LogFiles.FILE_NAMES) {
      damageFile(getLogFile(followerIds.getLast(), fileName), Damage.TRUNCATION, 0);
    }

    group.getController(leaderId).submitEntry("unsynced");

    assertThatThrownBy(() -> group.scheduler.runFor(Duration.ofSeconds(1)))
        .isInstanceOf(FatalNodeException.class)
        .hasMessageContaining("start this node again");
    assertThat(group.getController(leaderId).getEntries()).doesNotContain("unsynced");
    stopController(followerIds.getLast());
    startStoppedControllers();
    group.waitForConvergence();
  }

  private static void damageFile(Path file, Damage damage, int blockIndex) throws IOException {
    if (damage == Damage.DELETION) {
      Files.deleteIfExists(file);
      return;
    }
    byte[] bytes = Files.readAllBytes(file);
    int start = blockIndex * Disk.BLOCK_BYTES;
    switch (damage) {
      case FLIPPED_BIT -> bytes[start + 30] ^= 1;
      case ZEROED_BLOCK -> Arrays.fill(bytes, start, start + Disk.BLOCK_BYTES, (byte) 0);
      case MISPLACED_BLOCK ->
          System.arraycopy(bytes, 2 * Disk.BLOCK_BYTES, bytes, start, Disk.BLOCK_BYTES);
      default -> bytes = Arrays.copyOf(bytes, start + 30);
    }
    Files.write(file, bytes);
  }

  private List<String> recoverEntries(String nodeId) throws IOException {
    try (FileDisk disk = openDisk(nodeId)) {
      RaftLog log = new LogFiles(disk, ControllerGroup.CONFIG.clusterId()).recoverLog();
      RecordedEntries entries = new RecordedEntries();
      new LogApplier(log, entries, SNAPSHOT_INTERVAL, group.random)
          .applyEntries(log.getLastIndex());
      return entries.getEntries();
    }
  }

  /** Returns what a restart of the running controller {@code nodeId} would recover. */
  private List<String> recoverCopiedEntries(String nodeId) throws IOException {
    String copyId = Files.createTempDirectory(directory, "copy").toFile().getName();
    Files.createDirectory(directory.resolve(copyId, "raft"));
    for (String fileName : LogFiles.FILE_NAMES) {
      if (Files.exists(getLogFile(nodeId, fileName))) {
        Files.copy(getLogFile(nodeId, fileName), getLogFile(copyId, fileName));
      }
    }
    return recoverEntries(copyId);
  }

  private Path getFaultDirectory(String nodeId) {
    return directory.resolve(nodeId + ".faults");
  }

  private Path getLogFile(String nodeId, String fileName) {
    return directory.resolve(nodeId).resolve("raft").resolve(fileName);
  }

  private FileDisk openDisk(String nodeId) {
    return ControllerDirectory.openDisk(
        directory.resolve(nodeId), ControllerGroup.CONFIG.clusterId());
  }

  private void startStoppedControllers() {
    CONTROLLER_IDS.stream().filter(id -> !disks.containsKey(id)).forEach(this::startController);
  }

  private void startController(String nodeId) {
    group.startController(
        nodeId,
        new FaultyDisk(disks.computeIfAbsent(nodeId, this::openDisk), getFaultDirectory(nodeId)));
  }

  private void stopController(String nodeId) throws IOException {
    group.stopController(nodeId);
    Objects.requireNonNull(disks.remove(nodeId)).close();
  }
}
