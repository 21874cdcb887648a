package io.ecstream.cli.produce;

import static io.ecstream.cli.CommandResult.runCommand;
import static io.ecstream.cli.CommandResult.runForFailure;
import static io.ecstream.cli.CommandResult.runSuccessfully;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.protobuf.ByteString;
import io.ecstream.cli.FileRotation;
import io.ecstream.cli.JavaProcess;
import io.ecstream.cli.Main;
import io.ecstream.cli.SmallCluster;
import io.ecstream.client.Event;
import io.ecstream.client.Producer;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which inputs count as sent. The tests share one cluster, so each has its own stream. */
@Timeout(300)
@Tag("process")
class InputIdentityTest {
  private static final ByteString UNKNOWN_CURSOR = ByteString.fromHex("7f00");

  /** The index lacks the inputs of other tests, which stand for those of an earlier release. */
  private static final String ALLOW_UNINDEXED = "--allow-unindexed-inputs";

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
        "produce",
        config,
        "--skip-committed",
        ALLOW_UNINDEXED,
        writeInput("a.csv", "skip", "1,8", "2,9", "3,3"));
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
    for (int index = 0; index < 2; index++) {
      Path input = writeInput(index + ".csv", "version-" + index, "1,1", "2,2");
      String producerId = produceAndListNewIds(input).get(index);
      try (Producer producer = cluster.openProducer(producerId)) {
        producer.commitCursor(UNKNOWN_CURSOR);
      }
      writeInput(index + ".csv", "version-" + index, "1,1", "2,2", "3,3");
      assertThat(runForFailure("produce", config, "--skip-committed", input))
          .contains(producerId, "format version 127");
    }
    assertEventCount(4);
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
    Path corrected = Files.writeString(directory.resolve("a.csv"), "x,y\n881,1\n882,1\n883,1\n");
    runSuccessfully("produce", config, corrected);
    runSuccessfully(
        "produce", config, Files.writeString(directory.resolve("b.csv"), "x,y\n885,1\n886,1\n"));
    Files.writeString(corrected, "x,y\n885,1\n887,1\n888,1\n889,1\n");

    assertThat(runForFailure("produce", config, "--skip-committed", corrected))
        .contains("has committed 3 events", "has committed 2 events", "--producer-id");
    assertEventCount(5);
  }

  @Test
  void skipsByNoCountIfOnlyThePathOfAFileWithoutIdsMatches() throws Exception {
    Path input = Files.writeString(directory.resolve("a.csv"), "x,y\n901,1\n902,1\n");
    runSuccessfully("produce", config, input);

    Files.writeString(input, "x,y\n903,1\n904,1\n905,1\n");
    assertThat(runForFailure("produce", config, "--skip-committed", input))
        .contains("no ids show", "--producer-id");
    assertEventCount(2);

    Files.writeString(input, "x,y\n901,1\n900,1\n905,1\n");
    runSuccessfully("produce", config, "--skip-committed", findAdvisedId(input), input);
    assertEventCount(3);
  }

  @Test
  void resumesAFileWhoseEmptyRowsAnEarlierReleaseSkipped() throws Exception {
    commitAsEarlierRelease("stream,x,y\nold,911,1\nold,912,1\nold,913,1\n");
    String rows = "stream,x,y\n,,\n,,\nold,911,1\nold,912,1\n,,\nold,913,1\n,,\nold,914,1\n";

    Path input = Files.writeString(directory.resolve("b.csv"), rows);
    runSuccessfully("produce", config, input);
    runSuccessfully("produce", config, Files.writeString(input, rows + ",,\nold,915,1\n"));
    runSuccessfully("produce", config, input);
    assertThat(listEventIds()).containsExactly(0L, 1L, 2L, 6L, 7L, 8L, 9L);
  }

  @Test
  void skipsByACountOfAnEarlierReleaseWithoutTheEmptyRows() throws Exception {
    Path input = commitAsEarlierRelease("x,y\n921,1\n922,1\n923,1\n");

    Files.writeString(input, "x,y\n921,1\n922,1\n,\n923,2\n924,1\n");
    assertThat(runForFailure("produce", config, input)).contains("event number 3");
    runSuccessfully("produce", config, "--skip-committed", findAdvisedId(input), input);
    assertThat(listEventIds()).containsExactly(0L, 1L, 2L, 4L);
  }

  @Test
  void resumesAFileWhoseRowOfTotalsAnEarlierReleaseSent() throws Exception {
    Path input = commitAsEarlierRelease("depot,x,y\na,931,1\nb,932,1\nc,1863,2\n");

    Files.writeString(input, "depot,x,y\na,931,1\nb,932,1\nTotal,1863,2\na,933,1\n");
    runSuccessfully("produce", config, input);
    assertEventCount(4);
  }

  @Test
  void skipsByKeyIfARowWasInsertedUnderTheCursorOfAnEarlierRelease() throws Exception {
    String sentRows = "event_id,x,y\n971,1,1\n973,1,1\n974,1,1\n";
    String editedRows = sentRows.replace("973,", "972,1,1\n973,") + "975,1,1\n";
    Path input = Files.writeString(commitAsEarlierRelease(sentRows), editedRows);
    assertThat(runForFailure("produce", config, "--skip-committed", input))
        .contains("does not show whether rows were inserted", "Nothing was sent");

    runSuccessfully("produce", config, Files.writeString(input, sentRows));
    runSuccessfully(
        "produce",
        config,
        "--skip-committed",
        ALLOW_UNINDEXED,
        Files.writeString(input, editedRows));

    assertThat(listEventIds()).containsExactly(971L, 973L, 974L, 972L, 975L);
  }

  @Test
  void refusesTheIdTotalOnlyAfterTheCommittedRows() throws Exception {
    // This release cannot commit that id, so the row is skipped by count.
    String rows = "event_id,x,y\n981,1,1\n982,1,1\n";
    Path input = commitAsEarlierRelease(rows + "T,2,2\n");
    rows += "Total,2,2\n983,1,1\n";
    runSuccessfully(
        "produce",
        config,
        "--skip-committed",
        findAdvisedId(Files.writeString(input, rows)),
        input);

    assertThat(
            runForFailure(
                "produce", config, Files.writeString(input, rows + "984,1,1\nTotal,4,4\n")))
        .contains("line 7", "marks a row of totals");
    assertEventCount(5);
  }

  @Test
  void countsTheCommittedEmptyRowsOfThisRelease() throws Exception {
    Path input = Files.writeString(directory.resolve("a.csv"), "x,y\n941,1\n,\n942,1\n943,1\n");
    runSuccessfully("produce", config, input);

    Files.writeString(input, "x,y\n941,1\n,\n942,1\n943,2\n944,1\n");
    runSuccessfully("produce", config, "--skip-committed", findAdvisedId(input), input);
    assertThat(listEventIds()).containsExactly(0L, 1L, 2L, 3L, 4L);
  }

  @Test
  void sendsTwoFilesThatShareOnlyLeadingEmptyRows() throws Exception {
    runSuccessfully(
        "produce", config, Files.writeString(directory.resolve("a.csv"), "x,y\n,\n951,1\n"));
    runSuccessfully(
        "produce", config, Files.writeString(directory.resolve("b.csv"), "x,y\n,\n952,1\n"));
    Path invalid = Files.writeString(directory.resolve("c.csv"), "x,y\n,\ntext,1\n");
    assertThat(runForFailure("produce", config, invalid)).contains("line 3");
    assertEventCount(4);
  }

  @Test
  void resumesAFileThatGainsAnIdColumnWhichIsEmptyInTheCommittedRows() throws Exception {
    Path input = Files.writeString(directory.resolve("a.csv"), "x,y\n961,1\n962,1\n");
    runSuccessfully("produce", config, input);

    String rows = "event_id,x,y\n,961,1\n,962,1\n87,963,1\n";
    runSuccessfully("produce", config, Files.writeString(input, rows));
    assertThat(
            runForFailure("produce", config, Files.writeString(input, rows + "88,964,1\n,965,1\n")))
        .contains("line 6", "has no event_id");
    assertThat(listEventIds()).containsExactly(0L, 1L, 87L, 88L);
  }

  @Test
  void skipsByNoCountOfEmptyRowsThatAnIdColumnExcludes() throws Exception {
    Path input = Files.writeString(directory.resolve("a.csv"), "x,y\n971,1\n,\n972,1\n");
    runSuccessfully("produce", config, input);

    String rows = "event_id,x,y\n,971,1\n,,\n,972,1\n77,973,1\n78,974,1\n";
    assertThat(runForFailure("produce", config, "--skip-committed", Files.writeString(input, rows)))
        .contains("rows of empty values", "Write NA");
    runSuccessfully("produce", config, Files.writeString(input, rows.replace(",,", ",NA,")));
    assertThat(listEventIds()).containsExactly(0L, 1L, 2L, 77L, 78L);
  }

  @Test
  void knowsTheCorrectedFirstEventAfterSkipCommitted() throws Exception {
    runSuccessfully("produce", config, writeInput("a.csv", "first", "1,1", "2,2"));
    runSuccessfully(
        "produce",
        config,
        "--skip-committed",
        ALLOW_UNINDEXED,
        writeInput("b.csv", "first", "1,8", "2,2", "3,3"));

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
  void refusesAFileThatOverlapsEitherEndOfASentOne() throws Exception {
    runSuccessfully("produce", config, writeRange("ends", 100, 9_000));

    assertThat(runForFailure("produce", config, writeRange("ends", 200, 9_500)))
        .contains("line 2", "event number 101", "--producer-id");
    for (int overlap = 1; overlap <= 5; overlap++) {
      runForFailure("produce", config, writeRange("ends", 9_000 - overlap, 9_100));
      runForFailure("produce", config, writeRange("ends", 0, 100 + overlap));
    }
    assertEventCount(8_900);

    runSuccessfully("produce", config, writeRange("ends", 9_000, 9_100));
    runSuccessfully("produce", config, writeRange("ends", 0, 100));
    assertEventCount(9_100);
  }

  @Test
  void refusesToResumeAFileWithTheRowsOfAnother() throws Exception {
    runSuccessfully("produce", config, writeRange("joined", 0, 10));
    runSuccessfully("produce", config, writeRange("joined", 10, 20));
    Path joined = writeRange("joined", 0, 30);
    String message = runForFailure("produce", config, joined);
    assertEventCount(20);

    String producerId = message.replaceFirst("(?s).*--producer-id (csv-\\w+).*", "$1");
    runSuccessfully("produce", config, "--producer-id", producerId, joined);
    runSuccessfully("produce", config, writeRange("joined", 0, 31));
    assertEventCount(41);
  }

  @Test
  void knowsTheLastEventsOfAGrownFileAndOfAPipe() throws Exception {
    runSuccessfully("produce", config, writeRange("grown", 0, 10));
    runSuccessfully("produce", config, writeRange("grown", 0, 20));
    runForFailure("produce", config, writeRange("grown", 15, 25));

    assertThat(pipeRowsSeparately("piped,1,1,5\n", "piped,2,2,5\npiped,3,3,5\n")).isZero();
    runForFailure("produce", config, writeRange("piped", 3, 6));
    assertEventCount(23);
  }

  @Test
  void knowsTheLastEventsOfMoreFilesThanOnePageHolds() throws Exception {
    String otherMachine = "--index-directory=" + directory.resolve("other-machine");
    for (int start = 0; start < 400; start += 10) {
      String producerId = "--producer-id=" + "p".repeat(200) + start;
      runSuccessfully(
          "produce", config, otherMachine, producerId, writeRange("pages", start, start + 5));
    }
    runForFailure("produce", config, writeRange("pages", 3, 8));
    runForFailure("produce", config, writeRange("pages", 393, 398));
    assertEventCount(200);
  }

  @Test
  void searchesTheOpenFileForOverlapsAfterItWasRenamed() throws Exception {
    runSuccessfully("produce", config, writeRange("rotated", 0, 10));
    assertThat(produceWithRotation(writeRange("rotated", 0, 20), false)).isZero();

    runSuccessfully("produce", config, writeRange("rotated", 20, 30));
    assertThat(produceWithRotation(writeRange("rotated", 0, 40), true)).isOne();
    assertEventCount(30);
  }

  @Test
  void recordsThePathOfTheOpenFileAfterItsLinkWasChanged() throws Exception {
    Path first = writeRange("link", 0, 3);
    Files.writeString(first, FileRotation.SLOW_TITLE + Files.readString(first));
    Path second = writeRange("link", 10, 15);
    Path link = Files.createSymbolicLink(directory.resolve("current.csv"), first);
    Path nextLink = Files.createSymbolicLink(directory.resolve("next.csv"), second);

    FileRotation.rotateAfterOpen(link, nextLink, () -> runSuccessfully("produce", config, link));
    runSuccessfully("produce", config, second);
    runSuccessfully("produce", config, first);
    assertEventCount(8);
  }

  @Test
  void withholdsTheEmptyRowsBeforeALineThatMayBecomeAHeader() throws Exception {
    Path input = directory.resolve("a.csv");
    try (Writer writer = Files.newBufferedWriter(input)) {
      writer.append("x,y,note\n991,1,a\n,,\n,,\nx,y,no").flush();
      runForFailure("produce", config, input);
      writer.append("te\n992,1,a\n,,\n993,1,").flush();
      assertThat(runForFailure("produce", config, input)).contains("The first 2 events");
      writer.append("a\n");
    }
    runSuccessfully("produce", config, input);
    assertThat(listEventIds()).containsExactly(0L, 1L, 2L, 3L);
  }

  /** Returns the exit code of a produce whose input is renamed before it skips committed events. */
  private int produceWithRotation(Path input, boolean createsEmptyFile) throws Exception {
    int exitCode =
        SkipCallback.runProduce(
            config,
            input,
            () -> {
              Files.move(input, Path.of(input + ".1"));
              if (createsEmptyFile) {
                Files.createFile(input);
              }
            });
    assertThat(Path.of(input + ".1")).exists();
    return exitCode;
  }

  @Test
  void sendsTheLateLabelsOfTheLastEventsOfAFile() throws Exception {
    runSuccessfully("produce", config, writeRange("labels", 0, 6));
    String labels = "stream,event_id,x,y,label\nlabels,4,4,5,1\nlabels,5,5,5,0\n";
    runSuccessfully("produce", config, Files.writeString(directory.resolve("b.csv"), labels));
    assertEventCount(8);
  }

  @Test
  void repeatsNoRowOfAnExcerptFromTheMiddleOfASentFile() throws Exception {
    runSuccessfully("produce", config, writeRange("excerpt", 0, 30));
    runCommand("produce", config, writeRange("excerpt", 10, 20));
    assertEventCount(30);
  }

  @Test
  void repeatsNoRowOfACopyWithThreeCorrectedFirstRows() throws Exception {
    String[] firstRows = "1,1 2,2 3,3 4,4 5,5 6,6 7,7 8,8 9,9 10,10".split(" ", -1);
    String[] secondRows = "1,0 2,0 3,0 4,4 5,5 6,6 7,7 8,8 9,9 10,10".split(" ", -1);
    runSuccessfully("produce", config, writeInput("1.csv", "three-corrected", firstRows));
    runCommand("produce", config, writeInput("2.csv", "three-corrected", secondRows));
    assertEventCount(10);
  }

  @Test
  void repeatsNoRowOfAnIdleCopyWithThreeCorrectedFirstRows() throws Exception {
    String idleRows = " 4,0 5,0 6,0 7,0 8,0";
    String[] firstRows = ("1,1 2,2 3,3" + idleRows).split(" ", -1);
    String[] secondRows = ("1,7 2,8 3,9" + idleRows).split(" ", -1);
    runSuccessfully("produce", config, writeInput("1.csv", "idle-corrected", firstRows));
    runCommand("produce", config, writeInput("2.csv", "idle-corrected", secondRows));
    assertEventCount(8);
  }

  /** Writes a row for each id from {@code startId} up to, but excluding, {@code endId}. */
  private Path writeRange(String stream, int startId, int endId) throws IOException {
    return writeInput(
        "%s-%d-%d.csv".formatted(stream, startId, endId),
        stream,
        IntStream.range(startId, endId).mapToObj(id -> id + "," + id).toArray(String[]::new));
  }

  private String produceAndFindId(Path input) throws IOException {
    return produceAndListNewIds(input).stream()
        .filter(id -> id.matches("csv-\\p{XDigit}+"))
        .findAny()
        .orElseThrow();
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

  /** Sends {@code content}, and replaces its cursor by the one that b1ccc64b wrote. */
  private Path commitAsEarlierRelease(String content) throws Exception {
    Path input = Files.writeString(directory.resolve("a.csv"), content);
    String producerId = produceAndFindId(input);
    try (Producer producer = cluster.openProducer(producerId)) {
      byte[] cursor = producer.getCursor().substring(0, 101).toByteArray();
      cursor[0] = 9;
      Arrays.fill(cursor, 1, 25, (byte) 0);
      producer.commitCursor(ByteString.copyFrom(cursor));
    }
    return input;
  }

  /** Returns the option --producer-id that the refusal of {@code input} advises. */
  private String findAdvisedId(Path input) {
    return runForFailure("produce", config, "--skip-committed", input)
        .replaceFirst("(?s).*--producer-id (csv-\\w+).*", "--producer-id=$1");
  }

  private List<Long> listEventIds() {
    return runSuccessfully("consume", config, "--until-end")
        .output()
        .lines()
        .skip(1)
        .map(line -> line.split(",", -1))
        .filter(fields -> Long.parseLong(fields[0]) >= firstOffset)
        .map(fields -> Long.valueOf(fields[4]))
        .toList();
  }

  private List<String> produceAndListNewIds(Path input) throws IOException {
    List<String> earlierIds = listProducerIds();
    runSuccessfully("produce", config, input);
    List<String> producerIds = new ArrayList<>(listProducerIds());
    producerIds.removeAll(earlierIds);
    producerIds.removeIf(id -> id.startsWith("csv-ranges-")); // All inputs share these.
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
