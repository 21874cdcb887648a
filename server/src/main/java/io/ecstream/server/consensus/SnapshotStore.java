package io.ecstream.server.consensus;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.ecstream.files.FileSync;
import io.ecstream.server.wire.ConsensusSnapshot;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.ratis.io.CorruptedFileException;
import org.apache.ratis.io.MD5Hash;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.statemachine.SnapshotRetentionPolicy;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.apache.ratis.util.MD5FileUtil;
import org.jspecify.annotations.Nullable;

/** The snapshot files, each a {@link ConsensusSnapshot} beside the MD5 file that Ratis requires. */
final class SnapshotStore extends SimpleStateMachineStorage {
  static final int FORMAT_VERSION = 1;

  /** The preceding snapshot is kept because a follower may still be receiving it. */
  private static final SnapshotRetentionPolicy RETENTION =
      new SnapshotRetentionPolicy() {
        @Override
        public int getNumSnapshotsRetained() {
          return 2;
        }
      };

  private volatile @Nullable SingleFileSnapshotInfo latestSnapshot;

  /**
   * Ratis asks before every append. Its own method lists the directory while there is no snapshot,
   * and can then return one whose name is not yet synced.
   */
  @Override
  public @Nullable SingleFileSnapshotInfo getLatestSnapshot() {
    return latestSnapshot;
  }

  @Override
  public synchronized @Nullable SingleFileSnapshotInfo updateLatestSnapshot(
      @Nullable SingleFileSnapshotInfo candidate) {
    if (candidate != null) {
      latestSnapshot = super.updateLatestSnapshot(candidate);
    }
    return latestSnapshot;
  }

  /** Syncs a snapshot of the log up to {@code lastEntry}, and deletes the old ones. */
  void writeSnapshot(TermIndex lastEntry, long entryCount, ByteString state) throws IOException {
    byte[] content =
        ConsensusSnapshot.newBuilder()
            .setFormatVersion(FORMAT_VERSION)
            .setEntryCount(entryCount)
            .setState(state)
            .build()
            .toByteArray();
    Path file = getSnapshotFile(lastEntry.getTerm(), lastEntry.getIndex()).toPath();
    MD5Hash checksum = computeChecksum(content);
    // The checksum is durable first, so that a snapshot without one is always damage.
    MD5FileUtil.saveMD5File(file.toFile(), checksum);
    FileSync.syncPath(file.resolveSibling(""));
    DurableFiles.replaceFile(file, output -> output.write(content));
    updateLatestSnapshot(new SingleFileSnapshotInfo(new FileInfo(file, checksum), lastEntry));
    super.cleanupOldSnapshots(RETENTION);
  }

  /** Does nothing: Ratis calls it on the thread that applies entries, which must not wait. */
  @Override
  public void cleanupOldSnapshots(SnapshotRetentionPolicy policy) {}

  /**
   * Reads a snapshot file.
   *
   * @throws CorruptedFileException if it does not match its checksum
   */
  static ConsensusSnapshot readSnapshot(Path file) throws IOException {
    byte[] content = Files.readAllBytes(file);
    if (!computeChecksum(content).equals(readChecksum(file))) {
      throw new CorruptedFileException(file.toFile(), "its MD5 file is missing or differs");
    }
    ConsensusSnapshot snapshot =
        ConsensusSnapshot.parseFrom(UnsafeByteOperations.unsafeWrap(content));
    if (snapshot.getFormatVersion() != FORMAT_VERSION) {
      throw new IOException(
          "%s has format version %d, but this release reads %d; upgrade it"
              .formatted(file, snapshot.getFormatVersion(), FORMAT_VERSION));
    }
    return snapshot;
  }

  private static MD5Hash readChecksum(Path file) throws CorruptedFileException {
    try {
      return MD5FileUtil.readStoredMd5ForFile(file.toFile());
    } catch (IOException | IllegalArgumentException exception) {
      throw new CorruptedFileException(file.toFile(), "its MD5 file is unreadable: " + exception);
    }
  }

  private static MD5Hash computeChecksum(byte[] content) {
    return MD5Hash.newInstance(MD5FileUtil.newMD5().digest(content));
  }
}
