package io.ecstream.server.consensus;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.ecstream.files.FileSync;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.ratis.io.CorruptedFileException;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.RaftServerConfigKeys.Log.CorruptionPolicy;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.util.FileUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The files of one controller's Raft log, which it verifies before Ratis opens them. */
final class RaftDirectory {
  static final String DAMAGED_DIRECTORY_NAME = "damaged";
  private static final Logger LOGGER = LoggerFactory.getLogger(RaftDirectory.class);
  private static final Pattern TERM_FILE_PATTERN =
      Pattern.compile("(#.*\\R)*term=(?<term>\\d{1,18})\\RvotedFor=.*\\R");

  private final Path storageDirectory;
  private final Path groupDirectory;

  RaftDirectory(Path storageDirectory, RaftGroupId groupId) {
    this.storageDirectory = storageDirectory;
    groupDirectory = storageDirectory.resolve(groupId.getUuid().toString());
  }

  Path getLogDirectory() {
    return groupDirectory.resolve("current");
  }

  /**
   * Leaves a log that is intact and synced. A damaged one is set aside, so that the controller
   * starts empty and the leader refills it.
   */
  void prepareLog() throws IOException {
    refuseOtherClusters();
    try {
      repairTermFile(verifyEntries().getTerm());
    } catch (CorruptedFileException damage) {
      moveLogAside(damage.toString());
    }
    // Ratis's copies of the membership have no checksum, and the configuration supplies it anyway.
    for (Path file : DurableFiles.listDirectory(getLogDirectory())) {
      if (file.endsWith("raft-meta.conf") || file.endsWith("raft-meta.bootstrap")) {
        Files.delete(file);
      }
    }
    // After a crash or a failed sync, the open segment may have entries only in the page cache.
    // Syncing again does not write them if the kernel has already reported their loss.
    Path openSegment = findOpenSegment().orElse(null);
    if (openSegment != null) {
      DurableFiles.replaceFile(openSegment, output -> Files.copy(openSegment, output));
    }
  }

  /** Moves the log and its snapshots to the directory for damaged ones. Ratis must not run. */
  void moveLogAside(String reason) throws IOException {
    Path damagedDirectory = storageDirectory.resolve(DAMAGED_DIRECTORY_NAME);
    LOGGER.error(
        "The Raft log is unusable; moving it to {} and copying it from the other controllers: {}",
        damagedDirectory,
        reason);
    FileUtils.deleteFully(damagedDirectory);
    Files.move(groupDirectory, damagedDirectory);
  }

  /** Returns the file to which Ratis appends, if there is one. */
  Optional<Path> findOpenSegment() throws IOException {
    return listSegments().reversed().stream()
        .filter(RaftDirectory::isOpen)
        .map(LogSegmentPath::getPath)
        .findFirst();
  }

  /** Makes the directories durable that Ratis creates at start and at a snapshot installation. */
  void syncDirectories() throws IOException {
    FileSync.syncPath(getLogDirectory());
    FileSync.syncPath(getSnapshotDirectory());
    FileSync.syncPath(groupDirectory);
    FileSync.syncPath(storageDirectory);
  }

  private Path getSnapshotDirectory() {
    return groupDirectory.resolve("sm");
  }

  private void refuseOtherClusters() throws IOException {
    for (Path path : DurableFiles.listDirectory(storageDirectory)) {
      if (Files.isDirectory(path)
          && !path.equals(groupDirectory)
          && !path.endsWith(DAMAGED_DIRECTORY_NAME)) {
        throw new IOException(
            path + " belongs to another cluster_id; restore that id or use another data_directory");
      }
    }
  }

  /** Returns the last entry of the log or of a snapshot, whichever is later. */
  private TermIndex verifyEntries() throws IOException {
    TermIndex snapshotEnd = verifySnapshots();
    TermIndex logEnd = verifySegments(snapshotEnd.getIndex());
    if (logEnd.getIndex() >= snapshotEnd.getIndex()) {
      return logEnd;
    }
    // Ratis cannot append to a log that damage or a crash has cut below the snapshot.
    for (LogSegmentPath segment : listSegments().reversed()) {
      Files.delete(segment.getPath());
    }
    return snapshotEnd;
  }

  /** Returns the last entry that a snapshot includes. */
  private TermIndex verifySnapshots() throws IOException {
    if (Files.exists(groupDirectory)) {
      // A crash in the middle of a snapshot installation leaves none.
      Files.createDirectories(getSnapshotDirectory());
    }
    TermIndex lastEntry = TermIndex.INITIAL_VALUE;
    for (Path file : DurableFiles.listDirectory(getSnapshotDirectory())) {
      if (SimpleStateMachineStorage.SNAPSHOT_REGEX.matcher(file.toFile().getName()).matches()) {
        SnapshotStore.readSnapshot(file);
        TermIndex end = SimpleStateMachineStorage.getTermIndexFromSnapshotFile(file.toFile());
        lastEntry = end.getIndex() > lastEntry.getIndex() ? end : lastEntry;
      }
    }
    return lastEntry;
  }

  /** Returns the last readable entry. Only the open segment may end in an unreadable one. */
  private TermIndex verifySegments(long snapshotIndex) throws IOException {
    AtomicReference<TermIndex> lastEntry = new AtomicReference<>(TermIndex.INITIAL_VALUE);
    List<LogSegmentPath> segments = listSegments();
    long nextIndex =
        segments.isEmpty() ? 0 : Math.min(getStartIndex(segments.getFirst()), snapshotIndex + 1);
    for (LogSegmentPath segment : segments) {
      File file = segment.getPath().toFile();
      if (getStartIndex(segment) != nextIndex) {
        throw new CorruptedFileException(file, "expected a segment from index " + nextIndex);
      }
      nextIndex +=
          LogSegment.readSegmentFile(
              file,
              segment.getStartEnd(),
              RaftSettings.MAX_LOG_ENTRY_SIZE,
              CorruptionPolicy.WARN_AND_RETURN,
              /* raftLogMetrics= */ null,
              entry -> lastEntry.set(TermIndex.valueOf(entry)));
      if (!isOpen(segment) && !file.getName().endsWith("-" + (nextIndex - 1))) {
        throw new CorruptedFileException(
            file, "the entry at index " + nextIndex + " is unreadable");
      }
    }
    return Objects.requireNonNull(lastEntry.get());
  }

  /**
   * Ratis's file of term and vote has no checksum, and a write to a full disk leaves it empty. The
   * admission floor covers a forgotten vote, so any term that is not below the log's will do.
   */
  private void repairTermFile(long logTerm) throws IOException {
    if (DurableFiles.listDirectory(getLogDirectory()).isEmpty()) {
      return;
    }
    Path file = getLogDirectory().resolve("raft-meta");
    Matcher content =
        TERM_FILE_PATTERN.matcher(Files.exists(file) ? Files.readString(file, ISO_8859_1) : "");
    if (!content.matches() || Long.parseLong(content.group("term")) < logTerm) {
      LOGGER.warn("{} is damaged or outdated; continuing from the log's term {}", file, logTerm);
      byte[] replacement = ("term=" + logTerm + "\nvotedFor=\n").getBytes(ISO_8859_1);
      DurableFiles.replaceFile(file, output -> output.write(replacement));
    }
  }

  private List<LogSegmentPath> listSegments() throws IOException {
    return DurableFiles.listDirectory(getLogDirectory()).stream()
        .map(LogSegmentPath::matchLogSegment)
        .filter(Objects::nonNull)
        .sorted(Comparator.comparing(LogSegmentPath::getStartEnd))
        .toList();
  }

  /** Files are named log_START-END or log_inprogress_START. */
  private static long getStartIndex(LogSegmentPath segment) {
    return Long.parseLong(segment.getPath().toFile().getName().replaceAll("^.*_|-.*$", ""));
  }

  private static boolean isOpen(LogSegmentPath segment) {
    return segment.getPath().toFile().getName().startsWith("log_inprogress_");
  }
}
