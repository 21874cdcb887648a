package io.ecstream.server.simulation;

import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;

/** Runs a range of seeds, and prints a line for each as it ends. The script "run" starts it. */
final class SeedRunner {
  public static void main(String[] arguments) throws NoSuchMethodException {
    long firstSeed = Long.parseLong(arguments[0]);
    long lastSeed = Long.parseLong(arguments[1]);
    int threadCount = Integer.parseInt(arguments[2]);
    Method factory =
        arguments.length > 3
            ? Simulation.class.getDeclaredMethod("createWith" + arguments[3], long.class)
            : null;
    AtomicLong failureCount = new AtomicLong();
    AtomicLong eventCount = new AtomicLong();
    try (ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
      for (long nextSeed = firstSeed; nextSeed <= lastSeed; nextSeed++) {
        long seed = nextSeed;
        executor.execute(
            () -> {
              try {
                Simulation.Summary summary = createSimulation(factory, seed).run();
                eventCount.addAndGet(summary.eventCount());
                System.out.println("passed " + seed + " " + summary);
              } catch (Throwable failure) {
                failureCount.incrementAndGet();
                System.out.println(
                    "FAILED " + seed + " " + failure.toString().lines().findFirst().orElseThrow());
                failure.printStackTrace();
              }
            });
      }
    }
    System.out.printf(
        "%d of %d seeds failed; %d events checked in %d CPU seconds%n",
        failureCount.get(),
        lastSeed - firstSeed + 1,
        eventCount.get(),
        ProcessHandle.current().info().totalCpuDuration().orElseThrow().toSeconds());
    System.exit(failureCount.get() == 0 ? 0 : 1);
  }

  private static Simulation createSimulation(Method factory, long seed)
      throws IllegalAccessException, InvocationTargetException {
    return factory == null ? new Simulation(seed) : (Simulation) factory.invoke(null, seed);
  }
}
