package io.ecstream.cli;

import static io.ecstream.cli.CommandResult.runForFailure;
import static io.ecstream.cli.CommandResult.runSuccessfully;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.ecstream.config.JobFile;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Runs produce, consume, subscription and model against one real cluster. */
@Timeout(300)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@Tag("process")
class DataCommandsTest {
  private static final String HEADER = "stream,event_id,label,x,y\n";
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  @RegisterExtension static final SmallCluster cluster = new SmallCluster();

  private final String config = cluster.getConfigOption();

  @TempDir Path directory;
  private String subscription;
  private long firstOffset;

  @BeforeEach
  void createSubscription(TestInfo test) throws InterruptedException {
    subscription = test.getDisplayName();
    runSuccessfully("subscription", "create", config, "--at-end", subscription);
    firstOffset = cluster.getPosition(subscription);
  }

  /** Runs first, because replay needs the results from offset 0. */
  @Test
  @Order(1)
  void survivesKillsOfProduceAndConsumeAndReplaysAModelRollback() throws Exception {
    int eventCount = 200_000;
    Path input = writeFile("events.csv", HEADER + formatRows("\"a\nb\"", 0, eventCount));
    Path model = writeFile("model.json", runSuccessfully("model", "export", config).output());
    Path results = directory.resolve("results.csv");
    Path log = directory.resolve("log");

    for (int killCount = 0; killCount < 3; killCount++) {
      long previousCount = cluster.countEvents();
      try (var _ = JavaProcess.startCommand(log, "consume", config, "--output", results);
          var _ = JavaProcess.startCommand(log, "produce", config, "--rate=2000", input)) {
        await().atMost(TIMEOUT).until(() -> cluster.countEvents() > previousCount + 1000);
        // A late commit of the killed consumer can advance the position up to previousCount.
        await().atMost(TIMEOUT).until(() -> cluster.getPosition("default") > previousCount);
        assertThat(runForFailure("consume", config, "--output", results))
            .contains("another process is writing");
      }
    }
    assertThat(cluster.countEvents()).isLessThan(eventCount);
    runSuccessfully("produce", config, input);
    JsonNode imported =
        new ObjectMapper().readTree(runSuccessfully("model", "import", config, model).output());
    Files.writeString(input, formatRows("c", 0, 10), StandardOpenOption.APPEND);
    runSuccessfully("produce", config, input);
    runSuccessfully("consume", config, "--output", results, "--count", eventCount + 10);

    assertThat(cluster.countEvents()).isEqualTo(eventCount + 10);
    assertThat(imported.get("first_offset").asLong()).isEqualTo(eventCount);
    assertThat(Files.readString(results)).endsWith(",c,9,,0.5\n");
    runSuccessfully(
        "replay",
        "--job=" + writeFile("job.yaml", JobFile.format(SmallCluster.JOB)),
        "--input=" + input,
        "--results=" + results,
        "--import=" + imported.get("batch") + "=" + model);
  }

  @Test
  void resumesAfterAnInvalidLineIsCorrected() throws Exception {
    String head = HEADER + formatRows("corrected", 0, 700);
    String tail = formatRows("corrected", 701, 900);
    Path input = writeFile("events.csv", head + "corrected,700,2,0,0\n" + tail);

    assertThat(runForFailure("produce", config, input))
        .contains("line 702: label is 2.0", "The first 700 events are committed");
    runSuccessfully("produce", config, writeFile("new.csv", head + "corrected,700,1,0,0\n" + tail));

    assertThat(consumeEventIds()).isEqualTo(LongStream.range(0, 900).boxed().toList());
  }

  @Test
  void neverSkipsRowsOfADifferentFile() throws Exception {
    String head = HEADER + formatRows("different", 0, 2);
    Path first = writeFile("first.csv", head + "different,2,1,0,0\n");
    Path second = writeFile("second.csv", head + "different,3,1,0,0\n");

    runSuccessfully("produce", config, first);
    assertThat(runForFailure("produce", config, second)).contains("event number 3");
    for (int runCount = 0; runCount < 2; runCount++) {
      runSuccessfully("produce", config, "--producer-id=second", second);
      assertThat(runSuccessfully("produce", config, first).errors()).contains("Nothing to send");
    }
    assertThat(runForFailure("produce", config, writeFile("shorter.csv", head)))
        .contains("does not start with the 3 events", "--producer-id");
    runSuccessfully("produce", config, "--producer-id=explicit", first);
    assertThat(runForFailure("produce", config, "--producer-id=explicit", second))
        .contains("does not start with the 3 events that producer 'explicit' has committed");

    assertThat(consumeEventIds()).containsExactly(0L, 1L, 2L, 0L, 1L, 3L, 0L, 1L, 2L);
  }

  @Test
  void sendsEachLineOfStandardInputAtOnceAndResumesIt() throws Exception {
    Path log = directory.resolve("log");
    for (int rowCount = 1; rowCount <= 2; rowCount++) {
      long expectedCount = firstOffset + rowCount;
      try (JavaProcess produce = JavaProcess.startCommand(log, "produce", config, "-")) {
        OutputStream input = produce.process().getOutputStream();
        input.write((HEADER + formatRows("typed", 0, rowCount)).getBytes(UTF_8));
        input.flush();
        await().atMost(TIMEOUT).until(() -> cluster.countEvents() >= expectedCount);
        input.close();
        assertThat(produce.process().waitFor()).isZero();
      }
    }

    assertThat(consumeEventIds()).containsExactly(0L, 1L);
  }

  @Test
  void commitsExactlyTheResultsBelowCount() throws Exception {
    runSuccessfully("produce", config, writeFile("events.csv", HEADER + formatRows("count", 0, 5)));

    runSuccessfully("consume", config, "--subscription", subscription, "--count", firstOffset + 2);

    assertThat(runSuccessfully("subscription", "list", config).output())
        .containsPattern("\\Q" + subscription + "\\E +" + (firstOffset + 2) + " +3\n");
    assertThat(consumeEventIds()).containsExactly(2L, 3L, 4L);
  }

  @Test
  void consumesUntilTheLastAcknowledgedEvent() throws IOException {
    runSuccessfully("produce", config, writeFile("events.csv", HEADER + formatRows("end", 0, 5)));
    Object[] arguments = {"consume", config, "--subscription", subscription, "--until-end"};

    assertThat(runSuccessfully(arguments).output()).hasLineCount(1 + 5);
    assertThat(runSuccessfully(arguments).output()).hasLineCount(1);
  }

  @Test
  void namesUnscaledFeatures() throws IOException {
    Path input = writeFile("events.csv", HEADER + "unscaled,1,0,0.5,2005\nunscaled,2,1,-1,2005\n");

    assertThat(runSuccessfully("produce", config, input).errors())
        .contains("these features are not scaled: y (1.00e+03).");
  }

  @Test
  void refusesADeletedSubscription() {
    runSuccessfully("subscription", "delete", config, subscription);

    assertThat(runSuccessfully("subscription", "list", config, "--json").output())
        .contains("\"default\"")
        .doesNotContain(subscription);
    assertThat(runForFailure("consume", config, "--subscription", subscription))
        .contains("does not exist");
  }

  private List<Long> consumeEventIds() throws InterruptedException {
    return runSuccessfully(
            "consume", config, "--subscription", subscription, "--count", cluster.countEvents())
        .output()
        .lines()
        .skip(1)
        .map(line -> Long.valueOf(line.split(",", -1)[4]))
        .toList();
  }

  private static String formatRows(String streamField, int firstId, int endId) {
    Random random = new Random(firstId);
    StringBuilder rows = new StringBuilder();
    for (int id = firstId; id < endId; id++) {
      double x = random.nextGaussian();
      String label = id % 3 == 0 ? "" : x + random.nextGaussian() > 0 ? "1" : "0";
      rows.append("%s,%s,%s,%s,%s\n".formatted(streamField, id, label, x, random.nextInt(10)));
    }
    return rows.toString();
  }

  private Path writeFile(String name, String content) throws IOException {
    return Files.writeString(directory.resolve(name), content);
  }
}
