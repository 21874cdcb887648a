package io.ecstream.cli;

import static io.ecstream.cli.CommandResult.runForFailure;
import static io.ecstream.cli.CommandResult.runSuccessfully;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.ecstream.client.Event;
import io.ecstream.client.EventColumnsBuilder;
import io.ecstream.client.Producer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Stream filters and lag limits, through the commands and a real cluster. */
@Timeout(300)
@Tag("process")
class SubscriptionCommandsTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  @RegisterExtension static final SmallCluster cluster = new SmallCluster();

  private final String config = cluster.getConfigOption();

  @TempDir Path directory;

  @Test
  void consumeContinuesAFilteredOutputWithoutGapOrRepeat() throws Exception {
    runSuccessfully("subscription", "create", config, "--at-end", "all");
    for (String name : List.of("depot", "replica")) {
      runSuccessfully(
          "subscription",
          "create",
          config,
          "--at-end",
          "--stream=hub",
          "--stream-prefix=north/",
          name);
    }
    long firstOffset = cluster.countEvents();
    produceStreams("south/1", "north/1", "hub", "hub2", "north/2", "south/2");
    Path output = consumeResults("depot", "depot.csv", "--count=" + (firstOffset + 2));
    assertThat(Files.readAllLines(output)).hasSize(2);
    Path outdated = Files.copy(output, directory.resolve("outdated.csv"));

    consumeResults("depot", "depot.csv", "--until-end");
    produceStreams("south/3", "south/4");
    await().atMost(TIMEOUT).until(() -> cluster.getPosition("depot") == cluster.countEvents());
    produceStreams("south/5", "hub", "south/6");
    consumeResults("depot", "depot.csv", "--until-end");

    List<String> expected =
        Files.readAllLines(consumeResults("all", "all.csv", "--until-end")).stream()
            .filter(line -> !line.contains("south") && !line.contains("hub2"))
            .toList();
    assertThat(Files.readAllLines(output)).hasSize(5).isEqualTo(expected);
    assertThat(runForFailure("consume", config, "--subscription=depot", "--output", outdated))
        .contains("does not fit subscription");

    // Like a killed consumer's file: a row beyond the position, and a torn one.
    Files.writeString(outdated, expected.get(2).substring(0, 5), StandardOpenOption.APPEND);
    assertThat(Files.readAllLines(consumeResults("replica", "outdated.csv", "--until-end")))
        .isEqualTo(expected);
  }

  @Test
  void unlabelledOnlyOmitsLabelledResultsAndDoesNotRetainThem() throws Exception {
    runSuccessfully("subscription", "create", config, "--at-end", "--unlabelled-only", "dispatch");
    runSuccessfully(
        "subscription", "create", config, "--at-end", "--unlabelled-only", "--stream=hub", "hub");
    assertThat(runForFailure("subscription", "create", config, "dispatch"))
        .contains("unlabelled_only");
    assertThat(runSuccessfully("subscription", "list", config).output())
        .contains("unlabelled only");
    double[] features = {1, 2};
    try (Producer producer = cluster.openProducer("producer")) {
      EventColumnsBuilder events = new EventColumnsBuilder();
      events.addEvent(Event.createUnlabelled("hub", 1, features));
      events.addEvent(Event.createLabelled("hub", 1, 0, features));
      events.addEvent(Event.createUnlabelled("", 2, features));
      producer.send(events.takeColumns()).get();
      producer.send(Event.createLabelled("", 2, 1, features)).get();
    }

    assertThat(readEvents(consumeResults("dispatch", "dispatch.csv", "--until-end")))
        .containsExactly("hub,1,", ",2,");
    assertThat(readEvents(consumeResults("hub", "hub.csv", "--until-end")))
        .containsExactly("hub,1,");
    await().atMost(TIMEOUT).until(() -> cluster.getPosition("dispatch") == cluster.countEvents());
  }

  @Test
  void reportsAnExpiredSubscriptionUntilItIsDeleted() throws Exception {
    runSuccessfully("subscription", "create", config, "--at-end", "--max-lag=2", "limited");
    produceStreams("a", "b", "c");
    await()
        .atMost(TIMEOUT)
        .until(() -> runSuccessfully("subscription", "list", config).output().contains("expired"));

    assertThat(runForFailure("consume", config, "--subscription=limited")).contains("max_lag of 2");
    assertThat(runForFailure("subscription", "create", config, "limited")).contains("max_lag of 2");
    runSuccessfully("subscription", "delete", config, "limited");
    runSuccessfully("subscription", "create", config, "limited");
  }

  @Test
  void listsNamesWithoutControlCharacters() throws Exception {
    String name = "x\033[2J\233y";
    runSuccessfully("subscription", "create", config, "--stream=" + name, name);
    cluster.openProducer(name).close();
    for (String command : List.of("subscription", "producer")) {
      assertThat(runSuccessfully(command, "list", config).output())
          .contains("x\\u001b[2J\\u009by")
          .doesNotContain("\033", "\233");
      assertThat(runSuccessfully(command, "list", config, "--json").output())
          .contains("[2J\\u009by")
          .doesNotContain("\033", "\233");
    }
  }

  /** Returns the stream, id and label of each result. */
  private static List<String> readEvents(Path output) throws IOException {
    return Files.readAllLines(output).stream()
        .skip(1)
        .map(line -> String.join(",", List.of(line.split(",")).subList(3, 6)))
        .toList();
  }

  private Path consumeResults(String subscription, String fileName, String endOption) {
    Path output = directory.resolve(fileName);
    runSuccessfully(
        "consume", config, "--subscription", subscription, "--output", output, endOption);
    return output;
  }

  private static void produceStreams(String... streams) throws Exception {
    EventColumnsBuilder events = new EventColumnsBuilder();
    for (String stream : streams) {
      events.addEvent(Event.createUnlabelled(stream, stream.length(), 0, 0));
    }
    try (Producer producer = cluster.openProducer("producer")) {
      producer.send(events.takeColumns()).get();
    }
  }
}
