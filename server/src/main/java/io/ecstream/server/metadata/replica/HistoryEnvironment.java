package io.ecstream.server.metadata.replica;

import io.ecstream.server.runtime.Environment;
import io.ecstream.server.runtime.MemoryAccount;
import io.ecstream.server.runtime.Network;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** The environment of a source or sink, which sends through a {@link HistoryNetwork}. */
public final class HistoryEnvironment implements Environment {
  private final Environment environment;
  private final Network network;

  public HistoryEnvironment(Environment environment, MetadataReplica replica) {
    this(environment, new HistoryNetwork(environment.getNetwork(), replica));
  }

  private HistoryEnvironment(Environment environment, Network network) {
    this.environment = environment;
    this.network = network;
  }

  /**
   * Returns an environment that sends nothing after the next skip of lost input. A worker that
   * started before the skip would otherwise send its model as one of the new segment.
   */
  public static Environment createUntilNextSkip(Environment environment, MetadataReplica replica) {
    int skipCount = replica.getSegmentPosition().getSkipCount();
    return new HistoryEnvironment(
        environment, new HistoryNetwork(environment.getNetwork(), replica, skipCount));
  }

  @Override
  public Network getNetwork() {
    return network;
  }

  @Override
  public String getNodeId() {
    return environment.getNodeId();
  }

  @Override
  public long getNanoTime() {
    return environment.getNanoTime();
  }

  @Override
  public long getUnixTimeMillis() {
    return environment.getUnixTimeMillis();
  }

  @Override
  public RandomGenerator getRandom() {
    return environment.getRandom();
  }

  @Override
  public MeterRegistry getMeterRegistry() {
    return environment.getMeterRegistry();
  }

  @Override
  public MemoryAccount getMemory() {
    return environment.getMemory();
  }

  @Override
  public long getMaxResultIndexBytes() {
    return environment.getMaxResultIndexBytes();
  }

  @Override
  public void execute(Runnable task) {
    environment.execute(task);
  }

  @Override
  public <T> void compute(Supplier<T> task, Consumer<T> completion) {
    environment.compute(task, completion);
  }

  @Override
  public <T> void computeUpdates(Supplier<T> task, Consumer<T> completion) {
    environment.computeUpdates(task, completion);
  }

  @Override
  public <T> void computeChallengers(Supplier<T> task, Consumer<T> completion) {
    environment.computeChallengers(task, completion);
  }

  @Override
  public <T> void runBlocking(Supplier<T> task, Consumer<T> completion) {
    environment.runBlocking(task, completion);
  }
}
