package io.ecstream.cli.produce;

import static io.ecstream.cli.CommandResult.runCommand;
import static io.ecstream.cli.CommandResult.runForFailure;
import static io.ecstream.cli.CommandResult.runSuccessfully;
import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.cli.SmallCluster;
import io.ecstream.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Files that share rows with a sent one. Each test has its own stream. */
@Timeout(300)
class InputOverlapTest {
  @RegisterExtension static final SmallCluster cluster = new SmallCluster();

  private final String config = cluster.getConfigOption();

  @TempDir Path directory;

  @Test
  void callsNoUncomparedRowCommitted() throws IOException {
    runSuccessfully("produce", config, writeInput("aligned", IntStream.range(100, 200)));

    // The 30 new rows precede the 50 committed ones, and so align with other committed ones.
    IntStream ids = IntStream.concat(IntStream.range(500, 530), IntStream.range(150, 200));
    assertThat(runForFailure("produce", config, writeInput("aligned", ids)))
        .contains("for example, events number 77 to 80 ", "remove all the rows", "no others")
        .doesNotContain("number 1 to ");
  }

  @Test
  void refusesAnOverlapWhoseLastEventsIncludeADuplicate() throws IOException {
    runSuccessfully("produce", config, writeInput("twice", IntStream.of(1, 2, 3, 4, 5, 6, 7, 7)));

    for (int[] ids : new int[][] {{4, 5, 6, 7, 7, 8}, {5, 6, 7, 7, 5}, {7, 8}}) {
      assertThat(runForFailure("produce", config, writeInput("twice", IntStream.of(ids))))
          .contains("overlaps");
    }
  }

  @Test
  @ExpectedFailure("equal rows are ordinary in a file in which they all recur")
  void refusesAnOverlapWhoseLastEventsAllRecur() throws IOException {
    runSuccessfully("produce", config, writeInput("all", IntStream.of(1, 2, 3, 4, 5, 5, 6, 6)));
    Path window = writeInput("all", IntStream.of(5, 5, 6, 6, 7));
    assertThat(runCommand("produce", config, window).exitCode()).isOne();
  }

  @Test
  @ExpectedFailure("the stored hashes include the removed feature")
  void refusesAnOverlapThatLacksARemovedFeature() throws IOException {
    runSuccessfully("produce", config, writeInput("removed", IntStream.range(0, 20)));
    Path job = Files.writeString(directory.resolve("job.yaml"), "features: [{name: x}]");
    runSuccessfully("job", "update", config, job);

    Path window = writeInput("removed", IntStream.range(10, 30));
    Files.writeString(window, Files.readString(window).replaceAll(",[y5]\n", "\n"));
    assertThat(runCommand("produce", config, window).exitCode()).isOne();
  }

  private Path writeInput(String stream, IntStream ids) throws IOException {
    return Files.writeString(
        Files.createTempFile(directory, stream, ".csv"),
        ids.mapToObj(id -> "%s,%d,%d,5\n".formatted(stream, id, id))
            .collect(Collectors.joining("", "stream,event_id,x,y\n", "")));
  }
}
