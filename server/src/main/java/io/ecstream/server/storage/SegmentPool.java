package io.ecstream.server.storage;

import com.google.protobuf.ByteString;
import io.ecstream.server.runtime.Environment;
import io.ecstream.server.storage.Segment.State;
import io.ecstream.server.storage.SegmentFormat.Frame;
import io.micrometer.core.instrument.Gauge;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The life cycle of one log's segments: recovery, reuse, growth and deletion.
 *
 * <p>An idle log fills a few spare segments with zeros, so that a sync has no file metadata to
 * commit. A busy log that has no free segment writes its records straight into a new file, because
 * zeros would double the disk traffic at the worst time (journal/record-log.md).
 */
final class SegmentPool {
  /** One maintenance step per interval, as deleting a file can stall the syncs of a whole disk. */
  static final long MAINTENANCE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  static final long SURPLUS_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);

  private static final ByteString ZERO_BLOCK = ByteString.copyFrom(new byte[Disk.BLOCK_BYTES]);

  private final Environment environment;
  private final DiskExecutor executor;
  private final LogLayout layout;

  /** Most recently freed first, so that the surplus collects at the end. */
  private final Deque<Segment> freeSegments = new ArrayDeque<>();

  private final Deque<Segment> deletableSegments = new ArrayDeque<>();
  private long nextFileNumber;
  private boolean hasDiskSpace = true;
  private boolean isMaintenanceRunning;
  private long nextMaintenanceNanos;

  SegmentPool(Environment environment, DiskExecutor executor, LogLayout layout) {
    this.environment = environment;
    this.executor = executor;
    this.layout = layout;
    nextMaintenanceNanos = environment.getNanoTime();
    Gauge.builder("ecstream.storage.full", () -> hasDiskSpace ? 0 : 1)
        .description("1 while the disk has no space for another file of this log")
        .tag("log", layout.name())
        .register(environment.getMeterRegistry());
  }

  /** Adopts the existing files, and returns their intact records after syncing them. Blocks. */
  List<SegmentRecord> recoverRecords(Disk disk) throws IOException {
    Pattern fileNamePattern = Pattern.compile(layout.name() + "-(\\d{1,18})\\.segment");
    List<SegmentRecord> records = new ArrayList<>();
    for (String fileName : disk.listFiles()) {
      Matcher matcher = fileNamePattern.matcher(fileName);
      if (!matcher.matches()) {
        continue;
      }
      nextFileNumber = Math.max(nextFileNumber, Long.parseLong(matcher.group(1)) + 1);
      try {
        disk.syncFile(fileName);
      } catch (IOException e) {
        throw new IOException("cannot sync " + fileName + ": " + e, e);
      }
      SegmentReader.Content content = SegmentReader.readSegment(disk, fileName);
      Segment segment = new Segment(fileName, /* hasFile= */ true);
      segment.headerCheckNanos = environment.getNanoTime();
      // The unreadable blocks may hold a record's last copy, which a later start may be able to
      // read.
      segment.referenceCount = content.hasUnreadableBlocks() ? 1 : 0;
      if (content.isDamaged()) {
        segment.hasFailedRead = true;
        executor.countFailure();
      }
      for (Frame frame : content.frames()) {
        records.add(new SegmentRecord(segment, frame));
        segment.referenceCount++;
      }
      closeSegment(segment, State.SEALED);
    }
    disk.syncDirectory();
    hasDiskSpace = checkDiskSpace(disk);
    return records;
  }

  boolean canOpenSegment() {
    return !freeSegments.isEmpty() || hasDiskSpace;
  }

  /** Returns an empty segment, possibly without a file. Requires {@link #canOpenSegment}. */
  Segment openSegment() {
    Segment segment = freeSegments.isEmpty() ? allocateSegment() : freeSegments.pop();
    segment.state = State.OPEN;
    segment.generation = environment.getRandom().nextLong();
    segment.writePosition = 0;
    segment.headerCheckNanos = environment.getNanoTime();
    return segment;
  }

  /** Ends the writing of {@code segment}; {@code state} is SEALED or RETIRED. */
  void closeSegment(Segment segment, State state) {
    segment.state = state;
    reclaimIfUnused(segment);
  }

  void removeReference(Segment segment) {
    segment.referenceCount--;
    reclaimIfUnused(segment);
  }

  /**
   * Creates the file of {@code segment}. Blocks.
   *
   * @return false, having created nothing, if the disk has only its reserve left
   */
  boolean createFile(Disk disk, Segment segment) throws IOException {
    if (!checkDiskSpace(disk)) {
      return false;
    }
    disk.createFile(segment.fileName);
    return true;
  }

  /** Stops growth until a maintenance step finds space again. */
  void recordFullDisk() {
    hasDiskSpace = false;
  }

  /** Starts the next maintenance step if it is due. */
  void poll(boolean isLogIdle) {
    long nowNanos = environment.getNanoTime();
    if (isMaintenanceRunning || nowNanos - nextMaintenanceNanos < 0) {
      return;
    }
    if (freeSegments.size() > layout.spareSegmentCount()
        && nowNanos - freeSegments.getLast().freedAtNanos >= SURPLUS_TIMEOUT_NANOS
        && deletableSegments.isEmpty()) {
      deletableSegments.add(freeSegments.removeLast());
    }
    if (!deletableSegments.isEmpty()) {
      deleteSegment(deletableSegments.remove());
    } else if (!hasDiskSpace) {
      runMaintenance(this::checkDiskSpace, hasSpace -> {});
    } else if (isLogIdle && freeSegments.size() < layout.spareSegmentCount()) {
      prepareSpareSegment(allocateSegment());
    }
  }

  private void deleteSegment(Segment segment) {
    runMaintenance(
        disk -> {
          // No directory sync: a file that reappears holds only released or failed records.
          disk.deleteFile(segment.fileName);
          return checkDiskSpace(disk);
        },
        hasSpace -> {
          if (hasSpace.isEmpty()) {
            deletableSegments.add(segment);
          }
        });
  }

  private void prepareSpareSegment(Segment segment) {
    List<ByteString> zeros =
        Collections.nCopies(layout.segmentBytes() / Disk.BLOCK_BYTES, ZERO_BLOCK);
    runMaintenance(
        disk -> {
          if (!createFile(disk, segment)) {
            return false;
          }
          disk.write(segment.fileName, 0, zeros);
          disk.syncFile(segment.fileName);
          disk.syncDirectory();
          return true;
        },
        hasSpace -> {
          if (hasSpace.isEmpty()) {
            closeSegment(segment, State.RETIRED);
          } else if (hasSpace.get()) {
            segment.hasFile = true;
            closeSegment(segment, State.SEALED);
          }
        });
  }

  /** Runs {@code step}, which returns whether the disk has space for another segment. */
  private void runMaintenance(
      DiskExecutor.Operation<Boolean> step, Consumer<Optional<Boolean>> completion) {
    isMaintenanceRunning = true;
    executor.submit(
        step,
        hasSpace -> {
          isMaintenanceRunning = false;
          nextMaintenanceNanos = environment.getNanoTime() + MAINTENANCE_INTERVAL_NANOS;
          hasDiskSpace = hasSpace.orElse(hasDiskSpace);
          completion.accept(hasSpace);
        });
  }

  private boolean checkDiskSpace(Disk disk) throws IOException {
    return disk.getTotalBytes() == 0
        || disk.getUsableBytes() >= layout.reservedBytes() + layout.segmentBytes();
  }

  private Segment allocateSegment() {
    return new Segment(layout.formatFileName(nextFileNumber++), /* hasFile= */ false);
  }

  private void reclaimIfUnused(Segment segment) {
    if (segment.referenceCount > 0) {
      return;
    }
    if (segment.state == State.RETIRED
        || (segment.state == State.SEALED && segment.hasFailedRead)) {
      deletableSegments.add(segment);
    } else if (segment.state == State.SEALED) {
      segment.state = State.FREE;
      segment.freedAtNanos = environment.getNanoTime();
      freeSegments.push(segment);
    }
  }
}
