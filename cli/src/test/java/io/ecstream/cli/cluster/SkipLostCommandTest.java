package io.ecstream.cli.cluster;

import static io.ecstream.cli.CommandResult.runForFailure;
import static io.ecstream.cli.CommandResult.runSuccessfully;
import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.cli.CommandResult;
import io.ecstream.cli.LostInput;
import io.ecstream.cli.SmallCluster;
import io.ecstream.client.Event;
import io.ecstream.client.Producer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/**
 * The commands before and after {@code cluster skip-lost}, on a cluster that has lost two events.
 */
@Timeout(300)
@Tag("process")
class SkipLostCommandTest {
  @RegisterExtension final SmallCluster small = new SmallCluster();

  @Test
  void namesAndThenSkipsTheLostEvents(@TempDir Path directory) throws Exception {
    Path clusterDirectory = Objects.requireNonNull(small.getCluster().getConfigFile().getParent());
    Path output = directory.resolve("results.csv");
    Object[] consume = {"consume", small.getConfigOption(), "--output=" + output, "--until-end"};
    sendEvent(0);
    runSuccessfully(consume);
    assertThat(runForFailure("cluster", "skip-lost", clusterDirectory)).contains("no lost input");

    LostInput.loseEvents(small, "producer", List.of(createEvent(1), createEvent(2)));

    String loss = "the input of the events at offsets 1 to 1 is lost";
    assertThat(runForFailure("cluster", "start", clusterDirectory)).contains(loss);
    assertThat(runForFailure(consume)).contains("DATA_LOSS", loss);
    assertThat(runForFailure("model", "export", small.getConfigOption()))
        .contains("DATA_LOSS", loss);
    assertThat(runSuccessfully("cluster", "skip-lost", clusterDirectory, "--dry-run").output())
        .isEqualTo("1-2\n");

    CommandResult skip = runSuccessfully("cluster", "skip-lost", clusterDirectory);

    assertThat(skip.output()).isEqualTo("1-2\n");
    assertThat(skip.errors()).contains("Skipped 2 events", "--skipped-offsets");
    runSuccessfully("cluster", "start", clusterDirectory);
    sendEvent(3);
    assertThat(runSuccessfully(consume).errors()).contains("offsets 1-2 are skipped");
    // The second run continues a file that has a gap.
    sendEvent(4);
    assertThat(runSuccessfully(consume).errors()).doesNotContain("skipped");
    assertThat(
            Files.readAllLines(output).stream()
                .skip(1)
                .map(row -> row.substring(0, row.lastIndexOf(",1,"))))
        .containsExactly("0,0,0,a,0", "3,3,1,a,3", "4,4,2,a,4");
  }

  private void sendEvent(long eventId) throws Exception {
    try (Producer producer = small.openProducer("producer")) {
      producer.send(createEvent(eventId)).get();
    }
  }

  private static Event createEvent(long eventId) {
    return Event.createLabelled("a", eventId, 1, new double[] {eventId, 2});
  }
}
