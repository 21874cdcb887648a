package io.ecstream.server.storage;

import com.google.protobuf.ByteString;
import io.ecstream.server.runtime.Environment;
import io.ecstream.server.storage.RecordLog.StoredRecord;
import io.ecstream.server.storage.Segment.State;
import io.ecstream.server.storage.SegmentFormat.Frame;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * A {@link RecordLog} on recycled segment files. Queued appends share one write and one sync, and
 * several such writes run at once, each on its own segment.
 */
final class SegmentedLog implements RecordLog {
  /** How long {@link #isWritable} stays false after a failed write. */
  static final long FAILURE_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** Beyond this size a write gains no throughput, and delays its first record. */
  private static final int MAX_WRITE_BYTES = 2 << 20;

  /** Smaller queues wait for a running write: every write and sync has a fixed cost in CPU time. */
  private static final int MIN_CONCURRENT_WRITE_BYTES = 1 << 20;

  /** A smaller queue waits for the end of the current task, which may append more. */
  private static final int MIN_IMMEDIATE_WRITE_BYTES = 128 << 10;

  private record Append(
      ByteString key, ByteString value, Consumer<Optional<StoredRecord>> completion) {
    int getRecordBytes() {
      return SegmentFormat.computeRecordBytes(key.size(), value.size());
    }
  }

  private enum WriteOutcome {
    SYNCED,
    DISK_FULL,
    FAILED
  }

  private final Environment environment;
  private final LogLayout layout;
  private final int minConcurrentWriteBytes;
  private final DiskExecutor executor;
  private final SegmentPool pool;
  private final ReadQueue readQueue;
  private final Deque<Append> queuedAppends = new ArrayDeque<>();

  /** Open segments with no write in progress, most recently written first. */
  private final Deque<Segment> idleSegments = new ArrayDeque<>();

  private List<StoredRecord> recoveredRecords;
  private long queuedBytes;
  private int runningWriteCount;
  private long backoffEndNanos;

  /** Recovers the log. Blocks. */
  SegmentedLog(Environment environment, Disk disk, LogLayout layout) throws IOException {
    this.environment = environment;
    this.layout = layout;
    minConcurrentWriteBytes = Math.min(MIN_CONCURRENT_WRITE_BYTES, layout.segmentBytes() / 8);
    executor = new DiskExecutor(environment, disk, layout.name());
    pool = new SegmentPool(environment, executor, layout);
    readQueue =
        new ReadQueue(
            executor, pool, new HeaderRepair(environment, executor, pool, this::trySealSegment));
    recoveredRecords = List.copyOf(pool.recoverRecords(disk));
    backoffEndNanos = environment.getNanoTime();
  }

  @Override
  public List<StoredRecord> takeRecoveredRecords() {
    List<StoredRecord> records = recoveredRecords;
    recoveredRecords = List.of();
    return records;
  }

  @Override
  public void append(
      ByteString key, ByteString value, Consumer<Optional<StoredRecord>> completion) {
    if (key.size() > MAX_KEY_BYTES || value.size() > MAX_VALUE_BYTES) {
      throw new IllegalArgumentException(
          "key has %d bytes and value has %d; the limits are %d and %d"
              .formatted(key.size(), value.size(), MAX_KEY_BYTES, MAX_VALUE_BYTES));
    }
    Append append = new Append(key, value, completion);
    queuedAppends.add(append);
    queuedBytes += append.getRecordBytes();
    if (queuedBytes >= Math.min(minConcurrentWriteBytes, MIN_IMMEDIATE_WRITE_BYTES)) {
      startWrites();
    } else if (queuedAppends.size() == 1 && runningWriteCount == 0) {
      // The appends of the current task, and of the queued ones, share the write.
      environment.execute(this::startWrites);
    }
  }

  @Override
  public void read(StoredRecord record, Consumer<Optional<ByteString>> completion) {
    readAll(List.of(new Read(record, completion)));
  }

  @Override
  public void readAll(List<Read> reads) {
    readQueue.addReads(reads);
  }

  @Override
  public void release(StoredRecord record) {
    SegmentRecord segmentRecord = (SegmentRecord) record;
    pool.removeReference(segmentRecord.getSegment());
    segmentRecord.markReleased();
  }

  @Override
  public boolean isWritable() {
    return environment.getNanoTime() - backoffEndNanos >= 0
        && (pool.canOpenSegment() || !idleSegments.isEmpty() || runningWriteCount > 0);
  }

  @Override
  public void poll() {
    pool.poll(/* isLogIdle= */ runningWriteCount == 0);
  }

  private void startWrites() {
    while (!queuedAppends.isEmpty()
        && runningWriteCount < layout.maxConcurrentWrites()
        && (runningWriteCount == 0 || queuedBytes >= minConcurrentWriteBytes)) {
      Optional<Segment> segment = takeSegment(queuedAppends.element().getRecordBytes());
      if (segment.isPresent()) {
        startWrite(segment.get());
      } else if (runningWriteCount > 0) {
        return; // The segment of a running write may have space left.
      } else {
        Append append = takeAppend();
        environment.execute(() -> append.completion().accept(Optional.empty()));
      }
    }
  }

  private Append takeAppend() {
    Append append = queuedAppends.remove();
    queuedBytes -= append.getRecordBytes();
    return append;
  }

  /** Returns a segment that is empty or has space for {@code recordBytes}. */
  private Optional<Segment> takeSegment(int recordBytes) {
    while (!idleSegments.isEmpty()) {
      Segment segment = idleSegments.pop();
      if (segment.writePosition + recordBytes <= layout.segmentBytes()) {
        return Optional.of(segment);
      }
      pool.closeSegment(segment, State.SEALED);
    }
    return pool.canOpenSegment() ? Optional.of(pool.openSegment()) : Optional.empty();
  }

  /** Returns false while a write to {@code segment} is in progress. */
  private boolean trySealSegment(Segment segment) {
    if (idleSegments.remove(segment)) {
      pool.closeSegment(segment, State.SEALED);
    }
    return segment.state != State.OPEN;
  }

  private void startWrite(Segment segment) {
    int startPosition = segment.writePosition;
    int endPosition = Math.max(startPosition, SegmentFormat.FIRST_RECORD_POSITION);
    int limit = Math.min(layout.segmentBytes(), startPosition + MAX_WRITE_BYTES);
    List<Append> appends = new ArrayList<>();
    List<Frame> frames = new ArrayList<>();
    do {
      Append append = takeAppend();
      appends.add(append);
      frames.add(new Frame(segment.generation, endPosition, append.key(), append.value()));
      endPosition += append.getRecordBytes();
    } while (!queuedAppends.isEmpty()
        && endPosition + queuedAppends.element().getRecordBytes() <= limit);
    segment.writePosition = Disk.roundUpToBlock(endPosition);
    runningWriteCount++;
    executor.submit(
        disk -> writeFrames(disk, segment, startPosition, frames),
        outcome -> completeWrite(segment, appends, frames, outcome.orElse(WriteOutcome.FAILED)));
  }

  /** Runs off the role thread, which meanwhile changes only the segment's reference count. */
  private WriteOutcome writeFrames(Disk disk, Segment segment, int position, List<Frame> frames)
      throws IOException {
    if (!segment.hasFile && !pool.createFile(disk, segment)) {
      return WriteOutcome.DISK_FULL;
    }
    List<ByteString> parts = new ArrayList<>();
    if (position == 0) {
      parts.add(SegmentFormat.encodeHeaderBlock(segment.generation));
    }
    frames.forEach(frame -> parts.addAll(SegmentFormat.encodeRecord(frame)));
    disk.write(segment.fileName, position, parts);
    disk.syncFile(segment.fileName);
    if (!segment.hasFile) {
      disk.syncDirectory();
    }
    return WriteOutcome.SYNCED;
  }

  private void completeWrite(
      Segment segment, List<Append> appends, List<Frame> frames, WriteOutcome outcome) {
    runningWriteCount--;
    switch (outcome) {
      case SYNCED -> {
        segment.hasFile = true;
        segment.referenceCount += frames.size();
        idleSegments.push(segment);
      }
      case DISK_FULL -> pool.recordFullDisk();
      case FAILED -> {
        backoffEndNanos = environment.getNanoTime() + FAILURE_BACKOFF_NANOS;
        pool.closeSegment(segment, State.RETIRED);
      }
    }
    startWrites();
    for (int i = 0; i < appends.size(); i++) {
      Optional<StoredRecord> record =
          outcome == WriteOutcome.SYNCED
              ? Optional.of(new SegmentRecord(segment, frames.get(i)))
              : Optional.empty();
      appends.get(i).completion().accept(record);
    }
  }
}
