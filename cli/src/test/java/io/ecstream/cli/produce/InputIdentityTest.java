package io.ecstream.cli.produce;

import static io.ecstream.cli.CommandResult.runCommand;
import static io.ecstream.cli.CommandResult.runForFailure;
import static io.ecstream.cli.CommandResult.runSuccessfully;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.protobuf.ByteString;
import io.ecstream.cli.JavaProcess;
import io.ecstream.cli.Main;
import io.ecstream.cli.SmallCluster;
import io.ecstream.client.Event;
import io.ecstream.client.Producer;
import io.ecstream.testing.ExpectedFailure;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which inputs count as sent. The tests share one cluster, so each has its own stream. */
@Timeout(300)
class InputIdentityTest {
  private static final ByteString UNKNOWN_CURSOR = ByteString.fromHex("7f00");

  @RegisterExtension static final SmallCluster cluster = new SmallCluster();

  private final String config = cluster.getConfigOption();
  private long firstOffset;

  @TempDir Path directory;

  @BeforeEach
  void recordFirstOffset() throws InterruptedException {
    firstOffset = cluster.countEvents();
  }

  @Test
  void refusesAKnownPathAfterAnyEditOfItsCommittedRows() throws Exception {
    Path input = writeInput("a.csv", "edit", "1,1.25", "2,2.25", "3,3.25", "4,4.25");
    Path link = Files.createSymbolicLink(directory.resolve("link.csv"), input);
    runSuccessfully("produce", config, input);

    for (String rows :
        List.of(
            "1,1.3 2,2.3 3,3.3 4,4.3",
            "3,3.25 4,4.25",
            "8,8 9,9 1,1.25 2,2.25 3,3.25 4,4.25",
            "4,4.25 3,3.25 2,2.25 1,1.25")) {
      writeInput("a.csv", "edit", rows.split(" ", -1));
      for (Path path : List.of(input, link)) {
        assertThat(runForFailure("produce", config, path))
            .contains("does not start with the 4 events", "unused --producer-id");
      }
    }
    assertEventCount(4);

    runSuccessfully("produce", config, "--producer-id=edit", input);
    assertEventCount(8);
  }

  @Test
  void knowsThePathOfAFileThatIsRedirectedToStandardInput() throws Exception {
    runSuccessfully("produce", config, writeInput("a.csv", "redirect", "1,1", "2,2"));
    Path log = directory.resolve("produce.log");
    ProcessBuilder builder =
        JavaProcess.createProcessBuilder(
                List.of(), Main.class.getName(), List.of("produce", config, "-"))
            .redirectInput(writeInput("a.csv", "redirect", "1,8", "2,9").toFile())
            .redirectError(log.toFile());

    try (JavaProcess produce = new JavaProcess(builder.start())) {
      assertThat(produce.process().waitFor()).isOne();
    }
    assertThat(log).content().contains("does not start with the 2 events");
    assertEventCount(2);
  }

  @Test
  void resumesKnownContentUnderAnotherPathAndThenKnowsThatPath() throws Exception {
    runSuccessfully("produce", config, writeInput("a.csv", "copy", "1,1", "2,2"));
    runSuccessfully("produce", config, writeInput("b.csv", "copy", "1,1", "2,2"));
    runForFailure("produce", config, writeInput("b.csv", "copy", "1,8", "2,9"));

    runSuccessfully("produce", config, writeInput("c.csv", "copy", "5,5"));
    runSuccessfully("produce", config, writeInput("c.csv", "copy", "1,1", "2,2", "3,3"));
    assertEventCount(4);
  }

  @Test
  void recognizesCorrectedContentAfterSkipCommitted() throws Exception {
    runSuccessfully("produce", config, writeInput("a.csv", "skip", "1,1", "2,2"));
    runSuccessfully(
        "produce", config, "--skip-committed", writeInput("a.csv", "skip", "1,8", "2,9", "3,3"));
    runSuccessfully("produce", config, writeInput("b.csv", "skip", "1,8", "2,9", "3,3"));
    assertEventCount(3);
  }

  @Test
  void refusesAnEditedFileAfterItsProducerIdsWereDeleted() throws Exception {
    List<String> producerIds = produceAndListNewIds(writeInput("a.csv", "deleted", "1,1", "2,2"));
    Path edited = writeInput("a.csv", "deleted", "1,9", "2,2");
    for (String producerId : producerIds) {
      runSuccessfully("producer", "delete", config, producerId);
      assertThat(runForFailure("produce", config, edited)).contains("--producer-id");
    }
    assertEventCount(2);

    for (String producerId : producerIds) {
      runSuccessfully("producer", "delete", config, "--allow-reuse", producerId);
    }
    runSuccessfully("produce", config, edited);
    assertEventCount(4);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void neverSkipsEventsWhoseIdsDifferInLeadingZeros(boolean isPaddedFirst) throws Exception {
    Path padded = writeInput("a.csv", "zeros-" + isPaddedFirst, "001,1", "002,2");
    Path plain = writeInput("b.csv", "zeros-" + isPaddedFirst, "1,1", "2,2");
    for (int runCount = 0; runCount < 2; runCount++) {
      runSuccessfully("produce", config, isPaddedFirst ? padded : plain);
    }
    assertThat(runForFailure("produce", config, isPaddedFirst ? plain : padded))
        .contains("event_id", "unused --producer-id");
    assertEventCount(2);
  }

  @Test
  void refusesEveryCursorOfAnUnknownVersion() throws Exception {
    for (int index = 0; index < 3; index++) {
      Path input = writeInput(index + ".csv", "version-" + index, "1,1", "2,2");
      String producerId = produceAndListNewIds(input).get(index);
      try (Producer producer = cluster.openProducer(producerId)) {
        producer.commitCursor(UNKNOWN_CURSOR);
      }
      writeInput(index + ".csv", "version-" + index, "1,1", "2,2", "3,3");
      assertThat(runForFailure("produce", config, "--skip-committed", input))
          .contains(producerId, "format version 127");
    }
    assertEventCount(6);
  }

  @Test
  void refusesAnUnknownCursorWithoutEventsAndEventsWithoutACursor() throws Exception {
    Path input = writeInput("a.csv", "foreign", "1,1", "2,2");
    try (Producer cursorOnly = cluster.openProducer("cursor-only");
        Producer eventsOnly = cluster.openProducer("events-only")) {
      cursorOnly.commitCursor(UNKNOWN_CURSOR);
      eventsOnly.send(Event.createUnlabelled("foreign", 1, 1, 5)).get();
    }
    assertThat(runForFailure("produce", config, "--producer-id=cursor-only", input))
        .contains("format version 127");
    assertThat(runForFailure("produce", config, "--producer-id=events-only", input))
        .contains("--skip-committed");
    assertEventCount(1);
  }

  @Test
  void skipsByNoCountIfTheInputMatchesSeveralProducers() throws Exception {
    runSuccessfully("produce", config, writeInput("a.csv", "several", "1,1", "2,2", "3,3"));
    runSuccessfully("produce", config, writeInput("b.csv", "several", "1,5", "2,6"));
    Path corrected = writeInput("a.csv", "several", "1,5", "2,7", "3,8", "4,9");

    assertThat(runForFailure("produce", config, "--skip-committed", corrected))
        .contains("has committed 3 events", "has committed 2 events", "--producer-id");
    assertEventCount(5);
  }

  @Test
  void skipsByNoCountIfOnlyThePathMatches() throws Exception {
    runSuccessfully("produce", config, writeInput("a.csv", "path", "1,1", "2,2"));
    Path other = writeInput("a.csv", "path", "7,1", "8,2", "9,3");

    assertThat(runForFailure("produce", config, "--skip-committed", other))
        .contains("only its path", "--producer-id");
    assertEventCount(2);
  }

  @Test
  void skipsByNoCountIfOnlyThePathOfAFileWithoutIdsMatches() throws Exception {
    Path input = Files.writeString(directory.resolve("a.csv"), "x,y\n901,1\n902,1\n");
    runSuccessfully("produce", config, input);

    Files.writeString(input, "x,y\n903,1\n904,1\n905,1\n");
    assertThat(runForFailure("produce", config, "--skip-committed", input))
        .contains("only its path", "--producer-id");
    assertEventCount(2);

    Files.writeString(input, "x,y\n900,1\n902,1\n905,1\n");
    runSuccessfully("produce", config, "--skip-committed", input);
    assertEventCount(3);
  }

  /** Earlier releases stored the same cursor with and without the empty row. */
  @Test
  void skipsByNoCountThatMayExcludeEmptyRows() throws Exception {
    Path input = Files.writeString(directory.resolve("a.csv"), "x,y\n911,1\n912,1\n913,1\n");
    runSuccessfully("produce", config, input);

    Files.writeString(input, "x,y\n911,1\n912,1\n,\n913,1\n914,1\n");
    assertThat(runForFailure("produce", config, "--skip-committed", input))
        .contains("delete the empty rows");
    assertEventCount(3);

    Files.writeString(input, "x,y\n911,1\n912,1\n913,1\n,\n914,1\n");
    runSuccessfully("produce", config, input);
    runSuccessfully("produce", config, input);
    assertEventCount(5);

    Files.writeString(input, "x,y\n911,1\n912,1\n913,2\nNA,\n914,1\n915,1\n");
    runSuccessfully("produce", config, "--skip-committed", input);
    assertEventCount(6);
  }

  @Test
  void knowsTheCorrectedFirstEventAfterSkipCommitted() throws Exception {
    runSuccessfully("produce", config, writeInput("a.csv", "first", "1,1", "2,2"));
    runSuccessfully(
        "produce", config, "--skip-committed", writeInput("b.csv", "first", "1,8", "2,2", "3,3"));

    runForFailure("produce", config, writeInput("c.csv", "first", "1,8", "2,9", "3,3"));
    assertEventCount(3);
  }

  @Test
  void refusesAKnownInputThatHasOnlyAHeader() throws Exception {
    runSuccessfully("produce", config, writeInput("a.csv", "header"));
    runSuccessfully("produce", config, writeInput("a.csv", "header", "1,1", "2,2"));
    runSuccessfully("produce", config, "--producer-id=header", directory.resolve("a.csv"));

    Path empty = writeInput("a.csv", "header");
    assertThat(runForFailure("produce", config, empty)).contains("it has only 0");
    assertThat(runForFailure("produce", config, "--producer-id=header", empty))
        .contains("it has only 0");
  }

  @Test
  void recordsTheSecondEventOfAPipeWhoseFirstRowArrivesAlone() throws Exception {
    assertThat(pipeRowsSeparately("alone,1,1,5\n", "alone,2,2,5\n")).isZero();

    assertThat(runForFailure("produce", config, writeInput("a.csv", "alone", "1,9", "2,2")))
        .contains("does not start with the 2 events");
    assertEventCount(2);
  }

  @Test
  void looksUpTheSecondEventOfAPipeWhoseFirstRowArrivesAlone() throws Exception {
    runSuccessfully("produce", config, writeInput("a.csv", "late", "1,1", "2,2", "3,3"));

    assertThat(pipeRowsSeparately("late,1,9,5\n", "late,2,2,5\nlate,3,3,5\n")).isOne();
    assertThat(runForFailure("produce", config, writeInput("b.csv", "late", "1,9", "2,2", "3,3")))
        .contains("Only the first was sent");
    assertEventCount(4);
  }

  @Test
  @ExpectedFailure("an input is known only by its path and its first two events")
  void repeatsNoRowOfASlidingWindowUnderAnotherPath() throws Exception {
    runSuccessfully("produce", config, writeInput("a.csv", "window", "1,1", "2,2", "3,3", "4,4"));
    runCommand("produce", config, writeInput("b.csv", "window", "3,3", "4,4", "5,5"));
    assertThat(cluster.countEvents() - firstOffset).isLessThanOrEqualTo(5);
  }

  /** Returns the exit code of a produce that gets {@code laterRows} once it has sent a row. */
  private int pipeRowsSeparately(String firstRow, String laterRows) throws Exception {
    long expectedCount = cluster.countEvents() + 1;
    try (JavaProcess produce =
        JavaProcess.startCommand(directory.resolve("log"), "produce", config, "-")) {
      try (Writer input = produce.process().outputWriter(UTF_8)) {
        input.write("stream,event_id,x,y\n" + firstRow);
        input.flush();
        await().atMost(Duration.ofMinutes(2)).until(() -> cluster.countEvents() == expectedCount);
        input.write(laterRows);
      }
      return produce.process().waitFor();
    }
  }

  private List<String> produceAndListNewIds(Path input) throws IOException {
    List<String> earlierIds = listProducerIds();
    runSuccessfully("produce", config, input);
    List<String> producerIds = new ArrayList<>(listProducerIds());
    producerIds.removeAll(earlierIds);
    return producerIds;
  }

  private List<String> listProducerIds() throws IOException {
    String json = runSuccessfully("producer", "list", config, "--json").output();
    return new ObjectMapper().readTree(json).findValuesAsText("id");
  }

  private void assertEventCount(int expectedCount) throws InterruptedException {
    assertThat(cluster.countEvents() - firstOffset).isEqualTo(expectedCount);
  }

  /** Each of {@code rows} has the fields event_id and x. */
  private Path writeInput(String fileName, String stream, String... rows) throws IOException {
    StringBuilder content = new StringBuilder("stream,event_id,x,y\n");
    for (String row : rows) {
      content.append(stream).append(',').append(row).append(",5\n");
    }
    return Files.writeString(directory.resolve(fileName), content);
  }
}
