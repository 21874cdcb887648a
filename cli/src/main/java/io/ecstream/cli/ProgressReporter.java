package io.ecstream.cli;

import java.io.PrintWriter;
import java.time.Duration;
import java.util.Locale;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/** Prints, at intervals, a count and its rate, or else why it has not changed. Thread-safe. */
public final class ProgressReporter implements AutoCloseable {
  private static final Duration INTERVAL = Duration.ofSeconds(2);

  private final PrintWriter errors;
  private final String subject;
  private final AtomicLong count = new AtomicLong();
  private final long startNanos = System.nanoTime();
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().daemon().name("progress").factory());
  private volatile Supplier<String> getProblem = () -> "";
  private volatile Supplier<String> findWaitReason = () -> "";
  private long printedCount;
  private String printedWaitReason = "";

  /** Starts to print lines such as "1,000 {@code subject} (500/s)". */
  @SuppressWarnings("FutureReturnValueIgnored")
  public ProgressReporter(PrintWriter errors, String subject) {
    this.errors = errors;
    this.subject = subject;
    timer.scheduleAtFixedRate(
        this::printProgress, INTERVAL.toMillis(), INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
  }

  /** {@code getProblem} returns what delays the work, or the empty string. */
  public void setProblemSupplier(Supplier<String> getProblem) {
    this.getProblem = getProblem;
  }

  /** {@code findWaitReason} returns why no work arrives, which is printed once per wait. */
  public void setWaitReasonSupplier(Supplier<String> findWaitReason) {
    this.findWaitReason = findWaitReason;
  }

  public void addCount(long increment) {
    count.addAndGet(increment);
  }

  public long getCount() {
    return count.get();
  }

  /** Prints the total count, the duration and the mean rate. */
  public void printSummary() {
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    errors.printf(
        Locale.ROOT,
        "%,d %s in %.1f s (%,.0f/s)%n",
        getCount(),
        subject,
        seconds,
        getCount() / seconds);
  }

  private void printProgress() {
    long currentCount = getCount();
    if (currentCount != printedCount) {
      long rate = (currentCount - printedCount) / INTERVAL.toSeconds();
      errors.printf(Locale.ROOT, "%,d %s (%,d/s)%n", currentCount, subject, rate);
      printedCount = currentCount;
      printedWaitReason = "";
      return;
    }
    String problem = getProblem.get();
    if (!problem.isEmpty()) {
      errors.printf(Locale.ROOT, "%,d %s; retrying: %s%n", currentCount, subject, problem);
    }
    String reason = findWaitReason.get();
    if (!reason.isEmpty() && !reason.equals(printedWaitReason)) {
      errors.printf(Locale.ROOT, "%,d %s; %s%n", currentCount, subject, reason);
      printedWaitReason = reason;
    }
  }

  @Override
  public void close() {
    timer.shutdownNow();
  }
}
