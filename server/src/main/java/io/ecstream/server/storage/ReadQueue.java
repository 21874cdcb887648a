package io.ecstream.server.storage;

import com.google.protobuf.ByteString;
import io.ecstream.server.storage.RecordLog.Read;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** Reads the records of a {@link SegmentedLog}, and adjacent ones with one disk operation. */
final class ReadQueue {
  /**
   * Bounds the threads and direct buffers that reads occupy. A saturated disk serves in proportion
   * to the bytes in flight, so reads must match the writes, or a backlog would starve its own
   * replay.
   */
  private static final int MAX_CONCURRENT_READS = 64;

  /** Fits one transfer buffer, after both ends are aligned to blocks. */
  private static final int MAX_MERGED_BYTES =
      TransferBuffers.READ_BUFFER_BYTES - 2 * Disk.BLOCK_BYTES;

  /** Holds a reference to {@code segment}, because {@code record} may be released meanwhile. */
  private record PendingRead(
      SegmentRecord record, Segment segment, Consumer<Optional<ByteString>> completion) {}

  private final DiskExecutor executor;
  private final SegmentPool pool;
  private final HeaderRepair headerRepair;

  /** Each element is one disk operation. */
  private final Deque<List<PendingRead>> queuedGroups = new ArrayDeque<>();

  private int runningCount;

  ReadQueue(DiskExecutor executor, SegmentPool pool, HeaderRepair headerRepair) {
    this.executor = executor;
    this.pool = pool;
    this.headerRepair = headerRepair;
  }

  void addReads(List<Read> reads) {
    List<List<PendingRead>> groups = new ArrayList<>();
    for (Read read : reads) {
      SegmentRecord record = (SegmentRecord) read.record();
      record.getSegment().referenceCount++;
      if (groups.isEmpty() || !canExtendGroup(groups.getLast(), record)) {
        groups.add(new ArrayList<>());
      }
      groups.getLast().add(new PendingRead(record, record.getSegment(), read.completion()));
    }
    queuedGroups.addAll(groups);
    startReads();
    for (List<PendingRead> group : groups) {
      PendingRead first = group.getFirst();
      headerRepair.verifyHeaderIfDue(first.segment(), first.record().getGeneration());
    }
  }

  /** Between the records of two writes lies the padding to a block. */
  private static boolean canExtendGroup(List<PendingRead> group, SegmentRecord next) {
    int gapBytes = next.getPosition() - group.getLast().record().getEndPosition();
    return group.getFirst().segment().equals(next.getSegment())
        && gapBytes >= 0
        && gapBytes < Disk.BLOCK_BYTES
        && next.getEndPosition() - group.getFirst().record().getPosition() <= MAX_MERGED_BYTES;
  }

  private void startReads() {
    while (!queuedGroups.isEmpty() && runningCount < MAX_CONCURRENT_READS) {
      List<PendingRead> group = queuedGroups.remove();
      runningCount++;
      executor.submit(disk -> readValues(disk, group), values -> finishGroup(group, values));
    }
  }

  /** Runs off the role thread. */
  private static List<ByteString> readValues(Disk disk, List<PendingRead> group)
      throws IOException {
    int startPosition = group.getFirst().record().getPosition();
    int byteCount = group.getLast().record().getEndPosition() - startPosition;
    ByteString bytes = disk.read(group.getFirst().segment().fileName, startPosition, byteCount);
    List<ByteString> values = new ArrayList<>(group.size());
    for (PendingRead read : group) {
      SegmentRecord record = read.record();
      values.add(record.decodeValue(bytes.substring(record.getPosition() - startPosition)));
    }
    return values;
  }

  private void finishGroup(List<PendingRead> group, Optional<List<ByteString>> values) {
    runningCount--;
    if (values.isEmpty() && group.size() > 1) {
      // One damaged record or block must not make the others unreadable.
      group.reversed().forEach(read -> queuedGroups.addFirst(List.of(read)));
      startReads();
      return;
    }
    for (PendingRead read : group) {
      read.segment().hasFailedRead |= values.isEmpty();
      pool.removeReference(read.segment());
    }
    startReads();
    for (int index = 0; index < group.size(); index++) {
      int valueIndex = index;
      group.get(index).completion().accept(values.map(list -> list.get(valueIndex)));
    }
  }
}
