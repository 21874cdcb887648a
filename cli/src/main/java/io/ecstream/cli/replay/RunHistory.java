package io.ecstream.cli.replay;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that describe the start of a run and its changes. */
final class RunHistory {
  @Option(
      names = "--job",
      required = true,
      paramLabel = "FILE",
      description = "The job file: the cluster's first job, or that of --model.")
  Path jobFile;

  @Option(
      names = "--model",
      paramLabel = "FILE",
      description =
          "Start at a version from 'model export --with-state'. Earlier results are not recomputed.")
  @Nullable Path modelFile;

  @Option(
      names = "--import",
      paramLabel = "BATCH=FILE",
      description = "A model import of the run, with the batch number that it printed. Repeatable.")
  Map<Long, Path> importFiles = new HashMap<>();

  @Option(
      names = "--job-update",
      paramLabel = "BATCH=FILE",
      description = "A job update of the run, with its batch number. Repeatable.")
  Map<Long, Path> jobUpdateFiles = new HashMap<>();

  @Option(
      names = "--promotion",
      paramLabel = "BATCH=FILE",
      description =
          "A promotion of the run, with its batch number and its version from 'model export --with-state'. Repeatable.")
  Map<Long, Path> promotionFiles = new HashMap<>();

  @Option(
      names = "--rollback",
      paramLabel = "BATCH=VERSION",
      description = "A rollback of the run, with its batch number. Repeatable.")
  Map<Long, Long> rollbackVersions = new HashMap<>();

  @Option(
      names = "--freeze",
      paramLabel = "BATCH",
      description = "The batch number of a freeze. Repeatable.")
  List<Long> freezeBatches = new ArrayList<>();

  @Option(
      names = "--unfreeze",
      paramLabel = "BATCH",
      description = "The batch number of an unfreeze. Repeatable.")
  List<Long> unfreezeBatches = new ArrayList<>();
}
