package io.ecstream.cli;

import static io.ecstream.cli.CommandResult.runForFailure;
import static io.ecstream.cli.CommandResult.runSuccessfully;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.io.MoreFiles;
import io.ecstream.config.ClusterConfig;
import io.ecstream.config.ClusterConfigFile;
import io.ecstream.config.JobFile;
import io.ecstream.config.NodeRole;
import io.ecstream.launcher.ClusterSpec;
import io.ecstream.launcher.CodeParameters;
import io.ecstream.launcher.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.apache.commons.compress.archivers.examples.Expander;
import org.apache.commons.compress.archivers.tar.TarArchiveInputStream;
import org.apache.commons.compress.compressors.xz.XZCompressorInputStream;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Opens the stopped clusters that src/test/fixtures/create wrote, one per release, and replaces
 * their sources and sinks. The releases are divided between two subclasses, which run concurrently.
 */
@Tag("process")
abstract class StoredClusterCheck {
  @TempDir Path directory;

  @ParameterizedTest
  @MethodSource("listArchives")
  void continuesTheClusterOfARelease(Path archive) throws Exception {
    try (var content =
        new TarArchiveInputStream(new XZCompressorInputStream(Files.newInputStream(archive)))) {
      new Expander().expand(content, directory);
    }
    Path clusterDirectory = directory.resolve("cluster");
    assignFreePorts(clusterDirectory);
    String config = "--config=" + clusterDirectory;
    Path events = directory.resolve("events.csv");
    Path results = directory.resolve("results.csv");
    List<String> expectedLines = Files.readAllLines(directory.resolve("expected-results.csv"));
    boolean hasJobUpdates = !archive.endsWith("0.2.0.tar.xz");
    boolean hasShardsAndBackup =
        !archive.getFileName().toString().matches("(0\\.[234]\\.0|b1ccc64b)\\.tar\\.xz");
    try {
      runSuccessfully("cluster", "start", clusterDirectory);
      removeNodes(clusterDirectory, "--sources=2", "source-0", "source-1");
      runSuccessfully("cluster", "resize", clusterDirectory, "--sinks=4");

      runSuccessfully("consume", config, "--output", results, "--until-end");
      assertThat(Files.readAllLines(results)).isEqualTo(expectedLines);
      List<String> auditLines =
          runSuccessfully("consume", config, "--subscription=audit", "--until-end")
              .output()
              .lines()
              .skip(1)
              .toList();
      assertThat(auditLines)
          .isEqualTo(expectedLines.subList(expectedLines.size() - 300, expectedLines.size()));
      if (hasJobUpdates) {
        assertSubscriptionOptionsAndDeletedProducer(config);
      }
      if (hasShardsAndBackup) {
        assertShardsAndBackup(config);
      }

      removeNodes(clusterDirectory, "--sinks=2", "sink-0", "sink-1");
      assertThat(runSuccessfully("model", "export", config).output())
          .isEqualTo(Files.readString(directory.resolve("expected-model.json")));
      if (hasJobUpdates) {
        assertJobsAndModelHistory(config);
      }
      // The stored producer and its cursor make produce send only the appended row.
      Files.writeString(events, "appended,-1,1,1,2,3\n", StandardOpenOption.APPEND);
      runSuccessfully("produce", config, "--index-directory", directory.resolve("index"), events);
      runSuccessfully("consume", config, "--output", results, "--until-end");
      assertThat(Files.readAllLines(results)).hasSize(expectedLines.size() + 1);
    } finally {
      LocalCluster.open(clusterDirectory).stop();
    }
    Path importPosition = directory.resolve("import-position.json");
    long importBatch = new ObjectMapper().readTree(importPosition.toFile()).get("batch").asLong();
    List<String> replayArguments =
        new ArrayList<>(
            List.of(
                "replay",
                "--job=" + directory.resolve("job.yaml"),
                "--input=" + events,
                "--results=" + results,
                "--import=" + importBatch + "=" + directory.resolve("imported.json")));
    if (hasJobUpdates) {
      for (String option : Files.readAllLines(directory.resolve("replay-options.txt"))) {
        replayArguments.add(option.replace("DIRECTORY", directory.toString()));
      }
    }
    runSuccessfully(replayArguments.toArray());
  }

  /** Adds as many nodes as {@code countOption} requires, and erases the removed ones. */
  private static void removeNodes(Path clusterDirectory, String countOption, String... nodeIds)
      throws IOException {
    runSuccessfully(
        "cluster",
        "resize",
        clusterDirectory,
        countOption,
        "--remove=" + String.join(",", nodeIds));
    for (String nodeId : nodeIds) {
      MoreFiles.deleteRecursively(clusterDirectory.resolve("data").resolve(nodeId));
    }
  }

  private void assertJobsAndModelHistory(String config) throws IOException {
    // Since 0.5.0, a promotion precedes the second update.
    int lastEpoch = Files.exists(directory.resolve("job-3.yaml")) ? 3 : 2;
    for (int epoch = 1; epoch <= lastEpoch; epoch++) {
      assertThat(runSuccessfully("job", "show", config, "--epoch=" + epoch).output())
          .endsWith(JobFile.format(JobFile.read(directory.resolve("job-" + epoch + ".yaml"))));
    }
    ObjectMapper mapper = new ObjectMapper();
    JsonNode expectedModel = mapper.readTree(directory.resolve("kept-model.json").toFile());
    // Releases before 0.4.0 did not write earlier_jobs.
    String firstJob = JobFile.format(JobFile.read(directory.resolve("job.yaml")));
    expectedModel
        .withObjectProperty("state")
        .putIfAbsent("earlier_jobs", mapper.createObjectNode().put("0", firstJob));
    String versionOption = "--version=" + expectedModel.get("version").asLong();
    String exportedModel =
        runSuccessfully("model", "export", config, "--with-state", versionOption).output();
    assertThat(mapper.readTree(exportedModel)).isEqualTo(expectedModel);
  }

  private void assertSubscriptionOptionsAndDeletedProducer(String config) throws IOException {
    assertThat(
            runSuccessfully(
                    "consume",
                    config,
                    "--subscription=filtered",
                    "--served-predictions",
                    "--until-end")
                .output())
        .contains("parcel-")
        .isEqualTo(Files.readString(directory.resolve("expected-filtered.csv")));
    assertThat(runForFailure("consume", config, "--subscription=expired", "--until-end"))
        .contains("lag");
    assertThat(runSuccessfully("subscription", "list", config).output()).doesNotContain("deleted");
    assertThat(
            runForFailure(
                "produce",
                config,
                "--producer-id=deleted",
                directory.resolve("deleted-events.csv")))
        .contains("--allow-reuse");
  }

  private void assertShardsAndBackup(String config) throws IOException {
    for (int shard = 0; shard < 2; shard++) {
      assertThat(
              runSuccessfully(
                      "consume",
                      config,
                      "--subscription=sharded",
                      "--shard=" + shard,
                      "--until-end")
                  .output())
          .isEqualTo(Files.readString(directory.resolve("expected-shard-" + shard + ".csv")));
    }
    runSuccessfully(
        "cluster",
        "restore",
        "--dry-run",
        directory.resolve("cluster.backup"),
        directory.resolve("restored"));
  }

  static List<Path> selectArchives(boolean isEarlyRelease) throws IOException {
    try (Stream<Path> files = Files.list(Path.of("src/test/fixtures"))) {
      return files
          .filter(file -> file.toString().endsWith(".tar.xz"))
          .filter(file -> file.getFileName().toString().matches("0\\.[23]\\..*") == isEarlyRelease)
          .sorted()
          .toList();
    }
  }

  /** Takes the nodes of a new cluster, which has the same ids and data directories. */
  private static void assignFreePorts(Path clusterDirectory) throws IOException {
    Path configFile = clusterDirectory.resolve("cluster.yaml");
    ClusterConfig stored = ClusterConfigFile.read(configFile);
    Files.delete(configFile);
    ClusterSpec spec =
        new ClusterSpec(
            stored.job(),
            stored.getNodes(NodeRole.PROCESSOR).size(),
            new CodeParameters(stored.dataPieceCount(), stored.parityPieceCount()));
    // The creation formats new controller directories, and would refuse the stored ones.
    Path dataRoot = clusterDirectory.resolve("data");
    Path storedDataRoot = Files.move(dataRoot, clusterDirectory.resolve("stored-data"));
    ClusterConfig generated = LocalCluster.create(clusterDirectory, spec).getConfig();
    PathUtils.deleteDirectory(dataRoot);
    Files.move(storedDataRoot, dataRoot);
    ClusterConfigFile.write(stored.withNodes(generated.nodes()), configFile);
  }
}
