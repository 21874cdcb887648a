package io.ecstream.cli.produce;

import static io.ecstream.cli.CommandResult.runCommand;
import static io.ecstream.cli.CommandResult.runForFailure;
import static io.ecstream.cli.CommandResult.runSuccessfully;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.ecstream.cli.SmallCluster;
import io.ecstream.client.Producer;
import io.ecstream.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Nested;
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
  void refusesAnOverlapWhoseLastEventsAllRecur() throws IOException {
    runSuccessfully("produce", config, writeInput("all", IntStream.of(1, 2, 3, 4, 5, 5, 6, 6)));
    Path window = writeInput("all", IntStream.of(5, 5, 6, 6, 7));
    assertThat(runCommand("produce", config, window).exitCode()).isOne();
  }

  @Test
  void refusesAWindowThatHasEachRowTwiceAtDistantIndexes() throws IOException {
    runSuccessfully("produce", config, writeInput("distant", IntStream.range(0, 100)));

    IntStream ids = IntStream.range(0, 60).map(index -> 90 + index % 30);
    assertThat(runForFailure("produce", config, writeInput("distant", ids))).contains("overlaps");
  }

  @Test
  void refusesAWindowWithReusedIdsWhoseRowsAreDuplicated() throws IOException {
    runSuccessfully("produce", config, writeRows("status", "1,1 1,1 2,1 2,1 1,2 1,2 2,2 2,2"));

    assertThat(runForFailure("produce", config, writeRows("status", "1,2 1,2 2,2 2,2 1,3 1,3")))
        .contains("overlaps");
  }

  @Test
  void sendsFilesOfSensorsWhoseLastRowsRecur() throws IOException {
    String idleRows = " 2,0 3,0 4,0 5,0 ";
    for (String rows : List.of("0,1 1,1%s0,2 1,2%<s", "0,3 1,3%s0,4 1,4%<s0,5")) {
      runSuccessfully("produce", config, writeRows("sensors", rows.formatted(idleRows).strip()));
    }
  }

  @Test
  @ExpectedFailure("the idle rows of sensors can have the same bytes")
  void refusesAWindowWithReusedIdsWhoseSharedRowsAllRecur() throws IOException {
    runSuccessfully("produce", config, writeRows("cycle", "1,1 1,2 2,0 3,0 4,0 5,0"));
    Path window = writeRows("cycle", "2,0 3,0 4,0 5,0 1,3 1,4 2,0 3,0 4,0 5,0");
    assertThat(runCommand("produce", config, window).exitCode()).isOne();
  }

  @Test
  void refusesACopyWithChangedLeadingRowsOrInAnotherOrder() throws IOException {
    runSuccessfully("produce", config, writeInput("copy", IntStream.range(0, 1000)));

    IntStream changedIds = IntStream.range(0, 1000).map(id -> id < 20 ? -1 - id : id);
    IntStream shuffledIds = IntStream.range(0, 1000).map(index -> (7 * index + 500) % 1000);
    for (IntStream ids : List.of(changedIds, shuffledIds)) {
      assertThat(runForFailure("produce", config, writeInput("copy", ids))).contains("overlaps");
    }
  }

  @Test
  void sendsDailyFilesWhoseRowsAreMostlyIdle() throws IOException {
    for (int day = 1; day <= 3; day++) {
      StringBuilder rows = new StringBuilder();
      for (int id = 0; id < 300; id++) {
        rows.append("%d,%d ".formatted(id, id < 12 ? 100 * day + id : 0));
      }
      runSuccessfully("produce", config, writeRows("daily", rows.toString().strip()));
    }
  }

  @Test
  void sendsFilesThatRequestTheSameConstantRowsManyTimes() throws IOException {
    for (int day = 1; day <= 3; day++) {
      IntStream leadingIds = IntStream.of(100 * day, 100 * day + 1);
      IntStream ids = IntStream.concat(leadingIds, new Random(day).ints(2000, 0, 20));
      runSuccessfully("produce", config, writeInput("constant", ids));
    }
  }

  @Test
  void sendsTheUncommittedRowsOfAnotherInput() throws Exception {
    Path input = writeInput("rest", IntStream.range(0, 100));
    runSuccessfully("produce", config, input);
    String message = runForFailure("produce", config, writeInput("rest", IntStream.range(5, 100)));
    String producerId = message.strip().replaceFirst("(?s).*of producer '([^']+)'.*", "$1");
    // This leaves the range of 100 events and 5 committed ones, as a killed run does.
    runSuccessfully("producer", "delete", config, "--allow-reuse", producerId);
    Path prefix = writeInput("rest", IntStream.range(0, 5));
    runSuccessfully("produce", config, "--producer-id", producerId, prefix);

    runSuccessfully("produce", config, writeInput("rest", IntStream.range(5, 100)));
  }

  /** These tests change what all inputs share, so each has its own cluster. */
  @Nested
  class OwnCluster {
    @RegisterExtension final SmallCluster ownCluster = new SmallCluster();

    @Test
    void refusesAnOverlapThatLacksARemovedFeature() throws IOException {
      String config = ownCluster.getConfigOption();
      runSuccessfully("produce", config, writeInput("removed", IntStream.range(0, 20)));
      Path job = Files.writeString(directory.resolve("job.yaml"), "features: [{name: x}]");
      runSuccessfully("job", "update", config, job);

      Path window = removeLastColumn(writeInput("removed", IntStream.range(10, 30)));
      assertThat(runForFailure("produce", config, window)).contains("7 to 10 are number 17 to 20");
      Path otherValues = writeRows("removed", "15,0 16,0 17,0 18,0 19,0 20,0");
      runSuccessfully("produce", config, removeLastColumn(otherValues));

      runSuccessfully(
          "produce", config, removeLastColumn(writeInput("removed", IntStream.range(40, 60))));
      assertThat(runForFailure("produce", config, writeInput("removed", IntStream.range(55, 70))))
          .contains("overlaps");
    }

    @Test
    void readsAndReplacesARangeOfFormatVersion13() throws Exception {
      String config = ownCluster.getConfigOption();
      runSuccessfully("produce", config, writeInput("old", IntStream.range(0, 20)));
      try (Producer page = ownCluster.openProducer("csv-ranges-0")) {
        // The id of 36 characters, its length, the event count and eight hashes.
        page.commitCursor(ByteString.fromHex("0d").concat(page.getCursor().substring(1, 111)));
      }
      assertThat(runForFailure("produce", config, writeInput("old", IntStream.range(10, 30))))
          .contains("overlaps");

      runSuccessfully("produce", config, writeInput("old", IntStream.range(0, 40)));
      assertThat(runForFailure("produce", config, writeInput("old", IntStream.range(30, 50))))
          .contains("overlaps");
    }
  }

  private static Path removeLastColumn(Path input) throws IOException {
    return Files.writeString(input, Files.readString(input).replaceAll(",[y5]\n", "\n"));
  }

  /** Spaces separate the {@code rows}, which have the fields event_id and x. */
  private Path writeRows(String stream, String rows) throws IOException {
    return Files.writeString(
        Files.createTempFile(directory, stream, ".csv"),
        "stream,event_id,x,y\n" + rows.replaceAll("(\\S+) ?", stream + ",$1,5\n"));
  }

  private Path writeInput(String stream, IntStream ids) throws IOException {
    return Files.writeString(
        Files.createTempFile(directory, stream, ".csv"),
        ids.mapToObj(id -> "%s,%d,%d,5\n".formatted(stream, id, id))
            .collect(Collectors.joining("", "stream,event_id,x,y\n", "")));
  }
}
