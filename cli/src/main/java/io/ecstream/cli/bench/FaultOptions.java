package io.ecstream.cli.bench;

import io.ecstream.bench.run.FaultSpec;
import io.ecstream.launcher.CodeParameters;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that describe the fault of a benchmark. */
final class FaultOptions {
  @Option(
      names = "--fault",
      paramLabel = "none|kill|pause",
      description =
          "What happens to the failing nodes mid-run. Default: kill, or none with --config.")
  private FaultSpec.@Nullable Kind kind;

  @Option(
      names = "--fault-count",
      paramLabel = "N",
      description = "Failing processors per group. Default: R, or 0 with --fault-node.")
  private @Nullable Integer processorsPerGroup;

  @Option(
      names = "--fault-node",
      paramLabel = "ID",
      split = ",",
      description = "A failing node: an id such as source-0, or leading-controller. Repeatable.")
  List<String> nodeIds = new ArrayList<>();

  @Option(
      names = "--fault-at",
      paramLabel = "S",
      description = "When the nodes fail. Default: after a third of the duration.")
  private @Nullable Double failureSeconds;

  @Option(
      names = "--rejoin-at",
      paramLabel = "S",
      description =
          "When they are restarted or resumed; a time past the duration keeps them down. Default:"
              + " halfway from the failure to the end.")
  private @Nullable Double rejoinSeconds;

  @Option(
      names = "--fault-period",
      paramLabel = "S",
      description =
          "Repeat the failure and the rejoin this often, on newly chosen processors, but no sooner"
              + " than 1 s after the last rejoin. Default: one failure.")
  private @Nullable Double periodSeconds;

  @Option(
      names = "--pause-all",
      paramLabel = "S",
      description =
          "Instead, pause every processor for this long, and report the recovery and its CPU time.")
  @Nullable Double pauseAllSeconds;

  /** Returns whether the user asked for a fault. */
  boolean isFaultRequested() {
    return kind == null
        ? pauseAllSeconds != null || processorsPerGroup != null || !nodeIds.isEmpty()
        : kind != FaultSpec.Kind.NONE;
  }

  FaultSpec createSpec(FaultSpec.Kind defaultKind, CodeParameters code, Duration duration) {
    Duration failureTime =
        failureSeconds == null ? duration.dividedBy(3) : LoadOptions.toDuration(failureSeconds);
    Duration rejoinTime =
        rejoinSeconds == null
            ? failureTime.plus(duration).dividedBy(2)
            : LoadOptions.toDuration(rejoinSeconds);
    if (pauseAllSeconds != null) {
      rejoinTime = failureTime.plus(LoadOptions.toDuration(pauseAllSeconds));
      if (rejoinTime.compareTo(failureTime) <= 0 || rejoinTime.compareTo(duration) >= 0) {
        throw new IllegalArgumentException(
            "--pause-all is %s; expected a positive time that ends within the duration"
                .formatted(pauseAllSeconds));
      }
    }
    if (failureTime.isNegative()
        || failureTime.compareTo(duration) >= 0
        || rejoinTime.compareTo(failureTime) <= 0) {
      throw new IllegalArgumentException(
          "--fault-at is %s and --rejoin-at is %s; expected a failure within the duration, and a later rejoin"
              .formatted(failureTime.toMillis() / 1e3, rejoinTime.toMillis() / 1e3));
    }
    if (periodSeconds != null && (periodSeconds <= 0 || rejoinTime.compareTo(duration) >= 0)) {
      throw new IllegalArgumentException(
          "--fault-period is %s; expected a positive period and a --rejoin-at within the duration"
              .formatted(periodSeconds));
    }
    int defaultCount = nodeIds.isEmpty() ? code.parityPieceCount() : 0;
    FaultSpec.Kind requestedKind = isFaultRequested() ? FaultSpec.Kind.KILL : defaultKind;
    return new FaultSpec(
        pauseAllSeconds != null
            ? FaultSpec.Kind.PAUSE
            : Objects.requireNonNullElse(kind, requestedKind),
        pauseAllSeconds != null
            ? code.getGroupSize()
            : Objects.requireNonNullElse(processorsPerGroup, defaultCount),
        nodeIds,
        failureTime,
        rejoinTime.compareTo(duration) < 0 ? rejoinTime : null,
        periodSeconds == null ? null : LoadOptions.toDuration(periodSeconds));
  }
}
