package io.ecstream.cli.cluster;

import io.ecstream.cli.NumberConverters;
import io.ecstream.config.ClusterConfig;
import io.ecstream.config.ClusterConfigValidator;
import io.ecstream.config.ConfigException;
import io.ecstream.config.JobFile;
import io.ecstream.config.NodeRole;
import io.ecstream.launcher.ClusterSpec;
import io.ecstream.launcher.CodeParameters;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that describe a new cluster. */
final class ClusterSpecOptions {
  @Option(names = "--job", paramLabel = "FILE", description = "The job; a new cluster needs one.")
  private @Nullable Path jobFile;

  @Option(
      names = "--processors",
      converter = NumberConverters.ProcessCount.class,
      paramLabel = "N",
      description = "The number of processors, a multiple of K+R. Default: one group per zone.")
  private @Nullable Integer processorCount;

  @Option(
      names = "--code",
      paramLabel = "K+R",
      description = "Data and parity pieces per micro-batch. Default: 8+2.")
  private @Nullable CodeParameters code;

  @Option(
      names = "--sources",
      converter = NumberConverters.ProcessCount.class,
      paramLabel = "N",
      description = "The number of sources. Default: 2.")
  private @Nullable Integer sourceCount;

  @Option(
      names = "--sinks",
      converter = NumberConverters.ProcessCount.class,
      paramLabel = "N",
      description = "The number of sinks, an even one. Default: 2.")
  private @Nullable Integer sinkCount;

  @Option(
      names = "--set",
      paramLabel = "KEY=VALUE",
      description =
          "A setting, such as backlog.max_bytes=2GiB, plan=coded or hedge.max_delay_ms=20."
              + " Repeatable.")
  List<String> settings = new ArrayList<>();

  /** {@code zoneCount} is 0 for a cluster without zones. */
  ClusterSpec createSpec(boolean usesTls, int zoneCount) {
    if (jobFile == null) {
      throw new ConfigException(
          "a new cluster needs --job FILE; 'ecstream job init EVENTS.csv > job.yaml' writes one");
    }
    CodeParameters effectiveCode = Objects.requireNonNullElse(code, CodeParameters.DEFAULT);
    return new ClusterSpec(
        JobFile.read(jobFile),
        Objects.requireNonNullElse(
            processorCount, Math.max(1, zoneCount) * effectiveCode.getGroupSize()),
        effectiveCode,
        Objects.requireNonNullElse(sourceCount, ClusterConfigValidator.MIN_SOURCE_COUNT),
        Objects.requireNonNullElse(sinkCount, ClusterConfigValidator.SINK_PAIR_SIZE),
        settings,
        usesTls,
        zoneCount);
  }

  /** Throws {@link ConfigException} if an option other than {@code --set} contradicts config. */
  void requireAgreement(ClusterConfig config) {
    if (jobFile != null && !JobFile.read(jobFile).equals(config.job())) {
      throw new ConfigException(
          "--job %s differs from the job that this cluster was created with; omit --job, then change the job with 'ecstream job update'"
              .formatted(jobFile));
    }
    requireEqual(
        "--processors",
        processorCount,
        config.getNodes(NodeRole.PROCESSOR).size(),
        "then run 'ecstream cluster resize'");
    requireEqual(
        "--sources",
        sourceCount,
        config.getNodes(NodeRole.SOURCE).size(),
        "then run 'ecstream cluster resize'");
    requireEqual(
        "--sinks",
        sinkCount,
        config.getNodes(NodeRole.SINK).size(),
        "then run 'ecstream cluster resize'");
    requireEqual(
        "--code",
        code,
        new CodeParameters(config.dataPieceCount(), config.parityPieceCount()),
        "or use a new directory");
  }

  static <T> void requireEqual(String option, @Nullable T given, T configured, String remedy) {
    if (given != null && !given.equals(configured)) {
      throw new ConfigException(
          "%s is %s, but this cluster has %s; omit the option, %s"
              .formatted(option, given, configured, remedy));
    }
  }
}
