package io.ecstream.server.storage;

import io.ecstream.server.storage.RecordLog.StoredRecord;
import java.util.Iterator;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads the retained records of a log in passes, at a limited rate, so that damage is repaired
 * while the other copy exists. Records that are released within the pause between passes are rarely
 * read.
 */
public final class Scrubber {
  /** From the start of the node, or the end of a pass, to the next pass. */
  private static final long PASS_DELAY_NANOS = TimeUnit.SECONDS.toNanos(30);

  private static final long BYTES_PER_SECOND = 16 << 20;

  /** Limits the reads of small records to 256 per second. */
  private static final long MIN_CHARGED_BYTES = 64 << 10;

  /**
   * A record that is not released, and the action to run if it is unreadable or not recoverable.
   */
  public record Target(StoredRecord record, Runnable failureHandler) {}

  private final RecordLog log;
  private final Supplier<Iterator<Target>> startPass;
  private @Nullable Iterator<Target> pass;
  private boolean hasPolled;
  private boolean isReading;
  private long nextReadNanos;

  /** The iterator from {@code startPass} must be lazy, since records are released during a pass. */
  public Scrubber(RecordLog log, Supplier<Iterator<Target>> startPass) {
    this.log = log;
    this.startPass = startPass;
  }

  public void poll(long nowNanos) {
    if (!hasPolled) {
      hasPolled = true;
      nextReadNanos = nowNanos + PASS_DELAY_NANOS;
    }
    if (isReading || nowNanos - nextReadNanos < 0) {
      return;
    }
    if (pass == null) {
      pass = startPass.get();
    }
    if (!pass.hasNext()) {
      pass = null;
      nextReadNanos = nowNanos + PASS_DELAY_NANOS;
      return;
    }
    Target target = pass.next();
    long chargedBytes = Math.max(MIN_CHARGED_BYTES, target.record().getValueBytes());
    nextReadNanos = nowNanos + TimeUnit.SECONDS.toNanos(chargedBytes) / BYTES_PER_SECOND;
    isReading = true;
    log.read(
        target.record(),
        value -> {
          isReading = false;
          if (value.isEmpty() || !target.record().isRecoverable()) {
            target.failureHandler().run();
          }
        });
  }
}
