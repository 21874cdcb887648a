package io.ecstream.server.runtime;

import static io.ecstream.server.transport.SocketFixtures.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

class WorkerPoolTest {
  private final List<Thread> threads = new CopyOnWriteArrayList<>();
  private final WorkerPool pool = new WorkerPool(2, this::createThread);

  @Test
  void queuesTasksInOrderAtItsBoundAndThenPrefersTheWorkerThatBecameIdleLast() {
    CompletableFuture<Void> firstRelease = new CompletableFuture<>();
    CompletableFuture<Void> secondRelease = new CompletableFuture<>();
    List<Integer> indexes = new CopyOnWriteArrayList<>();
    pool.execute(firstRelease::join);
    pool.execute(secondRelease::join);
    List.of(1, 2, 3).forEach(index -> pool.execute(() -> indexes.add(index)));
    assertThat(threads).hasSize(2);

    firstRelease.complete(null);
    waitUntilIdle(threads.getFirst());
    assertThat(indexes).containsExactly(1, 2, 3);
    secondRelease.complete(null);
    waitUntilIdle(threads.getLast());

    assertThat(CompletableFuture.supplyAsync(Thread::currentThread, pool).join())
        .isSameAs(threads.getLast());
  }

  private Thread createThread(Runnable task) {
    threads.add(Thread.ofPlatform().daemon().unstarted(task));
    return threads.getLast();
  }

  private static void waitUntilIdle(Thread thread) {
    waitUntil("the worker is idle", () -> LockSupport.getBlocker(thread) instanceof WorkerPool);
  }
}
