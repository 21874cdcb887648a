package io.ecstream.server.storage;

import io.ecstream.server.runtime.MemoryAccount;

import com.google.protobuf.ByteString;
import io.ecstream.server.runtime.Environment;
import io.ecstream.server.runtime.Network;
import io.ecstream.server.storage.RecordLog.StoredRecord;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * Open-loop load on one payload log, for journal/record-log.md. Compile it against the server
 * module. Arguments: directory, records per second, record bytes, seconds, concurrent writes.
 */
public final class RecordLogLoad implements Environment {
  private final BlockingQueue<Runnable> tasks = new LinkedBlockingQueue<>();
  private final ExecutorService diskThreads = Executors.newCachedThreadPool();

  public static void main(String[] arguments) throws Exception {
    int rate = Integer.parseInt(arguments[1]);
    byte[] bytes = new byte[Integer.parseInt(arguments[2])];
    new SplittableRandom().nextBytes(bytes);
    ByteString value = ByteString.copyFrom(bytes);
    long[] latencies = new long[rate * Integer.parseInt(arguments[3])];
    RecordLogLoad environment = new RecordLogLoad();
    LogLayout layout = new LogLayout("payload", 8 << 20, 2, Integer.parseInt(arguments[4]), 0);
    RecordLog log = new SegmentedLog(environment, new FileDisk(Path.of(arguments[0])), layout);
    Deque<StoredRecord> retainedRecords = new ArrayDeque<>();
    int[] completedCount = {0};
    long startNanos = System.nanoTime() + 1_000_000_000L;
    for (int sentCount = 0; completedCount[0] < latencies.length; log.poll()) {
      long dueNanos = startNanos + sentCount * 1_000_000_000L / rate;
      boolean canSend = sentCount < latencies.length && sentCount - completedCount[0] < 1000;
      if (canSend && System.nanoTime() >= dueNanos) {
        int index = sentCount++;
        log.append(
            ByteString.copyFromUtf8("key"),
            value,
            record -> {
              latencies[index] = System.nanoTime() - dueNanos;
              completedCount[0]++;
              retainedRecords.add(record.orElseThrow());
              if (retainedRecords.size() > rate / 2) {
                log.release(retainedRecords.remove());
              }
            });
      }
      long waitNanos = canSend ? Math.min(dueNanos - System.nanoTime(), 20_000_000) : 1_000_000;
      Runnable task = environment.tasks.poll(waitNanos, TimeUnit.NANOSECONDS);
      if (task != null) {
        task.run();
      }
    }
    System.out.printf(
        "%.0f MB/s; first second %s; later %s%n",
        1e3 * latencies.length * bytes.length / (System.nanoTime() - startNanos),
        formatPercentiles(Arrays.copyOf(latencies, rate)),
        formatPercentiles(Arrays.copyOfRange(latencies, rate, latencies.length)));
    environment.diskThreads.shutdown();
  }

  private static String formatPercentiles(long[] latencies) {
    Arrays.sort(latencies);
    int count = latencies.length;
    return "p50 %.1f p99 %.1f max %.1f ms"
        .formatted(
            latencies[count / 2] / 1e6, latencies[count * 99 / 100] / 1e6, latencies[count - 1] / 1e6);
  }

  @Override
  public String getNodeId() {
    return "source-0";
  }

  @Override
  public long getUnixTimeMillis() {
    return System.currentTimeMillis();
  }

  @Override
  public long getNanoTime() {
    return System.nanoTime();
  }

  @Override
  public RandomGenerator getRandom() {
    return new SplittableRandom();
  }

  @Override
  public MemoryAccount getMemory() {
    throw new UnsupportedOperationException("The log uses no budget");
  }

  @Override
  public Network getNetwork() {
    throw new UnsupportedOperationException("The log uses no network");
  }

  @Override
  public MeterRegistry getMeterRegistry() {
    return new SimpleMeterRegistry();
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
  }

  @Override
  public <T> void compute(Supplier<T> task, Consumer<T> completion) {
    runBlocking(task, completion);
  }

  @Override
  public <T> void runBlocking(Supplier<T> task, Consumer<T> completion) {
    diskThreads.execute(
        () -> {
          T result = task.get();
          execute(() -> completion.accept(result));
        });
  }
}
