package io.ecstream.cli.csv;

import java.util.Optional;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads blocks on one thread, parses them on several, and delivers them in input order. */
public final class BlockPipeline<T> implements AutoCloseable {
  /** More parsers would wait for the one reading thread. */
  private static final int MAX_PARSER_THREADS = 8;

  private static final int QUEUE_CAPACITY = 4 * MAX_PARSER_THREADS;

  private final BlockingQueue<CompletableFuture<Optional<T>>> queue =
      new ArrayBlockingQueue<>(QUEUE_CAPACITY);
  private final ExecutorService parsers =
      Executors.newFixedThreadPool(
          Math.min(MAX_PARSER_THREADS, Runtime.getRuntime().availableProcessors()),
          Thread.ofPlatform().daemon().name("csv-parser-", 0).factory());
  private final Thread readerThread;
  private boolean isExhausted;

  BlockPipeline(Supplier<@Nullable RowBlock> blocks, Function<RowBlock, T> parser) {
    readerThread =
        Thread.ofPlatform().daemon().name("csv-reader").start(() -> readBlocks(blocks, parser));
  }

  /** Returns the next parsed block, or null at the end; rethrows a failure to read or parse it. */
  public @Nullable T takeBlock() throws InterruptedException {
    if (isExhausted) {
      return null;
    }
    try {
      isExhausted = true;
      Optional<T> block = queue.take().join();
      isExhausted = block.isEmpty();
      return block.orElse(null);
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  private void readBlocks(Supplier<@Nullable RowBlock> blocks, Function<RowBlock, T> parser) {
    try {
      try {
        for (RowBlock next = blocks.get(); next != null; next = blocks.get()) {
          RowBlock block = next;
          queue.put(CompletableFuture.supplyAsync(() -> Optional.of(parser.apply(block)), parsers));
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
    parsers.shutdownNow();
  }
}
