package io.ecstream.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ecstream.config.ClusterConfig;
import io.ecstream.core.model.Feature;
import io.ecstream.core.model.Job;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Tag("process")
class JvmOptionsTest {
  private static final ClusterSpec SPEC =
      new ClusterSpec(
          Job.withDefaults(List.of(new Feature("a", 0, 1))), 10, CodeParameters.DEFAULT);

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({
    "source-0, 704, 384",
    "sink-0, 1024, 704",
    "source-0, 2048, 768",
    "source-0, 8192, 2048",
    "source-0, 131072, 3072",
    "controller-0, 700, 444",
    "controller-0, 131072, 512"
  })
  void sizesTheHeapByTheLimitOfItsOwnContainer(String nodeId, long limitMib, long expectedMib)
      throws IOException {
    assertThat(createOptions(writeConfig(17), nodeId, new ResourceLimits(2, limitMib)))
        .contains("-Xmx" + expectedMib + "m");
  }

  @ParameterizedTest
  @CsvSource({"2048, 384, 384", "6144, 473, 413", "8192, 768, 512", "131072, 3072, 512"})
  void dividesOneLimitAmongTheNodesOfAHost(
      long limitMib, long expectedSourceMib, long expectedControllerMib) throws IOException {
    ClusterConfig config = writeConfig(1);
    ResourceLimits limits = new ResourceLimits(2, limitMib);

    assertThat(createOptions(config, "source-0", limits))
        .contains("-Xmx" + expectedSourceMib + "m");
    assertThat(createOptions(config, "controller-0", limits))
        .contains("-Xms" + expectedControllerMib + "m", "-Xmx" + expectedControllerMib + "m");
  }

  @Test
  void dividesTheCoreLimitAmongTheNodesOfAHost() throws IOException {
    ClusterConfig config = writeConfig(1);
    ResourceLimits limits = new ResourceLimits(12, 131_072);

    assertThat(createOptions(config, "sink-0", limits)).contains("-XX:ActiveProcessorCount=3");
    assertThat(createOptions(config, "processor-0", limits)).contains("-XX:ActiveProcessorCount=1");
  }

  @Test
  void refusesNodesWhoseMinimumHeapsExceedTheLimit() throws IOException {
    ClusterConfig config = writeConfig(1);

    new MemoryBudget(5696, config.nodes()).requireFit();
    assertThatThrownBy(new MemoryBudget(4096, config.nodes())::requireFit)
        .hasMessageContainingAll("17 nodes need at least 5696 MiB", "has 4096 MiB");
    assertThatThrownBy(new MemoryBudget(512, List.of(config.getNode("sink-0")))::requireFit)
        .hasMessageContaining("node sink-0 needs at least 704 MiB");
  }

  @ParameterizedTest
  @CsvSource({"4, 4, 2", "8, 4, 2", "16, 4, 4", "8, 2, 4"})
  void dividesASmallHostAmongItsSourcesAndSinks(
      int hostCoreCount, int dataNodeCount, int expectedCoreCount) {
    assertThat(JvmOptions.createThreadPoolOptions(hostCoreCount, dataNodeCount))
        .containsExactly("-XX:ActiveProcessorCount=" + expectedCoreCount);
  }

  @ParameterizedTest
  @CsvSource({"32, 4", "4, 1", "4, 0", "2, 4", "1, 4"})
  void keepsTheDefaultPoolsOnOtherHosts(int hostCoreCount, int dataNodeCount) {
    assertThat(JvmOptions.createThreadPoolOptions(hostCoreCount, dataNodeCount)).isEmpty();
  }

  private ClusterConfig writeConfig(int hostCount) throws IOException {
    List<String> hosts = IntStream.rangeClosed(1, hostCount).mapToObj(n -> "127.0.0." + n).toList();
    return ConfigGenerator.writeConfig(
        new ClusterDirectory(directory),
        SPEC,
        new HostPlacement(hosts, Map.of(), HostPlacement.DEFAULT_FIRST_PORT, null),
        directory);
  }

  private static List<String> createOptions(
      ClusterConfig config, String nodeId, ResourceLimits limits) {
    return JvmOptions.createDefaultOptions(config, config.getNode(nodeId), limits);
  }

  @ParameterizedTest
  @CsvSource({"false, 137", "true, 1"})
  void heapExhaustionDoesNotGiveTheExitCodeOfARemoval(boolean ignoresKill, int exitCode)
      throws IOException, InterruptedException {
    Path program = directory.resolve("Exhaust.java");
    Files.writeString(program, "void main() { IO.println(new long[1 << 28].length); }");
    List<String> command = new ArrayList<>(List.of(Installation.getJavaExecutable().toString()));
    command.addAll(createOptions(writeConfig(1), "processor-0", new ResourceLimits(2, 8192)));
    command.add(program.toString());
    if (ignoresKill) {
      // As for PID 1 of a container, the signal has no effect.
      command.replaceAll(option -> option.replace("kill -KILL", "kill -0"));
    }

    Process process =
        new ProcessBuilder(command).directory(directory.toFile()).redirectErrorStream(true).start();

    assertThat(process.getInputStream())
        .asString(StandardCharsets.UTF_8)
        .contains("OutOfMemoryError");
    assertThat(process.waitFor()).isEqualTo(exitCode);
  }
}
