package io.ecstream.cli.produce;

import static io.ecstream.cli.CommandResult.runForFailure;
import static io.ecstream.cli.CommandResult.runSuccessfully;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import io.ecstream.cli.JavaProcess;
import io.ecstream.cli.Main;
import io.ecstream.cli.SmallCluster;
import io.ecstream.client.Event;
import io.ecstream.client.EventColumnsBuilder;
import io.ecstream.client.Producer;
import io.ecstream.protocol.Columns;
import io.ecstream.protocol.v1.EventColumns;
import java.io.IOException;
import java.io.OutputStream;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Sends inputs that change between runs to one real cluster. */
@Timeout(300)
@Tag("process")
class ProduceCommandTest {
  private static final String HEADER = "stream,event_id,label,x,y\n";

  @RegisterExtension static final SmallCluster cluster = new SmallCluster();

  private final String config = cluster.getConfigOption();

  @TempDir Path directory;

  @AfterEach
  void discardResults() {
    runSuccessfully("consume", config, "--until-end");
  }

  @Test
  void withholdsAnUnterminatedLineWhileTheFileIsOpenForWriting() throws IOException {
    String rows = "growing,1,0,1,5\ngrowing,2,1,1,5\ngrowing,3,1,1,7";
    Path input = writeInput("");
    try (OutputStream writer = Files.newOutputStream(input, StandardOpenOption.APPEND)) {
      writer.write(rows.getBytes(UTF_8));
      assertThat(runForFailure("produce", config, input))
          .contains("line 4: the last line has no line break", "The first 2 events are committed");
    }
    assertThat(consumeEventIds()).containsExactly(1L, 2L);

    runSuccessfully("produce", config, writeInput(rows + ".5\ngrowing,4,0,1,5\n"));
    assertThat(consumeEventIds()).containsExactly(3L, 4L);
  }

  @Test
  void withholdsTheUnterminatedLineOfAnOpenFileThatIsRedirectedToStandardInput() throws Exception {
    Path input = writeInput("redirected,1,0,1,5\nredirected,2,1,1,7");
    ProcessBuilder builder =
        JavaProcess.createProcessBuilder(
                List.of(), Main.class.getName(), List.of("produce", config, "-"))
            .redirectInput(input.toFile())
            .redirectError(ProcessBuilder.Redirect.DISCARD);
    try (var _ = Files.newOutputStream(input, StandardOpenOption.APPEND);
        JavaProcess produce = new JavaProcess(builder.start())) {
      assertThat(produce.process().waitFor()).isOne();
    }
    assertThat(consumeEventIds()).containsExactly(1L);
  }

  @Test
  void readsARedirectedFileFromThePositionOfStandardInput() throws Exception {
    Path input = writeInput("shell,1,0,1,5\n" + HEADER + "shell,2,0,1,5\n");
    ProcessBuilder builder =
        JavaProcess.createProcessBuilder(
                List.of(), Main.class.getName(), List.of("produce", config, "-"))
            .redirectInput(input.toFile())
            .redirectError(ProcessBuilder.Redirect.DISCARD);
    List<String> command =
        new ArrayList<>(List.of("sh", "-c", "read a; read b; exec \"$@\"", "sh"));
    command.addAll(builder.command());
    try (JavaProcess produce = new JavaProcess(builder.command(command).start())) {
      assertThat(produce.process().waitFor()).isZero();
    }
    assertThat(consumeEventIds()).containsExactly(2L);
  }

  @Test
  void sendsTheUnterminatedLineOfAnOpenFileOnRequest() throws IOException {
    Path input = writeInput("");
    try (OutputStream writer = Files.newOutputStream(input, StandardOpenOption.APPEND)) {
      writer.write("open,1,0,1,5".getBytes(UTF_8));
      runSuccessfully("produce", config, "--accept-unterminated-line", input);
      runSuccessfully("produce", config, input);
    }
    assertThat(consumeEventIds()).containsExactly(1L);
  }

  @Test
  void sendsTheUnterminatedLineOfAClosedFile() throws IOException {
    Path input = writeInput("closed,1,0,1,5\nclosed,2,0,1,5");
    assertThat(runSuccessfully("produce", config, input).errors())
        .contains("line 3 of " + input + " has no line break");
    assertThat(consumeEventIds()).containsExactly(1L, 2L);

    assertThat(runSuccessfully("produce", config, writeInput("closed,3,0,1,5\n")).errors())
        .doesNotContain("line break");
  }

  @Test
  void namesTheLineOfACutValueOnceTheFileIsComplete() throws IOException {
    String rows = "cut,1,0,1,120.5\n\ncut,2,1,1,840.0\ncut,3,1,1,7";
    runSuccessfully("produce", config, writeInput(rows));

    assertThat(runForFailure("produce", config, writeInput(rows + "15.5\ncut,4,1,1,9.5\n")))
        .contains("event number 3 (line 5, stream 'cut', event_id 3) differs");
    assertThat(consumeEventIds()).containsExactly(1L, 2L, 3L);
  }

  @Test
  void returnsTextIdsAndServedPredictionsAndDetectsAChangedId() throws IOException {
    String content =
        "event_id,label,served_prediction,x,y\nS-1,1,0.25,1,5\n007,,,2,5\n1e+05,0,,3,5\n8,,,4,5\n";
    Path input = Files.writeString(directory.resolve("events.csv"), content);
    Path results = directory.resolve("results.csv");
    runSuccessfully("produce", config, "--rate=100", input);
    runSuccessfully("consume", config, "--until-end", "--served-predictions", "--output", results);
    runSuccessfully("produce", config, Files.writeString(input, content + "S-2,,,5,5\n"));
    assertThat(runForFailure("consume", config, "--until-end", "--output", results))
        .contains("--served-predictions");
    runSuccessfully("consume", config, "--until-end", "--served-predictions", "--output", results);

    assertThat(
            Files.readAllLines(results).stream()
                .map(line -> line.split(",", -1))
                .map(fields -> fields[4] + " " + fields[7]))
        .containsExactly(
            "event_id served_prediction", "S-1 0.25", "\"007\" ", "\"1e+05\" ", "8 ", "S-2 ");
    assertThat(runForFailure("produce", config, Files.writeString(input, content + "S-3,,,5,5\n")))
        .contains("event number 5 (line 6, stream 'default', event_id S-3) differs");
  }

  @Test
  void numbersTheRowsOfAFileWithOnlyFeaturesAndRecognizesAnInsertedRow() throws IOException {
    Path input = Files.writeString(directory.resolve("events.csv"), "x,y\n71,1\n\n72,1\n");
    assertThat(runSuccessfully("produce", config, input).errors()).contains("only scored");
    runForFailure(
        "produce",
        config,
        Files.writeString(directory.resolve("copy.csv"), "x,y\n71,1\n70,1\n72,1\n"));
    assertThat(consumeEventIds()).containsExactly(0L, 1L);
  }

  @Test
  void namesTheCommittedEventThatChanged() throws IOException {
    String rows = "changed,10,0,1,5\nchanged,20,,2,6\nchanged,30,1,1,5\n";
    runSuccessfully("produce", config, "--rate=100", writeInput(rows));

    for (String fields : List.of("20,1,2,6", "20,,-2,6", "20,,2,-6")) {
      assertThat(runForFailure("produce", config, writeInput(rows.replace("20,,2,6", fields))))
          .contains("event number 2 (line 3, stream 'changed', event_id 20) differs");
    }
    assertThat(consumeEventIds()).containsExactly(10L, 20L, 30L);
  }

  @Test
  void recognizesAnInputWhoseLabelsWereCorrectedFromTheFirstRow() throws IOException {
    runSuccessfully("produce", config, writeInput("labels,1,0,1,5\nlabels,2,0,1,5\n"));
    Path corrected = writeInput("labels,1,1,1,5\nlabels,2,1,1,5\nlabels,3,0,1,5\n");

    assertThat(runForFailure("produce", config, corrected))
        .contains("at least one differs", "--skip-committed");
    runSuccessfully("produce", config, "--skip-committed", corrected);
    runSuccessfully("produce", config, corrected);

    assertThat(consumeEventIds()).containsExactly(1L, 2L, 3L);
  }

  @Test
  void recognizesAnInputWhoseFirstRowWasChangedRemovedOrInserted() throws IOException {
    String laterRows = "first,2,0,1,5\nfirst,3,0,1,5\n";
    runSuccessfully("produce", config, writeInput("first,1,0,1,5\n" + laterRows));

    for (String rows : List.of("first,1,0,9,5\n", "", "first,0,0,1,5\nfirst,1,0,1,5\n")) {
      assertThat(runForFailure("produce", config, writeInput(rows + laterRows)))
          .contains("overlaps", "Nothing was sent");
    }
    assertThat(consumeEventIds()).containsExactly(1L, 2L, 3L);
  }

  @Test
  void doesNotFenceTheProducerOfAnotherInputWithTheSameFirstRow() throws Exception {
    long expectedCount = cluster.countEvents() + 2;
    String rows = "running,1,0,1,5\nrunning,2,0,1,5\n";
    try (JavaProcess produce =
        JavaProcess.startCommand(directory.resolve("log"), "produce", config, "-")) {
      try (Writer input = produce.process().outputWriter(UTF_8)) {
        input.write(HEADER + rows);
        input.flush();
        await().atMost(Duration.ofMinutes(2)).until(() -> cluster.countEvents() == expectedCount);

        runForFailure("produce", config, writeInput("running,1,0,1,5\nrunning,8,0,1,5\n"));
        runSuccessfully("produce", config, writeInput(rows));
        input.write("running,3,0,1,5");
      }
      assertThat(produce.process().waitFor()).isZero();
    }

    assertThat(consumeEventIds()).containsExactly(1L, 2L, 3L);
  }

  @Test
  void resumesVersion1CursorsUnderSuffixedIds() throws Exception {
    commitWithVersion1Cursor("", 1, 2, 3);
    commitWithVersion1Cursor("-2", 1, 4);

    runSuccessfully("produce", config, writeInput("old,1,1,1,5\nold,4,1,1,5\nold,5,1,1,5\n"));
    runSuccessfully("produce", config, writeInput("old,1,1,1,5\nold,2,1,1,5\nold,3,1,1,5\n"));
    runForFailure("produce", config, writeInput("old,1,,1,5\nold,2,1,1,5\nold,3,1,1,5\n"));

    assertThat(consumeEventIds()).containsExactly(1L, 2L, 3L, 1L, 4L, 5L);
  }

  @Test
  void distinguishesZeroPaddedIdsUnderAVersion1Cursor() throws Exception {
    commitWithVersion1Cursor("", 21, 22);
    String rows = "old,021,1,1,5\nold,+22,1,1,5\n";
    assertThat(runForFailure("produce", config, writeInput(rows)))
        .contains("007 from 7", "--skip-committed");

    runSuccessfully("produce", config, "--skip-committed", writeInput(rows));
    runSuccessfully("produce", config, writeInput(rows + "old,23,1,1,5\n"));
    runForFailure("produce", config, writeInput("old,21,1,1,5\nold,22,1,1,5\nold,23,1,1,5\n"));
    assertThat(consumeEventIds()).containsExactly(21L, 22L, 23L);
  }

  private static String commitWithVersion1Cursor(String idSuffix, long... eventIds)
      throws Exception {
    EventColumnsBuilder builder = new EventColumnsBuilder();
    for (long eventId : eventIds) {
      builder.addEvent(new Event("old", eventId, 1, 1, new double[] {1, 5}));
    }
    EventColumns events = builder.takeColumns();
    String firstHash = formatHash(Columns.sliceEvents(events, 0, 1));
    String cursor = "01%s%016x%s".formatted(firstHash, eventIds.length, formatHash(events));
    try (Producer producer = cluster.openProducer("csv-" + firstHash + idSuffix)) {
      producer.send(events, ByteString.fromHex(cursor)).get();
    }
    return "csv-" + firstHash + idSuffix;
  }

  private static String formatHash(EventColumns events) {
    PrefixDigest digest = new PrefixDigest();
    digest.addEvents(events);
    return HexFormat.of().formatHex(digest.computeHash().toByteArray());
  }

  private List<Long> consumeEventIds() {
    return runSuccessfully("consume", config, "--until-end")
        .output()
        .lines()
        .skip(1)
        .map(line -> Long.valueOf(line.split(",", -1)[4]))
        .toList();
  }

  /** Each input has a new path, so that only its content identifies it. */
  private Path writeInput(String rows) throws IOException {
    return Files.writeString(Files.createTempFile(directory, "events", ".csv"), HEADER + rows);
  }
}
