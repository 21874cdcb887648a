package io.ecstream.cli.bench;

import static io.ecstream.cli.CommandResult.runCommand;
import static io.ecstream.cli.CommandResult.runForFailure;
import static io.ecstream.cli.CommandResult.runSuccessfully;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.ecstream.cli.JavaProcess;
import io.ecstream.launcher.ClusterSpec;
import io.ecstream.launcher.CodeParameters;
import io.ecstream.launcher.TemporaryCluster;
import io.ecstream.verify.workload.Workload;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The checker runs in the test's JVM, and each generator in a process of its own. */
@Tag("process")
class BenchGeneratorsTest {
  @TempDir static Path directory;
  private static TemporaryCluster cluster;
  private static String config;

  @BeforeAll
  static void startCluster() throws IOException, InterruptedException {
    ClusterSpec spec = new ClusterSpec(Workload.createJob(1), 3, new CodeParameters(2, 1));
    cluster = new TemporaryCluster(directory, spec, _ -> {});
    cluster.startNodes();
    config = "--config=" + cluster.getCluster().getConfigFile();
  }

  @AfterAll
  static void stopCluster() throws Exception {
    cluster.close();
  }

  @Test
  void checksEveryBitOfTheLoadOfThreeGenerators() throws Exception {
    String address = findFreeAddress();
    Path log = directory.resolve("generators.log");
    try (JavaProcess first = JavaProcess.startCommand(log, "bench", config, "--checker", address);
        JavaProcess second = JavaProcess.startCommand(log, "bench", config, "--checker", address);
        JavaProcess third = JavaProcess.startCommand(log, "bench", config, "--checker", address)) {
      String output =
          runSuccessfully(
                  "bench",
                  config,
                  "--generators=3",
                  "--listen",
                  address,
                  "--rate=600",
                  "--warm-up=0",
                  "--duration=2",
                  "--reference=exact",
                  "--json")
              .output();
      JsonNode figures = new ObjectMapper().readTree(output);
      assertThat(figures.get("checked_count").asLong()).isEqualTo(1200);
      assertThat(figures.get("wrong_count").asLong()).isZero();
      assertThat(figures.get("missing_count").asLong()).isZero();
      assertThat(figures.get("producer_count").asInt()).isEqualTo(4);
      assertThat(figures.get("ack_latency_p50_ms").asDouble()).isPositive();
      assertThat(figures.get("max_clock_error_ms").asDouble()).isPositive();
      assertThat(figures.get("generators")).hasSize(3);
      assertThat(
              new int[] {
                first.process().waitFor(), second.process().waitFor(), third.process().waitFor()
              })
          .containsOnly(0);
    }
  }

  @Test
  void generatorWithOtherRowsFailsBeforeTheLoadStarts() throws Exception {
    String address = findFreeAddress();
    Path log = directory.resolve("other-rows.log");
    Path input =
        Files.writeString(directory.resolve("rows.csv"), "stream,event_id,label,f0\na,1,0,7\n");
    try (JavaProcess generator =
        JavaProcess.startCommand(log, "bench", config, "--checker", address, "--input", input)) {
      assertThat(runForFailure("bench", config, "--generators=1", "--listen", address))
          .contains("generator 0 on 127.0.0.1 failed");
      assertThat(generator.process().waitFor()).isEqualTo(1);
      assertThat(log).content().contains("the rows differ from the checker's (gaussian)");
    }
  }

  @Test
  void namesTheInvalidOption() throws IOException {
    String address = findFreeAddress();
    assertThat(runCommand("bench", config, "--checker", address, "--rate=5").errors())
        .contains("--rate does not apply with --checker");
    assertThat(runCommand("bench", "--generators=2", "--listen", address).errors())
        .contains("--generators does not apply with a temporary cluster or a single process");
    assertThat(runForFailure("bench", config, "--generators=2")).contains("--listen");
    assertThat(
            runForFailure("bench", config, "--generators=2", "--listen", address, "--producers=1"))
        .contains("--producers is 1; expected at least 2");
  }

  private static String findFreeAddress() throws IOException {
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.1"))) {
      return "127.0.0.1:" + socket.getLocalPort();
    }
  }
}
