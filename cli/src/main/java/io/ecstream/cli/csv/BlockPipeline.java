package io.ecstream.cli.csv;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads blocks on one thread, converts them on several, and delivers them in input order. */
public final class BlockPipeline<T> implements AutoCloseable {
  /** Supplies the blocks in order, and then null. */
  public interface BlockSource<S> {
    @Nullable S readBlock() throws InterruptedException;
  }

  /** More workers would wait for the one reading thread. */
  private static final int MAX_WORKER_THREADS = 12;

  private static final int QUEUE_CAPACITY = 4 * MAX_WORKER_THREADS;

  private final BlockingQueue<CompletableFuture<Optional<T>>> queue =
      new ArrayBlockingQueue<>(QUEUE_CAPACITY);
  private final ExecutorService workers =
      Executors.newFixedThreadPool(
          Math.min(MAX_WORKER_THREADS, Runtime.getRuntime().availableProcessors()),
          Thread.ofPlatform().daemon().name("csv-worker-", 0).factory());
  private final Thread readerThread;
  private final List<CompletableFuture<Optional<T>>> peekedBlocks = new ArrayList<>();
  private boolean isExhausted;

  public <S> BlockPipeline(BlockSource<S> blocks, Function<S, T> converter) {
    readerThread =
        Thread.ofPlatform().daemon().name("csv-reader").start(() -> readBlocks(blocks, converter));
  }

  /**
   * Returns the next converted block, or null at the end; rethrows a failure to read or convert it.
   */
  public @Nullable T takeBlock() throws InterruptedException {
    if (isExhausted) {
      return null;
    }
    try {
      isExhausted = true;
      Optional<T> block =
          (peekedBlocks.isEmpty() ? queue.take() : peekedBlocks.removeFirst()).join();
      isExhausted = block.isEmpty();
      return block.orElse(null);
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  /** Returns whether {@link #takeBlock} would return at once, without a failure. */
  boolean hasConvertedBlock() {
    CompletableFuture<Optional<T>> next =
        peekedBlocks.isEmpty() ? queue.peek() : peekedBlocks.getFirst();
    return next != null && next.state() == Future.State.SUCCESS;
  }

  /**
   * Returns the block after the next {@code index} ones, which this method must have returned. It
   * consumes nothing, and returns null at the end and instead of a failure.
   */
  @Nullable T peekBlock(int index) throws InterruptedException {
    if (isExhausted) {
      return null;
    }
    if (index == peekedBlocks.size()) {
      peekedBlocks.add(queue.take());
    }
    return peekedBlocks.get(index).exceptionally(_ -> Optional.empty()).join().orElse(null);
  }

  private <S> void readBlocks(BlockSource<S> blocks, Function<S, T> converter) {
    try {
      try {
        for (S next = blocks.readBlock(); next != null; next = blocks.readBlock()) {
          S block = next;
          queue.put(
              CompletableFuture.supplyAsync(() -> Optional.of(converter.apply(block)), workers));
        }
        queue.put(CompletableFuture.completedFuture(Optional.empty()));
      } catch (RuntimeException | Error e) {
        queue.put(CompletableFuture.failedFuture(e));
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  @Override
  public void close() {
    readerThread.interrupt();
    workers.shutdownNow();
  }
}
