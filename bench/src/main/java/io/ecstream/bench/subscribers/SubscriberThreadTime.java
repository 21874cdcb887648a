package io.ecstream.bench.subscribers;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.lang.management.ThreadMXBean;
import java.util.Map;
import java.util.TreeMap;

/** The CPU time of this process's threads that serve the subscribers, by their purpose. */
final class SubscriberThreadTime {
  static final String CHECKER_THREAD_NAME = "delivery-checker";

  /** The polling threads are virtual, so their time is that of the JDK's carrier threads. */
  private static final Map<String, String> PURPOSES_BY_PREFIX =
      Map.of(
          "ecstream-client-sink",
          "client",
          "ForkJoinPool-",
          "polling",
          CHECKER_THREAD_NAME,
          "checker");

  private SubscriberThreadTime() {}

  /** Returns the seconds that the living threads have used since their start. */
  static Map<String, Double> readSeconds() {
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    Map<String, Double> secondsByPurpose = new TreeMap<>();
    for (ThreadInfo thread : threads.getThreadInfo(threads.getAllThreadIds())) {
      if (thread != null) {
        double seconds = Math.max(0, threads.getThreadCpuTime(thread.getThreadId())) / 1e9;
        PURPOSES_BY_PREFIX.forEach(
            (prefix, purpose) ->
                secondsByPurpose.merge(
                    purpose, thread.getThreadName().startsWith(prefix) ? seconds : 0, Double::sum));
      }
    }
    return secondsByPurpose;
  }
}
