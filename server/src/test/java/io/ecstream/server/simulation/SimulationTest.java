package io.ecstream.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * Runs the simulation. {@code -Dsimulation.seeds=N} or {@code FIRST..LAST} chooses other seeds than
 * the fixed set, and {@code -Dsimulation.threads} the parallelism.
 */
final class SimulationTest {
  private static final String DEFAULT_SEEDS = "0..299";
  private static final int MAX_DEFAULT_THREAD_COUNT = 8;

  @Test
  void keepsEveryPromiseUnderSeededFaults() throws InterruptedException {
    String[] bounds = System.getProperty("simulation.seeds", DEFAULT_SEEDS).split("\\.\\.", -1);
    int threadCount =
        Integer.getInteger(
            "simulation.threads",
            Math.min(MAX_DEFAULT_THREAD_COUNT, Runtime.getRuntime().availableProcessors()));
    List<Throwable> failures = new ArrayList<>();
    long eventCount = 0;
    try (ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
      List<Future<Simulation.Summary>> runs =
          LongStream.rangeClosed(
                  Long.parseLong(bounds[0]), Long.parseLong(bounds[bounds.length - 1]))
              .mapToObj(seed -> executor.submit(() -> new Simulation(seed).run()))
              .toList();
      for (Future<Simulation.Summary> run : runs) {
        try {
          eventCount += run.get().eventCount();
        } catch (ExecutionException e) {
          Throwable failure = Objects.requireNonNull(e.getCause());
          failures.add(failure);
          System.out.println(String.valueOf(failure.getMessage()).lines().findFirst().orElse(""));
        }
      }
      System.out.printf(
          "%d of %d seeds failed; the others checked %d events%n",
          failures.size(), runs.size(), eventCount);
    }
    if (!failures.isEmpty()) {
      throw new AssertionError(failures.getFirst().getMessage(), failures.getFirst().getCause());
    }
  }

  @Test
  void repeatsARunExactlyFromItsSeed() {
    for (long seed = 0; seed < 5; seed++) {
      Simulation.Summary summary = new Simulation(seed).run();
      assertThat(summary.eventCount()).isPositive();
      assertThat(new Simulation(seed).run()).isEqualTo(summary);
    }
  }
}
