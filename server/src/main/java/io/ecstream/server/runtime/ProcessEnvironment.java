package io.ecstream.server.runtime;

import io.micrometer.core.instrument.MeterRegistry;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** The {@link Environment} of a real process: the system clock, real threads and sockets. */
public final class ProcessEnvironment implements Environment {
  private final String nodeId;
  private final NodeExecutors executors;
  private final Network network;
  private final MeterRegistry registry;
  private final MemoryAccount memory;
  private final RandomGenerator random = new SplittableRandom();

  public ProcessEnvironment(
      String nodeId,
      NodeExecutors executors,
      Network network,
      MeterRegistry registry,
      MemoryAccount memory) {
    this.memory = memory;
    this.nodeId = nodeId;
    this.executors = executors;
    this.network = network;
    this.registry = registry;
  }

  @Override
  public String getNodeId() {
    return nodeId;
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
    return random;
  }

  @Override
  public Network getNetwork() {
    return network;
  }

  @Override
  public MeterRegistry getMeterRegistry() {
    return registry;
  }

  @Override
  public MemoryAccount getMemory() {
    return memory;
  }

  @Override
  public void execute(Runnable task) {
    executors.role().execute(task);
  }

  @Override
  public void executeBy(long deadlineNanos, Runnable task) {
    executors.role().executeBy(deadlineNanos, task);
  }

  @Override
  public <T> void compute(Supplier<T> task, Consumer<T> completion) {
    runThenComplete(executors.compute(), task, completion);
  }

  @Override
  public <T> void computeUpdates(Supplier<T> task, Consumer<T> completion) {
    runThenComplete(executors.updates(), task, completion);
  }

  @Override
  public <T> void computeChallengers(Supplier<T> task, Consumer<T> completion) {
    runThenComplete(executors.challengers(), task, completion);
  }

  @Override
  public <T> void runBlocking(Supplier<T> task, Consumer<T> completion) {
    runThenComplete(executors.blocking(), task, completion);
  }

  private <T> void runThenComplete(Executor executor, Supplier<T> task, Consumer<T> completion) {
    executor.execute(
        () -> {
          T result = task.get();
          execute(() -> completion.accept(result));
        });
  }
}
