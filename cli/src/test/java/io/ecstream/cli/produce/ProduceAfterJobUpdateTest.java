package io.ecstream.cli.produce;

import static io.ecstream.cli.CommandResult.runForFailure;
import static io.ecstream.cli.CommandResult.runSuccessfully;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.cli.JavaProcess;
import io.ecstream.cli.SmallCluster;
import io.ecstream.client.ClientConfig;
import io.ecstream.client.Event;
import io.ecstream.client.EventColumnsBuilder;
import io.ecstream.client.Producer;
import io.ecstream.client.ProducerInspector;
import io.ecstream.launcher.ClientConfigs;
import io.ecstream.protocol.v1.EventColumns;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** The tests share one cluster, so each has its own feature names. */
@Timeout(300)
@Tag("process")
class ProduceAfterJobUpdateTest {
  @RegisterExtension static final SmallCluster cluster = new SmallCluster();

  private final String config = cluster.getConfigOption();
  private long firstOffset;

  @TempDir Path directory;

  @BeforeEach
  void recordFirstOffset() throws Exception {
    firstOffset = cluster.countEvents();
  }

  @Test
  void recognizesAFileWithoutTheColumnOfARemovedFeature() throws Exception {
    updateJob("features: [{name: a}, {name: b}]");
    runSuccessfully("produce", config, writeFile("event_id,a,b\n1,10,20\n2,11,21\n"));
    updateJob("features: [{name: b}]");

    Path reduced = writeFile("event_id,b\n1,20\n2,21\n3,22\n");
    assertThat(runForFailure("produce", config, reduced))
        .contains("feature columns differ", "--skip-committed", "--producer-id");
    runSuccessfully("produce", config, "--skip-committed", reduced);
    runSuccessfully("produce", config, reduced);
    assertThat(cluster.countEvents()).isEqualTo(firstOffset + 3);

    runSuccessfully("produce", config, writeFile("event_id,b\n4,20\n5,21\n"));
    assertThat(cluster.countEvents()).isEqualTo(firstOffset + 5);
  }

  @Test
  void recognizesAFileWhoseFeaturesWereAllRenamed() throws Exception {
    updateJob("features: [{name: km}]");
    runSuccessfully("produce", config, writeFile("event_id,km\n101,80\n102,81\n"));
    updateJob("features: [{name: distance}]");

    assertThat(runForFailure("produce", config, writeFile("event_id,distance\n101,80\n102,81\n")))
        .contains("other feature columns");
    runSuccessfully("produce", config, writeFile("event_id,distance\n103,80\n104,81\n"));
    assertThat(cluster.countEvents()).isEqualTo(firstOffset + 4);
  }

  @Test
  void warnsOfUnknownCategories() throws Exception {
    updateJob("features: [{name: carrier, categories: [UA]}]");
    Path input = writeFile("carrier\nUA\n" + "B6\n".repeat(2_000));

    assertThat(runSuccessfully("produce", config, input).errors()).contains("warning: ", "carrier");
  }

  @Test
  void keepsConcurrentAliasesThatExceedOneCursor() throws Exception {
    EventColumnsBuilder builder = new EventColumnsBuilder();
    builder.addEvent(Event.createUnlabelled("concurrent", 1, 0, 0));
    EventColumns columns = builder.takeColumns();
    FirstEvent event = new FirstEvent(columns);
    List<String> producerIds =
        Stream.of("a", "b", "c", "d", "e")
            .map(letter -> letter.repeat(Producer.MAX_CURSOR_BYTES / 3))
            .toList();
    ClientConfig clientConfig = ClientConfigs.create(cluster.getCluster().getConfig());
    try (ProducerInspector inspector = new ProducerInspector(clientConfig);
        ExecutorService executor = Executors.newCachedThreadPool()) {
      InputRegistry index = new InputRegistry(clientConfig, inspector);
      List<Future<String>> commits = new ArrayList<>();
      for (String producerId : producerIds) {
        commits.add(
            executor.submit(
                () -> {
                  index.commitInput(null, event, producerId);
                  return producerId;
                }));
      }
      for (Future<String> commit : commits) {
        commit.get();
      }
      assertThat(index.fetchAliasIds(event)).containsExactlyInAnyOrderElementsOf(producerIds);
    }
  }

  @Test
  void sendsANewFileAfterAllDerivedIdsWereDeleted() throws Exception {
    updateJob("features: [{name: h}]");
    runSuccessfully("produce", config, writeFile("event_id,h\n201,70\n202,71\n"));
    runSuccessfully("producer", "delete", config, "--prefix=csv-");

    runSuccessfully("produce", config, writeFile("event_id,h\n203,72\n204,73\n"));
    assertThat(cluster.countEvents()).isEqualTo(firstOffset + 4);
  }

  @Test
  void comparesTheColumnsOfAddedFeatures() throws Exception {
    updateJob("features: [{name: e}]");
    updateJob("features: [{name: e}, {name: f}]");
    String content = "event_id,e,f,later\n301,40,50,0\n302,41,51,0\n";
    runSuccessfully("produce", config, writeFile(content));
    Path different = writeFile(content.replace("51", "59"));
    assertThat(runForFailure("produce", config, different)).contains("differs", "--producer-id");

    updateJob("features: [{name: later}, {name: f}, {name: e}]");
    assertThat(runForFailure("produce", config, different)).contains("differs");
    runSuccessfully("produce", config, writeFile(content + "303,42,52,0\n"));
    assertThat(cluster.countEvents()).isEqualTo(firstOffset + 3);
  }

  @Test
  void resumesAPipeAfterTheIdAndLabelColumnsChange() throws Exception {
    String job = "{features: [{name: g}], columns: {event_id: %s, label: %s}}";
    String content = "shipment,parcel,late,lost,g\n1,11,1,1,60\n2,12,0,1,61\n";
    updateJob(job.formatted("shipment", "late"));
    runSuccessfully("produce", config, writeFile(content));
    runSuccessfully("produce", config, "--producer-id=named", writeFile(content));
    updateJob(job.formatted("shipment", "lost"));
    updateJob(job.formatted("parcel", "lost"));

    String longer = content + "3,13,0,1,62\n";
    produceFromPipe(0, content);
    produceFromPipe(1, longer);
    assertThat(directory.resolve("log")).content().contains("'late'", "'lost'", "--skip-committed");
    assertThat(cluster.countEvents()).isEqualTo(firstOffset + 4);

    produceFromPipe(0, longer, "--skip-committed");
    produceFromPipe(0, longer, "--skip-committed", "--producer-id=named");
    produceFromPipe(0, longer + "4,14,0,1,63\n");
    assertThat(listIdsAndLabels())
        .containsExactly("1:1", "2:0", "1:1", "2:0", "13:1", "13:1", "14:1");
  }

  @Test
  void sendsTheLaterRowsOfAFileWithTheCurrentIdAndLabelColumns() throws Exception {
    String job = "{features: [{name: i}], columns: {event_id: %s, label: %s}}";
    String content = "order,box,late_15,late_30,i\n41,51,1,0,90\n42,52,1,1,91\n";
    updateJob(job.formatted("order", "late_15"));
    Path input = writeFile(content);
    runSuccessfully("produce", config, input);
    updateJob(job.formatted("box", "late_30"));

    String longer = content + "43,53,1,0,92\n";
    runForFailure("produce", config, Files.writeString(input, longer.replace("52,1,", "52,0,")));
    assertThat(runSuccessfully("produce", config, Files.writeString(input, longer)).errors())
        .containsPattern("--input-epoch \\S+=\\d+,\\d+@2\n");
    runSuccessfully("produce", config, writeFile(longer + "44,54,,0,93\n"));
    assertThat(listIdsAndLabels()).containsExactly("41:1", "42:1", "53:0", "54:0");
  }

  @Test
  void skipsNoRowOfAFileThatReplacesTheInputDuringTheSkip() throws Exception {
    String job = "{features: [{name: speed}], columns: {label: %s}}";
    String header = "event_id,late_45,late_60,speed\n";
    String longer = header + "21,1,0,121\n22,1,0,122\n23,1,0,123\n";
    String other = header + "31,1,0,131\n32,1,0,132\n33,1,0,133\n";
    updateJob(job.formatted("late_45"));
    Path input = writeFile(longer.replace("23,1,0,123\n", ""));
    runSuccessfully("produce", config, input);
    updateJob(job.formatted("late_60"));

    Files.writeString(input, longer);
    assertThat(SkipCallback.runProduce(config, input, () -> Files.writeString(input, other)))
        .isOne();
    Files.writeString(input, longer);
    SkipCallback rotation =
        () -> Files.move(writeFile(other), input, StandardCopyOption.ATOMIC_MOVE);
    assertThat(SkipCallback.runProduce(config, input, rotation)).isZero();
    runSuccessfully("produce", config, Files.move(input, directory.resolve("other.csv")));
    assertThat(listIdsAndLabels()).containsExactly("21:1", "22:1", "23:0", "31:0", "32:0", "33:0");
  }

  @Test
  void resumesAFileWhoseNewIdAndStreamColumnsAreEmptyInTheCommittedRows() throws Exception {
    updateJob("{features: [{name: v}], columns: {event_id: pallet}}");
    Path input = writeFile("pallet,v\n901,910\n902,911\n");
    runSuccessfully("produce", config, input);
    updateJob("{features: [{name: v}], columns: {event_id: barcode, stream: dock}}");

    String longer = "pallet,barcode,dock,v\n901,,,910\n902,,,911\n903,B-3,a,912\n";
    runSuccessfully("produce", config, Files.writeString(input, longer));
    runSuccessfully("produce", config, writeFile(longer + "904,B-4,a,913\n"));
    produceFromPipe(0, longer + "904,B-4,a,913\n905,B-5,a,914\n");
    assertThat(listIdsAndLabels()).containsExactly("901:", "902:", "B-3:", "B-4:", "B-5:");
  }

  @Test
  void countsNoEmptyRowThatARemovedIdColumnExcluded() throws Exception {
    updateJob("features: [{name: w}, {name: z}]");
    runSuccessfully(
        "produce",
        config,
        "--producer-id=totes",
        writeFile("event_id,w,z\n951,960,1\n,,\n952,961,1\n"));

    Path reduced = writeFile("w,z\n960,1\n,\n961,1\n962,1\n");
    runSuccessfully("produce", config, "--producer-id=totes", "--skip-committed", reduced);
    runSuccessfully("produce", config, "--producer-id=totes", reduced);
    assertThat(listIdsAndLabels()).containsExactly("951:", "952:", "3:");
  }

  @Test
  void readsTheCurrentColumnsOfAFileWithEarlierFeatures() throws Exception {
    updateJob("features: [{name: k}]");
    updateJob("{features: [{name: k}, {name: m}], columns: {event_id: crate, label: damaged}}");

    runSuccessfully("produce", config, writeFile("crate,damaged,k\n501,1,510\n502,0,511\n"));
    assertThat(listIdsAndLabels()).containsExactly("501:1", "502:0");
  }

  @Test
  void appliesTheLabelValuesToAColumnThatWasAFeature() throws Exception {
    updateJob("features: [{name: n}, {name: on_time}]");
    updateJob(
        "{features: [{name: n}], columns: {label: on_time, negative_label: 'yes', positive_label: 'no'}}");

    runSuccessfully("produce", config, writeFile("event_id,on_time,n\n601,yes,610\n602,no,611\n"));
    assertThat(listIdsAndLabels()).containsExactly("601:0", "602:1");
  }

  @Test
  void ignoresTextInTheColumnOfARemovedFeature() throws Exception {
    String content = "event_id,p,temperature\n701,710,20.5\n702,711,21.5\n";
    updateJob("features: [{name: p}, {name: temperature}]");
    runSuccessfully("produce", config, writeFile(content));
    updateJob("features: [{name: p}]");

    runSuccessfully("produce", config, writeFile(content + "703,712,offline\n"));
    runSuccessfully("produce", config, writeFile(content + "703,712,offline\n704,713,inf\n"));
    runSuccessfully("produce", config, writeFile("event_id,p,temperature\n705,714,offline\n"));
    assertThat(listIdsAndLabels()).containsExactly("701:", "702:", "703:", "704:", "705:");
  }

  @Test
  void readsTextLabelsFromAColumnThatWasAFeature() throws Exception {
    updateJob("features: [{name: u}, {name: status}]");
    updateJob(
        "{features: [{name: u}], columns: {label: status, negative_label: early, positive_label: late}}");

    runSuccessfully(
        "produce", config, writeFile("event_id,status,u\n801,late,810\n802,early,811\n"));
    assertThat(listIdsAndLabels()).containsExactly("801:1", "802:0");
  }

  /** Returns event_id:label of each result since the test's start. */
  private List<String> listIdsAndLabels() {
    return runSuccessfully("consume", config, "--until-end")
        .output()
        .lines()
        .skip(1)
        .map(line -> line.split(",", -1))
        .filter(fields -> Long.parseLong(fields[0]) >= firstOffset)
        .map(fields -> fields[4] + ":" + fields[5])
        .toList();
  }

  private void produceFromPipe(int expectedExitCode, String content, String... options)
      throws Exception {
    Path log = directory.resolve("log");
    Object[] arguments =
        Stream.concat(Stream.of("produce", config, "-"), Stream.of(options)).toArray();
    try (JavaProcess produce = JavaProcess.startCommand(log, arguments)) {
      try (Writer input = produce.process().outputWriter(UTF_8)) {
        input.write(content);
      }
      assertThat(produce.process().waitFor()).as(Files.readString(log)).isEqualTo(expectedExitCode);
    }
  }

  private void updateJob(String job) throws IOException {
    runSuccessfully("job", "update", config, "--replace-features", writeFile(job));
  }

  private Path writeFile(String content) throws IOException {
    return Files.writeString(Files.createTempFile(directory, "file", ""), content);
  }
}
