package io.ecstream.cli.produce;

import static io.ecstream.cli.CommandResult.runForFailure;
import static io.ecstream.cli.CommandResult.runSuccessfully;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import com.google.protobuf.ByteString;
import io.ecstream.cli.JavaProcess;
import io.ecstream.cli.SmallCluster;
import io.ecstream.client.Event;
import io.ecstream.client.EventColumnsBuilder;
import io.ecstream.client.Producer;
import io.ecstream.testing.ExpectedFailure;
import java.io.IOException;
import java.io.Writer;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Inputs that share keys with a sent one. Each test has its own stream. */
@Timeout(300)
@Tag("process")
class InputOverlapTest {
  private static final String HEADER = "stream,event_id,x,y\n";
  private static final String SKIP = "--skip-committed";

  /** The cluster has the inputs that other tests sent with another index. */
  private static final String ALLOW_UNINDEXED = "--allow-unindexed-inputs";

  @RegisterExtension static final SmallCluster cluster = new SmallCluster();

  private final String config = cluster.getConfigOption();

  @TempDir Path directory;

  @AfterEach
  void discardResults() {
    consumeEventIds();
  }

  @Test
  void refusesOneSharedRowAtAnyIndexAndSkipsExactlyThatRow() throws IOException {
    String producerId = produceAndFindId(writeRange("one", 0, 9_000));
    Path input =
        writeInput("one", IntStream.range(10_000, 19_000).map(id -> id == 15_000 ? 4_321 : id));

    assertThat(runForFailure("produce", config, input))
        .contains("line 5002", "event number 4322", producerId, "same values", "Nothing was sent");
    assertThat(consumeEventIds()).hasSize(9_000);

    assertThat(runSuccessfully("produce", config, SKIP, ALLOW_UNINDEXED, input).errors())
        .contains("Skipped 1 rows", "replay needs --skip-committed " + input);
    assertThat(consumeEventIds()).hasSize(8_999).doesNotContain(4_321L).doesNotHaveDuplicates();
  }

  @Test
  void refusesReusedIdsWithOtherValuesUnlessTheProducerIdIsNamed() throws IOException {
    runSuccessfully("produce", config, writeRows("daily", "1,1 2,2 3,3"));
    Path nextDay = writeRows("daily", "1,7 2,8 3,9 4,9");

    assertThat(runForFailure("produce", config, nextDay)).contains("line 2", "differ");
    runSuccessfully("produce", config, "--producer-id=day-2", nextDay);
    assertThat(runForFailure("produce", config, writeRows("daily", "5,1 4,9"))).contains("'day-2'");
    assertThat(consumeEventIds()).containsExactly(1L, 2L, 3L, 1L, 2L, 3L, 4L);
  }

  @Test
  void sendsEqualValuesUnderOtherKeysAndRepeatedKeysWithinOneInput() throws IOException {
    runSuccessfully("produce", config, writeRows("idle", "1,0 2,0 2,0 3,0"));
    runSuccessfully("produce", config, writeRows("idle", "4,0 5,0"));
    runSuccessfully("produce", config, writeRows("idle-2", "2,0 3,0"));
    runSuccessfully("produce", config, writeFile("stream,event_id,x,y,label\nidle,3,0,5,1\n"));
    runSuccessfully("produce", config, writeFile("stream,x,y\nidle,1,5\nidle,0,5\nidle,0,5\n"));
    runSuccessfully("produce", config, writeFile("stream,x,y\nidle,2,5\nidle,0,5\nidle,0,5\n"));
    assertThat(consumeEventIds()).hasSize(15);
  }

  @Test
  void keepsTheSkippedRowsOfAResumedInputOnEveryMachine() throws IOException {
    runSuccessfully("produce", config, writeRange("kept", 2, 4));
    runSuccessfully("produce", config, writeRange("kept", 6, 8));
    runSuccessfully("produce", config, SKIP, ALLOW_UNINDEXED, writeRange("kept", 0, 8));

    runSuccessfully("produce", config, writeRange("kept", 0, 9));
    runSuccessfully("produce", config, getOtherMachine(), writeRange("kept", 0, 10));
    assertThat(consumeEventIds()).containsExactly(2L, 3L, 6L, 7L, 0L, 1L, 4L, 5L, 8L, 9L);
  }

  @Test
  void skipsByKeyIfRowsOfAKnownInputWereInsertedOrRemoved() throws IOException {
    Path input = writeRows("moved", "1,1 2,2 3,3");
    runSuccessfully("produce", config, input);

    for (String rows : List.of("1,1 9,9 2,2 3,3 4,4", "3,3 4,4 5,5", "1,1 6,6")) {
      Files.writeString(input, Files.readString(writeRows("moved", rows)));
      assertThat(runForFailure("produce", config, input)).contains("does not start with", SKIP);
      runForFailure("produce", config, getOtherMachine(), SKIP, ALLOW_UNINDEXED, input);
      runSuccessfully("produce", config, SKIP, ALLOW_UNINDEXED, input);
      runSuccessfully("produce", config, input);
    }
    assertThat(consumeEventIds()).containsExactly(1L, 2L, 3L, 9L, 4L, 5L, 6L);
  }

  @Test
  void sendsTheLabelsThatWereFilledIntoCommittedRows() throws IOException {
    String rows = "stream,event_id,label,x,y\nfilled,1,%s,1,5\nfilled,2,0,2,5\nfilled,3,%s,3,5\n";
    Path input = writeFile(rows.formatted("", ""));
    runSuccessfully("produce", config, input);

    for (String edited : List.of(rows.formatted("1", ""), rows.formatted("1", "0"))) {
      Files.writeString(input, edited);
      assertThat(runForFailure("produce", config, input)).contains("gained or lost", SKIP);
      // Another index must not count those labels as committed.
      runForFailure("produce", config, getOtherMachine(), SKIP, ALLOW_UNINDEXED, input);
      runSuccessfully("produce", config, SKIP, ALLOW_UNINDEXED, input);
      runSuccessfully("produce", config, input);
    }
    assertThat(consumeEventIds()).containsExactly(1L, 2L, 3L, 1L, 3L);
  }

  @Test
  void refusesToSkipFilledLabelsByCount() throws IOException {
    String rows = "stream,label,x,y\ncounted,%s,1,5\ncounted,%s,2,5\n";
    Path input = writeFile(rows.formatted("", "1"));
    String producerId = produceAndFindId(input);
    Files.writeString(input, rows.formatted("1", "") + "counted,,3,5\n");

    assertThat(runForFailure("produce", config, SKIP, input)).contains("in a new file");
    assertThat(runForFailure("produce", config, SKIP, "--producer-id=" + producerId, input))
        .contains("gained or lost its label");
    assertThat(consumeEventIds()).hasSize(2);
  }

  @Test
  void namesAnInputOfAnotherMachineAndComparesItsFirstAndLastEvent() throws IOException {
    Path remote = writeRange("remote", 10, 20);
    String producerId = produceAndFindId(remote, getOtherMachine());

    for (Path input : List.of(writeRange("remote", 5, 11), writeRows("remote", "30,0 19,0"))) {
      assertThat(runForFailure("produce", config, SKIP, ALLOW_UNINDEXED, input))
          .contains(producerId, "not in this machine's index");
    }
    assertThat(runSuccessfully("produce", config, writeRange("remote", 40, 41)).errors())
        .contains("only their first and last events are compared: '" + producerId);

    runSuccessfully("produce", config, remote);
    assertThat(runForFailure("produce", config, writeRange("remote", 13, 15))).contains("line 2");
    assertThat(
            runSuccessfully("produce", config, SKIP, ALLOW_UNINDEXED, writeRange("remote", 15, 21))
                .errors())
        .doesNotContain(producerId);
    assertThat(consumeEventIds()).hasSize(12).doesNotHaveDuplicates();
  }

  @Test
  void skipsNoRowOfAnInputThatAnotherMachineHasContinued() throws IOException {
    runSuccessfully("produce", config, writeRange("continued", 0, 10));
    Path grown = writeRange("continued", 0, 20);
    runSuccessfully("produce", config, getOtherMachine(), grown);
    Path excerpt = writeInput("continued", IntStream.of(5, 15, 25));

    assertThat(runForFailure("produce", config, SKIP, ALLOW_UNINDEXED, excerpt))
        .contains("another machine");
    runSuccessfully("produce", config, grown);
    runSuccessfully("produce", config, SKIP, ALLOW_UNINDEXED, excerpt);
    assertThat(consumeEventIds()).hasSize(21).doesNotHaveDuplicates();
  }

  @Test
  void namesAnInputWhoseRunWasKilledHereAndContinuedOnAnotherMachine() throws Exception {
    long firstCount = cluster.countEvents();
    Path input = writeRange("failover", 0, 100_000);
    try (JavaProcess _ =
        JavaProcess.startCommand(
            directory.resolve("log"), "produce", config, "--rate=100", input)) {
      await().atMost(Duration.ofMinutes(2)).until(() -> cluster.countEvents() > firstCount + 2);
    }
    Path grown = writeRange("failover", 0, 100_010);
    String producerId = produceAndFindId(grown, getOtherMachine());

    assertThat(runSuccessfully("produce", config, writeRange("failover-2", 0, 1)).errors())
        .contains("only their first and last events are compared: '" + producerId);
    runSuccessfully("produce", config, grown);
    assertThat(runSuccessfully("produce", config, writeRange("failover-3", 0, 1)).errors())
        .doesNotContain(producerId);
  }

  @Test
  void skipsTheRowsOfADeletedProducerId() throws IOException {
    runSuccessfully("producer", "delete", config, produceAndFindId(writeRange("deleted", 0, 3)));
    runSuccessfully("produce", config, SKIP, ALLOW_UNINDEXED, writeRange("deleted", 1, 5));
    assertThat(consumeEventIds()).containsExactly(0L, 1L, 2L, 3L, 4L);
  }

  @Test
  void freesKeysOnlyIfTheirProducerIdMayBeReused() throws IOException {
    String producerId = produceAndFindId(writeRange("reuse", 0, 10));
    Path window = writeRange("reuse", 5, 8);
    runSuccessfully("producer", "delete", config, producerId);
    runForFailure("produce", config, window);

    runSuccessfully("producer", "delete", config, "--allow-reuse", producerId);
    runSuccessfully("produce", config, window);
    assertThat(consumeEventIds()).hasSize(13);
  }

  @Test
  void reservesTheRowsOfARunningProcessAndFreesTheUncommittedOnesAfterAKill() throws Exception {
    long firstCount = cluster.countEvents();
    Path slow = writeRange("killed", 0, 100_000);
    Path window = writeRange("killed", 1, 100_010);
    try (JavaProcess _ =
        JavaProcess.startCommand(directory.resolve("log"), "produce", config, "--rate=100", slow)) {
      await().atMost(Duration.ofMinutes(2)).until(() -> cluster.countEvents() > firstCount + 2);
      assertThat(runForFailure("produce", config, SKIP, ALLOW_UNINDEXED, window))
          .contains("A running produce");
    }
    runSuccessfully("produce", config, SKIP, ALLOW_UNINDEXED, window);
    assertThat(runForFailure("produce", config, slow)).contains("overlaps");
    runSuccessfully("produce", config, SKIP, ALLOW_UNINDEXED, slow);
    assertThat(consumeEventIds()).isEqualTo(LongStream.range(0, 100_010).boxed().toList());
  }

  @Test
  void checksEachRequestOfAPipeAgainstInputsThatWereSentMeanwhile() throws Exception {
    long firstCount = cluster.countEvents();
    Path log = directory.resolve("log");
    try (JavaProcess produce = JavaProcess.startCommand(log, "produce", config, "-")) {
      try (Writer input = produce.process().outputWriter(UTF_8)) {
        input.append(HEADER + "pipe,1,1,5\npipe,2,2,5\n").flush();
        await().atMost(Duration.ofMinutes(2)).until(() -> cluster.countEvents() == firstCount + 2);
        runForFailure("produce", config, writeRows("pipe", "9,9 2,2"));
        runSuccessfully("produce", config, writeRange("pipe", 5, 8));
        input.append("pipe,6,6,5\n");
      }
      assertThat(produce.process().waitFor()).isOne();
    }
    assertThat(log).content().contains("line 4", "The first 2 events are committed");
    assertThat(consumeEventIds()).containsExactly(1L, 2L, 5L, 6L, 7L);
  }

  @Test
  void sendsEveryArrivedRowOfAnOpenPipeButTheCommittedOnes() throws Exception {
    runSuccessfully("produce", config, writeInput("burst", IntStream.of(7, 25_000, 49_999)));
    long expectedCount = cluster.countEvents() + 49_997;
    try (JavaProcess produce =
        JavaProcess.startCommand(
            directory.resolve("log"), "produce", config, SKIP, ALLOW_UNINDEXED, "-")) {
      try (Writer input = produce.process().outputWriter(UTF_8)) {
        input.append(Files.readString(writeRange("burst", 0, 50_000))).append(",,,\n\n").flush();
        await().atMost(Duration.ofMinutes(2)).until(() -> cluster.countEvents() == expectedCount);
      }
      assertThat(produce.process().waitFor()).isZero();
    }
    assertThat(runForFailure("produce", config, writeRange("burst", 40_000, 40_001)))
        .contains("event number 40001");
    assertThat(consumeEventIds()).hasSize(50_000).doesNotHaveDuplicates();
  }

  @Test
  void checksAFileThatExceedsTheHeapToItsEndBeforeItSends() throws Exception {
    runSuccessfully("produce", config, writeRows("large", "1999999,0"));
    Path input = writeRange("large", 0, 2_000_000);
    Path log = directory.resolve("log");
    try (JavaProcess produce =
        JavaProcess.startCommandWithOption(log, "-Xmx96m", "produce", config, input)) {
      assertThat(produce.process().waitFor()).isOne();
    }
    assertThat(log).content().contains("line 2000001", "Nothing was sent");
    assertThat(consumeEventIds()).hasSize(1);
  }

  @Test
  void namesAnIndexDirectoryThatCannotBeWritten() throws IOException {
    String option = "--index-directory=" + writeFile("");
    assertThat(runForFailure("produce", config, option, writeRange("unwritable", 0, 1)))
        .contains("--index-directory");
    assertThat(consumeEventIds()).isEmpty();
  }

  @Test
  void namesTheLockOfTheIndexWhileAnotherProcessHoldsIt() throws Exception {
    Path root = directory.resolve("locked");
    Path lockFile =
        Files.createDirectories(root.resolve(cluster.getCluster().getConfig().clusterId()))
            .resolve("lock");
    Path log = directory.resolve("log");
    try (FileChannel channel = FileChannel.open(lockFile, CREATE, WRITE);
        FileLock lock = channel.lock(0, 1, /* shared= */ false);
        JavaProcess produce =
            JavaProcess.startCommand(
                log, "produce", config, "--index-directory=" + root, writeRange("locked", 0, 2))) {
      await()
          .atMost(Duration.ofMinutes(2))
          .untilAsserted(() -> assertThat(log).content().contains("has locked " + lockFile));
      lock.release();
      assertThat(produce.process().waitFor()).isZero();
    }
    assertThat(consumeEventIds()).containsExactly(0L, 1L);
  }

  @Test
  @ExpectedFailure("without --skip-committed, an unindexed input is compared only at both ends")
  void refusesAnExcerptFromTheMiddleOfAnInputOfAnotherMachine() throws IOException {
    runSuccessfully("produce", config, getOtherMachine(), writeRange("middle", 0, 10));
    runForFailure("produce", config, writeRange("middle", 3, 6));
  }

  @Test
  @ExpectedFailure("the stream is a part of the key")
  void refusesASentFileThatHasLostItsStreamColumn() throws IOException {
    runSuccessfully("produce", config, writeRows("lost-stream", "770001,1 770002,2"));
    runForFailure("produce", config, writeFile("event_id,x,y\n770001,1,5\n770002,2,5\n"));
  }

  @Test
  @ExpectedFailure("a deleted producer id whose last run was killed counts as not indexed")
  void countsAKilledInputAsIndexedAfterItsProducerIdIsDeleted() throws Exception {
    long firstCount = cluster.countEvents();
    try (JavaProcess produce =
        JavaProcess.startCommand(
            directory.resolve("log"), "produce", config, "--producer-id=interrupted", "-")) {
      produce.process().outputWriter(UTF_8).append(HEADER + "interrupted,1,1,5\n").flush();
      await().atMost(Duration.ofMinutes(2)).until(() -> cluster.countEvents() > firstCount);
    }
    runSuccessfully("producer", "delete", config, "interrupted");

    assertThat(runSuccessfully("produce", config, writeRange("unrelated", 0, 1)).errors())
        .doesNotContain("'interrupted'");
  }

  @Test
  @ExpectedFailure("only the cursor records that no event of an input has a label")
  void sendsTheLateLabelsOfADeletedInputOfAnotherMachine() throws IOException {
    String producerId = produceAndFindId(writeRange("late", 0, 2), getOtherMachine());
    runSuccessfully("producer", "delete", config, producerId);

    runSuccessfully(
        "produce", config, writeFile("stream,event_id,label,x,y\nlate,1,1,1,5\nlate,0,0,0,5\n"));
  }

  @ParameterizedTest
  @ValueSource(ints = {13, 14})
  void comparesTheLastEventInAPageOfAnEarlierRelease(int version) throws Exception {
    String stream = "page-" + version;
    EventColumnsBuilder builder = new EventColumnsBuilder();
    IntStream.range(0, 3)
        .forEach(id -> builder.addEvent(Event.createUnlabelled(stream, id, id, 5)));
    var events = builder.takeColumns();
    ByteArrayDataOutput page = ByteStreams.newDataOutput();
    page.writeByte(version);
    for (String producerId : List.of("unused", stream)) {
      page.writeUTF(producerId);
      page.writeLong(3);
      for (int list = 0; list < 2; list++) {
        LongStream.of(EventChecksums.hashEvents(events)).forEach(page::writeLong);
        page.writeLong(0);
      }
      page.write(new byte[version == 13 ? 0 : 1 + 64 + 4 + 8 + 64 + 1 + 64]);
    }
    try (Producer input = cluster.openProducer(stream);
        Producer firstPage = cluster.openProducer("csv-ranges-0")) {
      input.send(events).get();
      firstPage.commitCursor(ByteString.copyFrom(page.toByteArray()));
    }

    assertThat(runForFailure("produce", config, writeRange(stream, 2, 5)))
        .contains("event number 3 of producer '" + stream);
    runSuccessfully("produce", config, writeRange(stream, 3, 6));
    runForFailure("produce", config, getOtherMachine(), writeRange(stream, 5, 7));
    runSuccessfully("produce", config, SKIP, "--producer-id=" + stream, writeRange(stream, 0, 3));
    runSuccessfully("produce", config, SKIP, ALLOW_UNINDEXED, writeRange(stream, 2, 7));
    assertThat(consumeEventIds()).hasSize(7).doesNotHaveDuplicates();
  }

  private String getOtherMachine() {
    return "--index-directory=" + directory.resolve("other-machine");
  }

  private String produceAndFindId(Path input, String... options) {
    Object[] arguments =
        Stream.concat(Stream.of("produce", config, input), Stream.of(options)).toArray();
    runSuccessfully(arguments);
    return runSuccessfully(arguments).errors().replaceFirst("(?s).*Producer '([^']+)'.*", "$1");
  }

  private List<Long> consumeEventIds() {
    return runSuccessfully("consume", config, "--until-end")
        .output()
        .lines()
        .skip(1)
        .map(line -> Long.valueOf(line.split(",", -1)[4]))
        .toList();
  }

  /** Spaces separate the {@code rows}, which have the fields event_id and x. */
  private Path writeRows(String stream, String rows) throws IOException {
    return writeFile(HEADER + rows.replaceAll("(\\S+) ?", stream + ",$1,5\n"));
  }

  private Path writeRange(String stream, int startId, int endId) throws IOException {
    return writeInput(stream, IntStream.range(startId, endId));
  }

  private Path writeInput(String stream, IntStream ids) throws IOException {
    return writeFile(
        ids.mapToObj(id -> stream + "," + id + "," + id + ",5\n")
            .collect(Collectors.joining("", HEADER, "")));
  }

  private Path writeFile(String content) throws IOException {
    return Files.writeString(Files.createTempFile(directory, "events", ".csv"), content);
  }
}
