package io.ecstream.server.node;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.io.PrintStream;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;

/**
 * Queues lines for a thread that writes them to the log, so that a log reader that has stopped
 * blocks no other thread. A line that does not fit in the queue is dropped and counted.
 * Thread-safe.
 */
final class LogQueue extends OutputStream {
  static final int CAPACITY_BYTES = 256 << 10;

  private final PrintStream log;
  private final ByteArrayOutputStream partialLine = new ByteArrayOutputStream();
  private final Queue<byte[]> lines = new ArrayDeque<>();

  /** Includes the line that is being written. */
  private int queuedBytes;

  private long droppedLineCount;
  private long reportedLineCount;

  private LogQueue(PrintStream log) {
    this.log = log;
  }

  static LogQueue startWriter(PrintStream log) {
    LogQueue queue = new LogQueue(log);
    Thread.ofPlatform().name("log-writer").daemon().start(queue::writeLines);
    return queue;
  }

  /** Queues all output to {@link System#err}, which SLF4J and java.util.logging write to. */
  static LogQueue replaceStandardError() {
    LogQueue queue = startWriter(System.err);
    System.setErr(new PrintStream(queue, false, System.err.charset()));
    return queue;
  }

  void registerMeters(MeterRegistry registry) {
    FunctionCounter.builder("ecstream.log.dropped.lines", this, LogQueue::getDroppedLineCount)
        .description("Log lines that were dropped because standard error was not read")
        .register(registry);
  }

  @Override
  public synchronized void write(int value) {
    partialLine.write(value);
    if (value != '\n') {
      return;
    }
    if (queuedBytes + partialLine.size() > CAPACITY_BYTES) {
      droppedLineCount++;
    } else {
      queueLine(partialLine.toByteArray());
    }
    partialLine.reset();
  }

  @Override
  public synchronized void write(byte[] bytes, int offset, int length) {
    for (int index = offset; index < offset + length; index++) {
      write(bytes[index]);
    }
  }

  /** Waits until every queued line is written, or for at most {@code timeout}. */
  synchronized void waitUntilWritten(Duration timeout) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (queuedBytes > 0 && deadlineNanos - System.nanoTime() > 0) {
      TimeUnit.NANOSECONDS.timedWait(this, deadlineNanos - System.nanoTime());
    }
  }

  private synchronized long getDroppedLineCount() {
    return droppedLineCount;
  }

  private void queueLine(byte[] line) {
    lines.add(line);
    queuedBytes += line.length;
    notifyAll();
  }

  private void writeLines() {
    try {
      while (true) {
        byte[] line = takeLine();
        log.writeBytes(line);
        log.flush();
        releaseLine(line);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private synchronized byte[] takeLine() throws InterruptedException {
    while (lines.isEmpty()) {
      wait();
    }
    return lines.remove();
  }

  /** Frees the space of a written line. Once the queue is empty, reports the dropped lines. */
  private synchronized void releaseLine(byte[] line) {
    queuedBytes -= line.length;
    if (lines.isEmpty() && droppedLineCount > reportedLineCount) {
      queueLine(
          "WARN Dropped %d log lines, because standard error was not read\n"
              .formatted(droppedLineCount - reportedLineCount)
              .getBytes(log.charset()));
      reportedLineCount = droppedLineCount;
    }
    notifyAll();
  }
}
