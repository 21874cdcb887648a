package io.ecstream.server.runtime;

import static io.ecstream.server.transport.SocketFixtures.createConfig;
import static io.ecstream.server.transport.SocketFixtures.createNode;
import static io.ecstream.server.transport.SocketFixtures.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.server.transport.NettyNetwork;
import io.ecstream.server.transport.SocketFixtures;
import io.ecstream.server.transport.TransportThreads;
import io.ecstream.server.wire.NodeMessage;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

@ParameterizedClass(name = "isSingleThreaded = {0}")
@ValueSource(booleans = {false, true})
class ProcessEnvironmentTest {
  private static final long LONG_DELAY_NANOS = TimeUnit.HOURS.toNanos(1);

  private final TransportThreads threads;
  private final CompletableFuture<Throwable> failure = new CompletableFuture<>();
  private final Set<Thread> roleThreads = ConcurrentHashMap.newKeySet();
  private final AtomicInteger pollCount = new AtomicInteger();
  private final Environment environment;
  private volatile long pollDelayNanos = LONG_DELAY_NANOS;

  ProcessEnvironmentTest(boolean isSingleThreaded) {
    MeterRegistry registry = new SimpleMeterRegistry();
    Thread.UncaughtExceptionHandler handler = (thread, exception) -> failure.complete(exception);
    threads = TransportThreads.create(0, handler);
    NodeExecutors executors =
        isSingleThreaded
            ? NodeExecutors.createSingleThreaded(threads.mainLoop(), handler)
            : NodeExecutors.createPooled(threads.mainLoop(), handler);
    MemoryAccount memory = MemoryAccount.createForProcess();
    Network network =
        new NettyNetwork(
            createConfig(null, createNode("sink-0")),
            "sink-0",
            null,
            threads,
            executors.role(),
            registry,
            memory);
    environment = new ProcessEnvironment("sink-0", executors, network, registry, memory);
    executors.role().start(new CountingRole());
    waitUntil("the first poll", () -> pollCount.get() > 0);
  }

  @AfterEach
  void stopThreads() {
    threads.close();
  }

  @Test
  void runsEveryCompletionOnTheRoleThread() {
    Set<Integer> results = ConcurrentHashMap.newKeySet();
    IntStream.range(0, 1000)
        .parallel()
        .forEach(
            index -> {
              environment.compute(() -> 2 * index, result -> recordResult(results, result));
              if (index < 10) {
                environment.runBlocking(() -> -1 - index, result -> recordResult(results, result));
              }
            });
    waitUntil("all tasks complete", () -> results.size() == 1010);
    assertThat(roleThreads).hasSize(1);
  }

  @Test
  void trainsTheChallengersOnOneThread() {
    Queue<Thread> taskThreads = new ConcurrentLinkedQueue<>();
    for (int index = 0; index < 100; index++) {
      environment.runBlocking(() -> 0, _ -> {});
      environment.computeChallengers(Thread::currentThread, taskThreads::add);
    }
    waitUntil("all tasks complete", () -> taskThreads.size() == 100);
    assertThat(Set.copyOf(taskThreads))
        .singleElement()
        .matches(thread -> !thread.getName().startsWith("disk"));
  }

  @Test
  void pollsAfterEveryTaskThatArrivesWhileIdle() {
    for (int index = 0; index < 200; index++) {
      CompletableFuture<Integer> countAtTask = new CompletableFuture<>();
      environment.execute(() -> countAtTask.complete(pollCount.get()));
      waitUntil("the next poll", () -> pollCount.get() > countAtTask.getNow(Integer.MAX_VALUE));
    }
  }

  @Test
  void pollsAtTheReturnedDelayAndNotWhileIdle() throws InterruptedException {
    Thread.sleep(100);
    assertThat(pollCount.get()).isLessThan(4);
    environment.execute(() -> pollDelayNanos = 1_000_000);
    waitUntil("timed polls", () -> pollCount.get() > 20);
  }

  @Test
  void aTaskWithADeadlineWakesTheRoleThreadOnlyIfItsNextPollIsLater() throws InterruptedException {
    List<String> names = new CopyOnWriteArrayList<>();
    waitUntil("the role thread waits", this::isRoleThreadWaiting);
    long nowNanos = environment.getNanoTime();
    environment.executeBy(nowNanos + 2 * LONG_DELAY_NANOS, () -> names.add("late"));
    Thread.sleep(50);
    assertThat(names).isEmpty();

    environment.executeBy(nowNanos + LONG_DELAY_NANOS / 2, () -> names.add("early"));
    waitUntil("both tasks have run", () -> names.equals(List.of("late", "early")));
  }

  @Test
  void pollsDuringAContinuousStreamOfTasks() {
    environment.execute(this::resubmitTask);
    waitUntil("polls between tasks", () -> pollCount.get() > 1000);
  }

  @Test
  void reportsAnExceptionOfARoleTask() {
    environment.execute(ProcessEnvironmentTest::throwFailure);
    assertThat(failure)
        .succeedsWithin(SocketFixtures.TIMEOUT)
        .isInstanceOf(FatalNodeException.class);
  }

  @Test
  void reportsAnExceptionOfAWorkerTask() {
    environment.compute(ProcessEnvironmentTest::throwFailure, result -> {});
    assertThat(failure)
        .succeedsWithin(SocketFixtures.TIMEOUT)
        .isInstanceOf(FatalNodeException.class);
  }

  private boolean isRoleThreadWaiting() {
    return Stream.of(roleThreads.iterator().next().getStackTrace())
        .anyMatch(frame -> frame.getMethodName().equals("epollWait0"));
  }

  private static Object throwFailure() {
    throw new FatalNodeException("expected by the test");
  }

  private void resubmitTask() {
    if (pollCount.get() <= 1000) {
      environment.execute(this::resubmitTask);
    }
  }

  private void recordResult(Set<Integer> results, int result) {
    roleThreads.add(Thread.currentThread());
    results.add(result);
  }

  private final class CountingRole implements Role {
    @Override
    public void handleMessage(String senderId, NodeMessage message) {}

    @Override
    public long poll() {
      roleThreads.add(Thread.currentThread());
      pollCount.incrementAndGet();
      return pollDelayNanos;
    }

    @Override
    public boolean isHealthy() {
      return true;
    }
  }
}
