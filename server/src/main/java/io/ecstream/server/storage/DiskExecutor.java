package io.ecstream.server.storage;

import io.ecstream.files.FileLostException;
import io.ecstream.server.runtime.Environment;
import io.micrometer.core.instrument.Counter;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the disk operations of one log off the role thread, and counts and logs their failures. */
public final class DiskExecutor {
  private static final Logger LOGGER = LoggerFactory.getLogger(DiskExecutor.class);
  private static final long WARNING_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** A blocking operation. */
  public interface Operation<T> {
    T run(Disk disk) throws IOException;
  }

  private final Environment environment;
  private final Disk disk;
  private final String logName;
  private final Counter failureCounter;
  private final AtomicLong nextWarningNanos;

  public DiskExecutor(Environment environment, Disk disk, String logName) {
    this.environment = environment;
    this.disk = disk;
    this.logName = logName;
    failureCounter =
        Counter.builder("ecstream.storage.failures")
            .description("Failed disk operations, and damaged files that a start has found")
            .tag("log", logName)
            .register(environment.getMeterRegistry());
    nextWarningNanos = new AtomicLong(environment.getNanoTime());
  }

  /**
   * Passes the result of {@code operation}, or empty if it failed, to {@code completion}. A {@link
   * FileLostException} stops the node, since records that it has confirmed no longer exist.
   */
  public <T> void submit(Operation<T> operation, Consumer<Optional<T>> completion) {
    environment.runBlocking(() -> runOperation(operation), completion);
  }

  /** Counts damage that was found without {@link #submit}. */
  void countFailure() {
    failureCounter.increment();
  }

  private <T> Optional<T> runOperation(Operation<T> operation) {
    try {
      return Optional.of(operation.run(disk));
    } catch (FileLostException e) {
      throw DiskWatcher.createFailure(e);
    } catch (IOException e) {
      failureCounter.increment();
      long nowNanos = environment.getNanoTime();
      long dueNanos = nextWarningNanos.get();
      if (nowNanos - dueNanos >= 0
          && nextWarningNanos.compareAndSet(dueNanos, nowNanos + WARNING_INTERVAL_NANOS)) {
        LOGGER.warn("An operation of the {} log in {} failed: {}", logName, disk, e.toString());
      }
      return Optional.empty();
    }
  }
}
