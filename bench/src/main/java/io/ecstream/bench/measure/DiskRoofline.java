package io.ecstream.bench.measure;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Measures how many payload bytes a second a directory can sync twice: parallel writers overwrite
 * preallocated files in large blocks and sync each block, with no other work.
 */
public final class DiskRoofline {
  private static final int COPY_COUNT = 2;
  private static final int WRITER_COUNT = 8;
  private static final int BLOCK_BYTES = 4 << 20;
  private static final long FILE_BYTES = 128L << 20;

  private DiskRoofline() {}

  public static double measurePayloadBytesPerSecond(Path directory, Duration duration)
      throws InterruptedException, ExecutionException {
    CyclicBarrier preallocated = new CyclicBarrier(WRITER_COUNT);
    Callable<Double> writer = () -> measureWriter(directory, duration, preallocated);
    double bytesPerSecond = 0;
    try (ExecutorService executor = Executors.newFixedThreadPool(WRITER_COUNT)) {
      List<Callable<Double>> writers = Collections.nCopies(WRITER_COUNT, writer);
      for (Future<Double> rate : executor.invokeAll(writers)) {
        bytesPerSecond += rate.get();
      }
    }
    return bytesPerSecond / COPY_COUNT;
  }

  private static double measureWriter(Path directory, Duration duration, CyclicBarrier preallocated)
      throws Exception {
    ByteBuffer block = ByteBuffer.allocateDirect(BLOCK_BYTES);
    while (block.hasRemaining()) {
      block.putLong(ThreadLocalRandom.current().nextLong());
    }
    Path file = Files.createTempFile(directory, "roofline", ".tmp");
    try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
      try {
        for (long position = 0; position < FILE_BYTES; position += BLOCK_BYTES) {
          writeBlock(channel, block, position);
        }
        channel.force(true);
      } finally {
        preallocated.await();
      }
      RunClock clock = RunClock.startAfter(0);
      long syncedBytes = 0;
      while (clock.getNanos() < duration.toNanos()) {
        writeBlock(channel, block, syncedBytes % FILE_BYTES);
        channel.force(false);
        syncedBytes += BLOCK_BYTES;
      }
      return syncedBytes * 1e9 / clock.getNanos();
    } finally {
      Files.delete(file);
    }
  }

  private static void writeBlock(FileChannel channel, ByteBuffer block, long position)
      throws IOException {
    block.clear();
    while (block.hasRemaining()) {
      channel.write(block, position + block.position());
    }
  }
}
