package io.ecstream.cli.model;

import static io.ecstream.cli.CommandResult.runForFailure;
import static io.ecstream.cli.CommandResult.runSuccessfully;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.Streams;
import io.ecstream.cli.CommandResult;
import io.ecstream.cli.SmallCluster;
import io.ecstream.config.ClusterConfig;
import io.ecstream.config.JobFile;
import io.ecstream.launcher.MonitoringClient;
import java.io.IOException;
import java.io.InputStream;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.function.IntFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

@Tag("process")
@Timeout(300)
class ChallengerClusterTest {
  private static final ObjectMapper MAPPER = new ObjectMapper();
  private static final String JOB =
      """
      features: [{name: x}, {name: y, offset: 5, scale: 2}, {name: customer, hashed: true}]
      hash_bits: 18
      optimizer: {type: sgd, learning_rate: 1.0e-6}
      challengers:
        - {name: adaptive, optimizer: {type: adaptive}}
        - {name: stopped, optimizer: {learning_rate: 0}}
      """;
  private static final int LATE_LABEL_COUNT = 2000;

  @RegisterExtension final SmallCluster cluster = new SmallCluster();
  @TempDir Path directory;
  private final List<Object> replayArguments = new ArrayList<>();
  private int eventCount;

  @Test
  void comparesOnLateLabelsAndPromotesUnderLoadAfterTheKillOfASink() throws Exception {
    String config = cluster.getConfigOption();
    Path job = Files.writeString(directory.resolve("job.yaml"), JOB);
    replayArguments.add("--job-update=" + runChange("job", "update", config, job) + "=" + job);
    assertThat(runForFailure("model", "promote", config, "other")).contains("[adaptive, stopped]");
    assertThat(runForFailure("model", "promote", config, "adaptive")).contains("send labels first");

    sendLateLabels();
    cluster.getCluster().killNodes(List.of("sink-0"));

    assertThat(waitForMetric("label_delay_seconds", "served")).isPositive();
    assertThat(waitForMetric("trained_ratio", "served")).isBetween(0.5, 1.0);
    for (String metric : List.of("log_loss", "delayed_log_loss")) {
      assertThat(waitForMetric(metric, "served")).isBetween(0.68, 0.70);
      assertThat(waitForMetric(metric, "adaptive")).isLessThan(0.68);
    }

    int startCount = eventCount;
    Path input = writeEvents(12_000, row -> formatEvent(startCount + row, true, ""));
    FutureTask<Integer> producer =
        CommandResult.startCommand(
            new StringWriter(), "produce", config, "--rate=3000", input.toString());
    while (cluster.countEvents() < startCount + 1000 && !producer.isDone()) {
      Thread.sleep(10);
    }
    long batch = runChange("model", "promote", config, "adaptive");
    assertThat(producer.get()).isZero();
    sendLabelledEvents(1000);

    assertThat(JobFile.parseText(runSuccessfully("job", "show", config).output()))
        .isEqualTo(JobFile.parseText(JOB).promoteChallenger("adaptive"));
    replayArguments.add("--promotion=" + batch + "=" + exportPromotedModel(batch));
    Path firstJob =
        Files.writeString(directory.resolve("first.yaml"), JobFile.format(SmallCluster.JOB));
    replayArguments.addAll(0, List.of("replay", "--job", firstJob, "--results", consumeResults()));
    assertThat(runSuccessfully(replayArguments.toArray()).output()).contains("agree bit for bit");
  }

  /** The labels before and after them make the snapshots differ from the initial model. */
  private void sendLateLabels() throws IOException {
    sendLabelledEvents(5000);
    int firstId = eventCount;
    String config = cluster.getConfigOption();
    runSuccessfully(
        "produce",
        config,
        writeEvents(LATE_LABEL_COUNT, row -> formatEvent(firstId + row, false, "")));
    List<String> results = Files.readAllLines(consumeResults());
    IntFunction<String> formatLateLabel =
        row ->
            formatEvent(firstId + row, true, results.get(1 + firstId + row).replaceAll(".*,", ""));
    runSuccessfully(
        "produce", config, "--producer-id=late", writeEvents(LATE_LABEL_COUNT, formatLateLabel));
    sendLabelledEvents(3000);
  }

  private void sendLabelledEvents(int rowCount) throws IOException {
    int firstId = eventCount;
    Path input = writeEvents(rowCount, row -> formatEvent(firstId + row, true, ""));
    runSuccessfully("produce", cluster.getConfigOption(), input);
  }

  private Path exportPromotedModel(long batch) throws IOException {
    String config = cluster.getConfigOption();
    JsonNode models = MAPPER.readTree(runSuccessfully("model", "list", config, "--json").output());
    JsonNode promoted =
        Streams.stream(models.get("models"))
            .filter(model -> model.get("reason").asText().equals("promotion at batch " + batch))
            .findFirst()
            .orElseThrow();
    return Files.writeString(
        directory.resolve("promoted.json"),
        runSuccessfully(
                "model", "export", config, "--with-state", "--version", promoted.get("version"))
            .output());
  }

  /** Returns the first value other than NaN that sink-1 reports. */
  private double waitForMetric(String name, String challenger)
      throws IOException, InterruptedException {
    ClusterConfig config = cluster.getCluster().getConfig();
    Pattern series =
        Pattern.compile(
            "ecstream_challenger_%s\\{.*challenger=\"%s\".*} ([0-9].*)"
                .formatted(name, challenger));
    while (true) {
      try (InputStream body =
          new MonitoringClient(config)
              .openConnection(config.getNode("sink-1"), "/metrics")
              .getInputStream()) {
        Matcher matcher = series.matcher(new String(body.readAllBytes(), UTF_8));
        if (matcher.find()) {
          return Double.parseDouble(matcher.group(1));
        }
      }
      Thread.sleep(100);
    }
  }

  /** Returns the batch number that the command prints. */
  private static long runChange(Object... command) throws IOException {
    return MAPPER.readTree(runSuccessfully(command).output()).get("batch").asLong();
  }

  private Path consumeResults() {
    Path results = directory.resolve("results.csv");
    runSuccessfully(
        "consume", cluster.getConfigOption(), "--output", results, "--count", eventCount);
    return results;
  }

  private Path writeEvents(int rowCount, IntFunction<String> formatRow) throws IOException {
    Path file = directory.resolve("events-" + eventCount + ".csv");
    Stream<String> header = Stream.of("stream,event_id,label,x,y,customer,served_prediction");
    Files.write(
        file, Stream.concat(header, IntStream.range(0, rowCount).mapToObj(formatRow)).toList());
    eventCount += rowCount;
    replayArguments.add("--input=" + file);
    return file;
  }

  /** The customer determines the label. */
  private static String formatEvent(int id, boolean isLabelled, String servedPrediction) {
    return "s,%d,%s,%s,%d,c%d,%s"
        .formatted(id, isLabelled ? id % 2 : "", Math.sin(id), id % 11, id % 50, servedPrediction);
  }
}
