package io.ecstream.launcher;

import io.ecstream.config.EnumNames;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Reports what a wait for nodes is waiting for, in at most one line per 5 s. */
final class StartProgress {
  private static final Duration INTERVAL = Duration.ofSeconds(5);
  private static final int MAX_NAMED_NODE_COUNT = 3;

  private final Consumer<String> output;
  private long lastLineNanos = System.nanoTime();

  StartProgress(Consumer<String> output) {
    this.output = output;
  }

  void reportLine(String line) {
    if (System.nanoTime() - lastLineNanos >= INTERVAL.toNanos()) {
      lastLineNanos = System.nanoTime();
      output.accept(line);
    }
  }

  void reportPendingNodes(List<NodeStatus> statuses) {
    if (statuses.isEmpty()) {
      return;
    }
    int unnamedCount = statuses.size() - MAX_NAMED_NODE_COUNT;
    reportLine(
        statuses.stream()
            // A paused node comes first, because it may be the reason for the others.
            .sorted(Comparator.comparing(status -> status.state() != NodeState.PAUSED))
            .limit(MAX_NAMED_NODE_COUNT)
            .map(status -> status.node().id() + " (" + EnumNames.format(status.state()) + ")")
            .collect(
                Collectors.joining(
                    ", ",
                    "waiting for ",
                    unnamedCount > 0 ? " and " + unnamedCount + " more" : "")));
  }
}
