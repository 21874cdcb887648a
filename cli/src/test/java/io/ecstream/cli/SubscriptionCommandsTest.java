package io.ecstream.cli;

import static io.ecstream.cli.CommandResult.runForFailure;
import static io.ecstream.cli.CommandResult.runSuccessfully;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.ObjectArrays;
import io.ecstream.client.ClientConfig;
import io.ecstream.client.Event;
import io.ecstream.client.EventColumnsBuilder;
import io.ecstream.client.Producer;
import io.ecstream.client.Subscriber;
import io.ecstream.client.SubscriberFencedException;
import io.ecstream.launcher.ClientConfigs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Stream filters, shards and lag limits, through the commands and a real cluster. */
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
  void consumeWritesEachResultInTheOutputOfItsShard() throws Exception {
    runSuccessfully("subscription", "create", config, "--at-end", "whole");
    runSuccessfully("subscription", "create", config, "--at-end", "--shards=3", "shared");
    long firstOffset = cluster.countEvents();
    Object[] consume = {"consume", config, "--subscription=shared"};
    Path firstFile = directory.resolve("first.csv");
    Path secondDirectory = directory.resolve("second");
    // The shards of these streams are 0, 1, 2, 0 and 1.
    String[] streams = {"hub", "nl", "depot-000042", "oslo", "a"};
    produceStreams(streams);
    consumeShard(0, "--output=" + firstFile, "--count=" + (firstOffset + 3));
    consumeShard(1, "--output-directory=" + secondDirectory, "--until-end");
    assertThat(Files.readAllLines(firstFile)).hasSize(2);
    produceStreams(streams);
    consumeShard(0, "--output=" + firstFile, "--until-end");
    consumeShard(1, "--output-directory=" + secondDirectory, "--until-end");

    assertThat(cluster.getPosition("shared")).isLessThanOrEqualTo(firstOffset + 2);
    assertThat(runSuccessfully("subscription", "list", config).output())
        .containsPattern("shard 1 +%d +0".formatted(firstOffset + 10));
    assertThat(runForFailure(consume)).contains("has 3 shards; pass --shard");
    assertThat(runForFailure(ObjectArrays.concat(consume, "--shard=3"))).contains("from 0 to 2");
    assertThat(runForFailure("consume", config, "--subscription=whole", "--shard=0"))
        .contains("has no shards");
    assertThat(
            runForFailure(
                "consume",
                config,
                "--subscription=shared",
                "--shard=2",
                "--output-directory",
                secondDirectory))
        .contains("another cluster, subscription or shard");
    List<String> all = Files.readAllLines(consumeResults("whole", "whole.csv", "--until-end"));
    assertThat(Files.readAllLines(firstFile)).isEqualTo(selectLines(all, 0, 1, 4, 6, 9));
    assertThat(
            Files.readAllLines(
                secondDirectory.resolve("results-%d.csv".formatted(firstOffset + 1))))
        .isEqualTo(selectLines(all, 0, 2, 5));
    assertThat(
            Files.readAllLines(
                secondDirectory.resolve("results-%d.csv".formatted(firstOffset + 6))))
        .isEqualTo(selectLines(all, 0, 7, 10));

    ClientConfig client = ClientConfigs.create(cluster.getCluster().getConfig());
    assertThatThrownBy(() -> Subscriber.open(client, "shared")).hasMessageContaining("3 shards");
    try (Subscriber previous = Subscriber.openShard(client, "shared", 2)) {
      await().atMost(TIMEOUT).until(() -> !previous.poll(Duration.ofSeconds(1)).isEmpty());
      Path thirdFile = directory.resolve("third.csv");
      consumeShard(2, "--output=" + thirdFile, "--until-end");

      assertThat(Files.readAllLines(thirdFile)).isEqualTo(selectLines(all, 0, 3, 8));
      assertThatThrownBy(() -> previous.commit(previous.getNextOffset()))
          .isInstanceOf(SubscriberFencedException.class);
      assertThatThrownBy(() -> List.of(previous.poll(TIMEOUT), previous.poll(TIMEOUT)))
          .isInstanceOf(SubscriberFencedException.class);
    }
    await().atMost(TIMEOUT).until(() -> cluster.getPosition("shared") == firstOffset + 10);
    assertThat(runSuccessfully("subscription", "divide", config, "--shards=2", "whole").output())
        .containsPattern("shard 1 +%d +0".formatted(firstOffset + 10));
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

  private static List<String> selectLines(List<String> lines, int... indexes) {
    return IntStream.of(indexes).mapToObj(lines::get).toList();
  }

  private void consumeShard(int shardIndex, String outputOption, String endOption) {
    runSuccessfully(
        "consume", config, "--subscription=shared", "--shard", shardIndex, outputOption, endOption);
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
