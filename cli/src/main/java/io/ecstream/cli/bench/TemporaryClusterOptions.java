package io.ecstream.cli.bench;

import io.ecstream.cli.NumberConverters;
import io.ecstream.core.model.Job;
import io.ecstream.launcher.ClusterSpec;
import io.ecstream.launcher.CodeParameters;
import io.ecstream.verify.workload.Workload;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that describe a cluster that exists for one run. */
final class TemporaryClusterOptions {
  @Option(
      names = "--processors",
      converter = NumberConverters.ProcessCount.class,
      paramLabel = "N",
      description = "The number of processors, a multiple of K+R. Default: two groups.")
  private @Nullable Integer processorCount;

  @Option(
      names = "--code",
      paramLabel = "K+R",
      description = "Data and parity pieces per micro-batch. Default: 8+2.")
  CodeParameters code = CodeParameters.DEFAULT;

  @Option(
      names = "--sources",
      converter = NumberConverters.ProcessCount.class,
      paramLabel = "N",
      description = "The number of sources. Default: 2.")
  int sourceCount = 2;

  @Option(
      names = "--sinks",
      converter = NumberConverters.ProcessCount.class,
      paramLabel = "N",
      description = "The number of sinks, an even one. Default: 2.")
  int sinkCount = 2;

  @Option(
      names = "--zones",
      paramLabel = "N",
      description = "Spread the nodes over N zones, at least 3.")
  @Nullable Integer zoneCount;

  @Option(
      names = "--features",
      converter = NumberConverters.FeatureCount.class,
      paramLabel = "N",
      description = "Features per event. Default: 40.")
  int featureCount = 40;

  @Option(
      names = "--set",
      paramLabel = "KEY=VALUE",
      description = "A setting, such as plan=coded or backlog.max_bytes=2GiB. Repeatable.")
  List<String> settings = new ArrayList<>();

  @Option(names = "--tls", description = "Require mutual TLS between nodes and for clients.")
  boolean usesTls;

  @Option(
      names = "--directory",
      paramLabel = "DIR",
      description =
          "Where the cluster's directory is created, and deleted afterwards. Default: the"
              + " temporary directory.")
  Path parentDirectory = Path.of(System.getProperty("java.io.tmpdir"));

  @Option(
      names = "--keep-logs",
      description = "Keep the nodes' logs, which otherwise remain only after a failure.")
  boolean keepsLogs;

  ClusterSpec createSpec() {
    return createSpec(Workload.createJob(featureCount));
  }

  ClusterSpec createSpec(Job job) {
    return new ClusterSpec(
        job,
        Objects.requireNonNullElse(processorCount, 2 * code.getGroupSize()),
        code,
        sourceCount,
        sinkCount,
        settings,
        usesTls,
        ClusterSpec.parseZoneCount(zoneCount));
  }
}
