package io.ecstream.cli.kafka;

import io.ecstream.kafka.export.ExportOptions;
import io.ecstream.kafka.export.ExportOptions.Action;
import io.ecstream.kafka.export.ExportOptions.ResultOrigin;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.Spec;

/** The mixin that selects what {@code kafka export} does. */
final class ExportActionOptions {
  private static final List<String> EXCLUSIVE_OPTIONS =
      List.of("--migrate", "--move", "--reconcile", "--count");

  @Spec(Spec.Target.MIXEE)
  private CommandSpec spec;

  @Option(
      names = "--count",
      paramLabel = "N",
      description =
          "Exit once the results below offset N are in Kafka. Default: run until stopped.")
  private long endOffset = Long.MAX_VALUE;

  @Option(
      names = "--migrate",
      description =
          "Record that a position without an owner belongs to this cluster and --subscription, and exit.")
  private boolean migrates;

  @Option(
      names = "--move",
      description = "Bind the subscription to this topic instead of its previous one, and exit.")
  private boolean moves;

  @Option(
      names = "--reconcile",
      description =
          "After a restore, write the results whose events have none in the topic, and exit.")
  private boolean reconciles;

  @Option(
      names = "--unmarked-results",
      paramLabel = "own|foreign",
      description =
          "With --reconcile: whether this cluster scored the records without the header ecstream.cluster.")
  private @Nullable ResultOrigin unmarkedResults;

  @Option(
      names = "--abandon-lost-events",
      description =
          "With --reconcile: continue although the topic has results of events that the cluster lacks.")
  private boolean abandonsLostEvents;

  /** Throws ParameterException if the options contradict each other. */
  Action createAction() {
    ParseResult parsed = spec.commandLine().getParseResult();
    List<String> matched = EXCLUSIVE_OPTIONS.stream().filter(parsed::hasMatchedOption).toList();
    if (matched.size() > 1) {
      throw createException(
          "%s cannot be combined with %s".formatted(matched.get(0), matched.get(1)));
    }
    if (!reconciles && (unmarkedResults != null || abandonsLostEvents)) {
      throw createException("--unmarked-results and --abandon-lost-events need --reconcile");
    }
    if (migrates && !parsed.hasMatchedOption("--subscription")) {
      throw createException(
          "--migrate needs --subscription, with the subscription that the export has read");
    }
    if (endOffset < 0) {
      throw createException("--count must not be negative, found " + endOffset);
    }
    if (reconciles) {
      return new ExportOptions.Reconcile(unmarkedResults, abandonsLostEvents);
    }
    if (migrates) {
      return new ExportOptions.Migrate();
    }
    return moves ? new ExportOptions.Move() : new ExportOptions.Export(endOffset);
  }

  private ParameterException createException(String message) {
    return new ParameterException(spec.commandLine(), message);
  }
}
