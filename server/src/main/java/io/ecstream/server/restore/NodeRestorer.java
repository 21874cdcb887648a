package io.ecstream.server.restore;

import com.google.common.base.Preconditions;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import com.google.common.io.Closer;
import com.google.protobuf.ByteString;
import io.ecstream.config.NodeConfig;
import io.ecstream.config.NodeRole;
import io.ecstream.protocol.v1.BackupResults;
import io.ecstream.protocol.v1.BackupState;
import io.ecstream.protocol.v1.BackupTable;
import io.ecstream.protocol.v1.ResultBatch;
import io.ecstream.protocol.v1.SinkPair;
import io.ecstream.server.consensus.ControllerDirectory;
import io.ecstream.server.consensus.RestoredLog;
import io.ecstream.server.metadata.MetadataState;
import io.ecstream.server.results.ResultKey;
import io.ecstream.server.results.ResultStore;
import io.ecstream.server.runtime.ClusterVersion;
import io.ecstream.server.runtime.FatalNodeException;
import io.ecstream.server.storage.Disk;
import io.ecstream.server.storage.FileDisk;
import io.ecstream.server.storage.SegmentFileWriter;
import io.ecstream.server.tables.TableParts;
import io.ecstream.server.wire.MetadataSnapshot;
import io.ecstream.server.wire.SessionState;
import io.ecstream.server.wire.SinkPairState;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.random.RandomGenerator;

/**
 * Writes a backup to empty disks, in an order that an interruption cannot make unsafe:
 *
 * <ol>
 *   <li>Each source and sink gets a history mark, so that it refuses any other history.
 *   <li>Each source and sink gets the tables of hashed weights.
 *   <li>Each sink gets the results of its pair.
 *   <li>Each controller gets the metadata, without which the cluster does not start.
 * </ol>
 */
public final class NodeRestorer {
  private final BackupState backup;
  private final MetadataState state;
  private final String clusterId;

  /** Throws if this release lacks the backup's cluster version. */
  public NodeRestorer(BackupState backup, String clusterId) throws IOException {
    this.backup = backup;
    this.clusterId = clusterId;
    try {
      state = createRestoredState(MetadataSnapshot.parseFrom(backup.getMetadata()));
    } catch (FatalNodeException e) {
      throw new IOException("cannot restore the backup: " + e.getMessage(), e);
    }
  }

  /** Returns the random id that the cluster of {@code backup} drew at its first start. */
  public static long readHistoryId(BackupState backup) throws IOException {
    return MetadataSnapshot.parseFrom(backup.getMetadata()).getDefinition().getHistoryId();
  }

  /** Restores the empty data directories of {@code nodes}, which include no processor. */
  public void restoreDirectories(
      List<NodeConfig> nodes, Iterator<BackupTable> tables, Iterator<BackupResults> results)
      throws IOException {
    try (Closer closer = Closer.create()) {
      Map<NodeConfig, Disk> disks = new LinkedHashMap<>();
      for (NodeConfig node : nodes) {
        disks.put(
            node,
            closer.register(
                new FileDisk(
                    node.role() == NodeRole.CONTROLLER
                        ? ControllerDirectory.getLogDirectory(node.dataDirectory())
                        : node.dataDirectory())));
      }
      restoreDisks(disks, tables, results, ThreadLocalRandom.current());
    }
  }

  /** Like {@link #restoreDirectories}, for the disks on which the nodes keep their logs. */
  public void restoreDisks(
      Map<NodeConfig, Disk> disks,
      Iterator<BackupTable> tables,
      Iterator<BackupResults> results,
      RandomGenerator random)
      throws IOException {
    List<SegmentFileWriter> tableWriters = new ArrayList<>();
    ListMultimap<Integer, SegmentFileWriter> writersByPair =
        MultimapBuilder.treeKeys().arrayListValues().build();
    for (Map.Entry<NodeConfig, Disk> entry : disks.entrySet()) {
      if (entry.getKey().role() != NodeRole.CONTROLLER) {
        SegmentFileWriter history = SegmentFileWriter.createForHistory(entry.getValue(), random);
        history.appendRecord(
            createMark(entry.getKey().id(), random.nextLong() | 1).toByteString(),
            ByteString.EMPTY);
        history.syncRecords();
        tableWriters.add(SegmentFileWriter.createForTables(entry.getValue(), random));
      }
      SinkPairState pair = state.getSinkPairs().findPairOf(entry.getKey().id());
      if (pair != null) {
        writersByPair.put(
            pair.getNumber(), SegmentFileWriter.createForResults(entry.getValue(), random));
      }
    }
    writeTables(tables, tableWriters);
    if (!writersByPair.isEmpty()) {
      writeResults(results, writersByPair);
    }
    for (Map.Entry<NodeConfig, Disk> entry : disks.entrySet()) {
      if (entry.getKey().role() == NodeRole.CONTROLLER) {
        RestoredLog.writeLog(
            entry.getValue(),
            clusterId,
            state.getPosition(),
            state.toSnapshot().toByteString(),
            random.nextLong());
      }
    }
  }

  private static MetadataState createRestoredState(MetadataSnapshot saved) {
    MetadataState savedState = MetadataState.fromSnapshot(saved);
    MetadataSnapshot.Builder restored = saved.toBuilder();
    restored.getLineageBuilder(saved.getLineageCount() - 1).setIsRestore(true);
    // The lag rule of version 5 would release those results at the first start.
    if (savedState.getClusterVersion() < ClusterVersion.V6
        && savedState
            .getSubscriptions()
            .hasLaggingSubscription(savedState.getOrder().getNextOffset())) {
      restored.getDefinitionBuilder().setFormatVersion(ClusterVersion.V6);
    }
    return MetadataState.fromSnapshot(restored.build());
  }

  /**
   * Every restore of one file has the same position. The node's incarnation tells this restore from
   * an earlier one, in whose log the node has opened a later session without {@code restoreId}.
   */
  private MetadataSnapshot createMark(String nodeId, long restoreId) {
    long incarnation = state.getSession(nodeId).getIncarnation();
    return state.createHistoryMark().toBuilder()
        .putSessions(
            nodeId,
            SessionState.newBuilder().setIncarnation(incarnation).setRestoreId(restoreId).build())
        .build();
  }

  private void writeTables(Iterator<BackupTable> tables, List<SegmentFileWriter> writers)
      throws IOException {
    for (long id : backup.getTableIdsList()) {
      ByteString snapshot = tables.hasNext() ? tables.next().getContent() : ByteString.EMPTY;
      Preconditions.checkState(
          TableParts.isSnapshotOf(id, snapshot),
          "the backup lacks the hashed weights with id %s",
          Long.toHexString(id));
      for (Map.Entry<ByteString, ByteString> record : TableParts.listRecords(id, snapshot)) {
        for (SegmentFileWriter writer : writers) {
          writer.appendRecord(record.getKey(), record.getValue());
        }
      }
    }
    for (SegmentFileWriter writer : writers) {
      writer.syncRecords();
    }
  }

  private void writeResults(
      Iterator<BackupResults> results, ListMultimap<Integer, SegmentFileWriter> writersByPair)
      throws IOException {
    Map<Integer, Long> nextOffsets = new HashMap<>();
    backup
        .getSinkPairsList()
        .forEach(pair -> nextOffsets.put(pair.getNumber(), pair.getFirstOffset()));
    int skipCount = state.getSkips().getHistory().getCount();
    while (results.hasNext()) {
      BackupResults next = results.next();
      int pair = next.getSinkPair();
      for (ByteString bytes : next.getBatchesList()) {
        ResultBatch batch = ResultBatch.parseFrom(bytes);
        ResultKey key =
            new ResultKey(batch.getFirstOffset(), ResultStore.getEndOffset(batch), pair, skipCount);
        requireOffset(pair, nextOffsets.getOrDefault(pair, 0L), key.firstOffset());
        nextOffsets.put(pair, key.endOffset());
        for (SegmentFileWriter writer : writersByPair.get(pair)) {
          writer.appendRecord(key.toBytes(), bytes);
        }
      }
    }
    for (SinkPair pair : backup.getSinkPairsList()) {
      requireOffset(
          pair.getNumber(), nextOffsets.getOrDefault(pair.getNumber(), 0L), pair.getEndOffset());
    }
    for (SegmentFileWriter writer : writersByPair.values()) {
      writer.syncRecords();
    }
  }

  private static void requireOffset(int sinkPair, long reachedOffset, long requiredOffset) {
    Preconditions.checkState(
        reachedOffset >= requiredOffset,
        "the backup lacks the results of sink pair %s from offset %s up to %s",
        sinkPair,
        reachedOffset,
        requiredOffset);
  }
}
