package io.ecstream.cli.producer;

import static io.ecstream.cli.CommandResult.runCommand;
import static io.ecstream.cli.CommandResult.runForFailure;
import static io.ecstream.cli.CommandResult.runSuccessfully;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.ecstream.cli.CommandResult;
import io.ecstream.cli.SmallCluster;
import io.ecstream.client.Event;
import io.ecstream.client.Producer;
import io.ecstream.client.UnknownOutcomeException;
import java.io.IOException;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
@Tag("process")
class ProducerCommandTest {
  @RegisterExtension static final SmallCluster cluster = new SmallCluster();

  private final String config = cluster.getConfigOption();

  @Test
  void refusesAFileWhoseDefaultIdWasDeleted(@TempDir Path directory) throws Exception {
    Path input = writeTwoEvents(directory, "derived");
    runSuccessfully("produce", config, input);
    long eventCount = cluster.countEvents();

    runSuccessfully("producer", "delete", config, "--prefix=csv-");

    assertThat(runForFailure("produce", config, input)).contains("was deleted", "--allow-reuse");
    assertThat(cluster.countEvents()).isEqualTo(eventCount);
  }

  @Test
  void sendsAFileAgainOnlyAfterReuseIsAllowed(@TempDir Path directory) throws Exception {
    Object[] produce = {
      "produce", config, "--producer-id=named", writeTwoEvents(directory, "named")
    };
    runSuccessfully(produce);
    long eventCount = cluster.countEvents();
    assertThat(runSuccessfully("producer", "list", config).output()).containsPattern("named +2 ");

    runSuccessfully("producer", "delete", config, "named");
    assertThat(runForFailure(produce)).contains("'named' was deleted");
    runSuccessfully("producer", "delete", config, "--allow-reuse", "named");
    runSuccessfully(produce);

    assertThat(cluster.countEvents()).isEqualTo(eventCount + 2);
  }

  @Test
  void stopsARunningInstanceOfADeletedId() throws Exception {
    Event event = new Event("stream", 1, Double.NaN, 1, new double[2]);
    Producer producer = cluster.openProducer("running");
    try {
      producer.send(event).get();
      long eventCount = cluster.countEvents();
      runSuccessfully("producer", "delete", config, "--allow-reuse", "running");

      CompletableFuture<Long> commit = producer.send(event);

      assertThatThrownBy(producer::flush)
          .isInstanceOf(UnknownOutcomeException.class)
          .hasMessageContaining("was deleted");
      assertThatThrownBy(commit::get).hasCauseInstanceOf(UnknownOutcomeException.class);
      assertThat(cluster.countEvents()).isEqualTo(eventCount);
    } finally {
      assertThatThrownBy(producer::close).isInstanceOf(UnknownOutcomeException.class);
    }
  }

  @Test
  void deletesAnIdThatKeepsCommittingEvents(@TempDir Path directory) throws Exception {
    Path input =
        Files.writeString(directory.resolve("events.csv"), "x,y\n" + "1,2\n".repeat(1_000_000));
    long firstCount = cluster.countEvents();
    Future<Integer> produce =
        CommandResult.startCommand(
            new StringWriter(),
            "produce",
            config,
            "--producer-id=busy",
            "--rate=2000",
            input.toString());
    await().atMost(Duration.ofMinutes(2)).until(() -> cluster.countEvents() > firstCount + 2000);

    runSuccessfully("producer", "delete", config, "busy");

    assertThat(produce.get()).isOne();
    assertThat(runForFailure("produce", config, "--producer-id=busy", input))
        .contains("'busy' was deleted");
  }

  @Test
  void deletesOnlyTheSelectedIds() throws Exception {
    for (String producerId : List.of("day-1-a", "day-1-b", "day-2")) {
      cluster.openProducer(producerId).close();
    }

    assertThat(runCommand("producer", "delete", config).exitCode()).isEqualTo(2);
    assertThat(runCommand("producer", "delete", config, "--prefix", "").exitCode()).isEqualTo(2);
    assertThat(runForFailure("producer", "delete", config, "day-2", "day-3"))
        .contains("'day-3' does not exist");
    runSuccessfully("producer", "delete", config, "--prefix=day-1");

    String json = runSuccessfully("producer", "list", config, "--prefix=day-", "--json").output();
    assertThat(new ObjectMapper().readTree(json).findValuesAsText("id")).containsExactly("day-2");
  }

  private static Path writeTwoEvents(Path directory, String stream) throws IOException {
    return Files.writeString(
        directory.resolve("events.csv"),
        "stream,event_id,label,x,y\n%1$s,1,0,1,4\n%1$s,2,1,-1,6\n".formatted(stream));
  }
}
