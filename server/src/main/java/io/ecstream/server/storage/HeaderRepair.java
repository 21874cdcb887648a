package io.ecstream.server.storage;

import com.google.protobuf.ByteString;
import io.ecstream.server.runtime.Environment;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Verifies the header of a segment whose records are read, and rewrites a damaged one. A read needs
 * no header, but without it the next start may recover no record of the segment.
 */
final class HeaderRepair {
  private static final Logger LOGGER = LoggerFactory.getLogger(HeaderRepair.class);

  /** Below the delay between the passes of {@link Scrubber}, so that each pass verifies it. */
  private static final long CHECK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final Environment environment;
  private final DiskExecutor executor;
  private final SegmentPool pool;
  private final Predicate<Segment> trySealSegment;

  /** {@code trySealSegment} returns whether the segment has no other writer from now on. */
  HeaderRepair(
      Environment environment,
      DiskExecutor executor,
      SegmentPool pool,
      Predicate<Segment> trySealSegment) {
    this.environment = environment;
    this.executor = executor;
    this.pool = pool;
    this.trySealSegment = trySealSegment;
  }

  /** {@code generation} is that of an unreleased record of {@code segment}. */
  void verifyHeaderIfDue(Segment segment, long generation) {
    if (segment.isCheckingHeader
        || environment.getNanoTime() - segment.headerCheckNanos < CHECK_INTERVAL_NANOS) {
      return;
    }
    segment.isCheckingHeader = true;
    segment.referenceCount++;
    executor.submit(
        disk -> readHeader(disk, segment.fileName, generation),
        header -> {
          segment.hasFailedRead |= header.isEmpty();
          segment.isHeaderLost |= header.isEmpty();
          if (segment.isHeaderLost && trySealSegment.test(segment)) {
            executor.submit(
                disk -> writeHeader(disk, segment.fileName, generation),
                rewritten -> {
                  segment.isHeaderLost = rewritten.isEmpty();
                  finishCheck(segment);
                });
          } else {
            finishCheck(segment);
          }
        });
  }

  private void finishCheck(Segment segment) {
    segment.isCheckingHeader = false;
    segment.headerCheckNanos = environment.getNanoTime();
    pool.removeReference(segment);
  }

  private static ByteString readHeader(Disk disk, String fileName, long generation)
      throws IOException {
    ByteString header = disk.read(fileName, 0, SegmentFormat.FIRST_RECORD_POSITION);
    if (!SegmentFormat.decodeGenerations(fileName, header).contains(generation)) {
      throw new IOException("Checksum mismatch in both header copies of " + fileName);
    }
    return header;
  }

  private static ByteString writeHeader(Disk disk, String fileName, long generation)
      throws IOException {
    LOGGER.error("The header of {}/{} is damaged or unreadable; rewriting it", disk, fileName);
    disk.write(fileName, 0, List.of(SegmentFormat.encodeHeaderBlock(generation)));
    disk.syncFile(fileName);
    return readHeader(disk, fileName, generation);
  }
}
