package io.ecstream.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Runs the simulation. {@code -Dsimulation.seeds=N} or {@code FIRST..LAST} chooses other seeds than
 * the fixed set, and {@code -Dsimulation.threads} the parallelism.
 */
final class SimulationTest {
  private static final String DEFAULT_SEEDS = "0..199";
  private static final int MAX_DEFAULT_THREAD_COUNT = 8;

  @Test
  void keepsEveryPromiseUnderSeededFaults() throws InterruptedException {
    runSeeds(DEFAULT_SEEDS, Simulation::new);
  }

  @Test
  void keepsEveryPromiseUnderStorageFaults() throws InterruptedException {
    runSeeds("0..19", seed -> new Simulation(seed, Scenario.Kind.STORAGE_FAULTS));
  }

  @Test
  void keepsEveryPromiseAcrossJobUpdatesAndRollbacks() throws InterruptedException {
    runSeeds("0..39", Simulation::createWithJobUpdates);
  }

  @Test
  void keepsEveryPromiseWithHashedColumns() throws InterruptedException {
    runSeeds("0..19", Simulation::createWithHashedColumns);
  }

  @Test
  void keepsTheHashedWeightsThroughChangesResizingAndTheLossOfDisks() throws InterruptedException {
    runSeeds("0..23", Simulation::createWithHashedChanges);
  }

  @Test
  void keepsEveryPromiseAcrossScalingUpdates() throws InterruptedException {
    runSeeds("0..39", Simulation::createWithScalingUpdates);
  }

  @Test
  void keepsEveryPromiseWithTextIdsAndServedPredictions() throws InterruptedException {
    runSeeds("0..19", Simulation::createWithPackableEvents);
  }

  @Test
  void keepsEveryPromiseWithStreamFiltersAndLagLimits() throws InterruptedException {
    runSeeds("0..29", Simulation::createWithStreamFilters);
  }

  @Test
  void keepsEveryPromiseWithShardsWhoseReadersAreReplaced() throws InterruptedException {
    runSeeds("0..19", Simulation::createWithShards);
  }

  @Test
  void keepsEveryPromiseWithSeveralSinkPairs() throws InterruptedException {
    runSeeds("0..59", Simulation::createWithSinkPairs);
  }

  @Test
  void keepsEveryPromiseWhileSourcesAndSinksJoinAndLeave() throws InterruptedException {
    runSeeds("0..59", Simulation::createWithResizing);
  }

  @Test
  void keepsEveryPromiseWithEarlyDispatch() throws InterruptedException {
    assertThat(runSeeds("0..23", Simulation::createWithEarlyDispatch))
        .anyMatch(summary -> summary.earlyBatchCount() > 0);
  }

  @Test
  void keepsEveryPromiseOnSharedHosts() throws InterruptedException {
    runSeeds("0..39", Simulation::createWithSharedHosts);
  }

  @Test
  void keepsEveryPromiseThroughTheLossOfEachZone() throws InterruptedException {
    runSeeds("0..29", Simulation::createWithZoneLosses);
  }

  @Test
  void keepsEveryPromiseInThreeZones() throws InterruptedException {
    runSeeds("0..19", Simulation::createWithZones);
  }

  @Test
  void keepsEveryPromiseThroughConsecutiveFailovers() throws InterruptedException {
    runSeeds("0..39", Simulation::createWithConsecutiveFailovers);
  }

  @Test
  void keepsTheFailoverLimitWhileSourcesAndSinksJoinAndLeave() throws InterruptedException {
    runSeeds("0..19", Simulation::createWithTimedResizing);
  }

  /** The first hedge after a change of the failed processors goes to failed ones. */
  @ParameterizedTest
  @ValueSource(longs = {3384, 3415})
  void outputHasNoPauseIfAHedgeLosesItsProcessors(long seed) {
    assertThat(new Simulation(seed).run().longestGapNanos()).isLessThan(50_000_000);
  }

  @Test
  void outputResumesIfLaterHedgesFillTheHoldersQueues() {
    assertThatCode(new Simulation(11864)::run).doesNotThrowAnyException();
  }

  @Test
  void acknowledgementsHaveNoPauseThroughProcessorFaultsUnderTheCodedPlan() {
    assertThat(new Simulation(3449).run().longestGapNanos()).isLessThan(50_000_000);
    assertThat(new Simulation(1409, Scenario.Kind.PROCESSOR_FAULTS).run().longestGapNanos())
        .isLessThan(50_000_000);
  }

  @CanIgnoreReturnValue
  private static List<Simulation.Summary> runSeeds(
      String defaultSeeds, LongFunction<Simulation> createSimulation) throws InterruptedException {
    String[] bounds = System.getProperty("simulation.seeds", defaultSeeds).split("\\.\\.", -1);
    int threadCount =
        Integer.getInteger(
            "simulation.threads",
            Math.min(MAX_DEFAULT_THREAD_COUNT, Runtime.getRuntime().availableProcessors()));
    List<Throwable> failures = new ArrayList<>();
    List<Simulation.Summary> summaries = new ArrayList<>();
    try (ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
      List<Future<Simulation.Summary>> runs =
          LongStream.rangeClosed(
                  Long.parseLong(bounds[0]), Long.parseLong(bounds[bounds.length - 1]))
              .mapToObj(seed -> executor.submit(() -> createSimulation.apply(seed).run()))
              .toList();
      for (Future<Simulation.Summary> run : runs) {
        try {
          summaries.add(run.get());
        } catch (ExecutionException e) {
          Throwable failure = Objects.requireNonNull(e.getCause());
          failures.add(failure);
          System.out.println(String.valueOf(failure.getMessage()).lines().findFirst().orElse(""));
        }
      }
    }
    System.out.printf(
        "%d of %d seeds failed%n", failures.size(), failures.size() + summaries.size());
    summaries.stream()
        .collect(Collectors.groupingBy(Simulation.Summary::kind, TreeMap::new, Collectors.toList()))
        .forEach(SimulationTest::printTotals);
    if (!failures.isEmpty()) {
      throw new AssertionError(failures.getFirst().getMessage(), failures.getFirst().getCause());
    }
    return summaries;
  }

  @Test
  void repeatsARunExactlyFromItsSeed() {
    for (long seed = 0; seed < 5; seed++) {
      Simulation.Summary summary = new Simulation(seed).run();
      assertThat(summary.eventCount()).isPositive();
      assertThat(new Simulation(seed).run()).isEqualTo(summary);
    }
  }

  private static void printTotals(Scenario.Kind kind, List<Simulation.Summary> summaries) {
    System.out.printf(
        "%s: %d seeds passed, %d events checked, %d early micro-batches, longest gap %.1f ms%n",
        kind,
        summaries.size(),
        summaries.stream().mapToLong(Simulation.Summary::eventCount).sum(),
        summaries.stream().mapToLong(Simulation.Summary::earlyBatchCount).sum(),
        summaries.stream().mapToLong(Simulation.Summary::longestGapNanos).max().orElseThrow()
            / 1e6);
  }
}
