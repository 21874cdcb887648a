package io.ecstream.cli.produce;

import static io.ecstream.cli.CommandResult.runCommand;
import static io.ecstream.cli.CommandResult.runForFailure;
import static io.ecstream.cli.CommandResult.runSuccessfully;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.ecstream.cli.JavaProcess;
import io.ecstream.cli.SmallCluster;
import io.ecstream.cli.index.EventKey;
import io.ecstream.cli.index.IndexSession;
import io.ecstream.client.ClientConfig;
import io.ecstream.client.Event;
import io.ecstream.client.EventColumnsBuilder;
import io.ecstream.client.Producer;
import io.ecstream.client.ProducerInspector;
import io.ecstream.config.ClusterConfig;
import io.ecstream.launcher.ClientConfigs;
import io.ecstream.protocol.EventView;
import io.ecstream.protocol.v1.EventColumns;
import io.ecstream.testing.ExpectedFailure;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A row is skipped only if it is shown to be committed. The tests share one cluster, so each has
 * its own feature names, ids and first events, and leaves its inputs indexed.
 */
@Timeout(300)
@Tag("process")
class SkippedRowsTest {
  private static final String SKIP = "--skip-committed";

  @RegisterExtension static final SmallCluster cluster = new SmallCluster();

  private final String config = cluster.getConfigOption();
  private long firstOffset;

  @TempDir Path directory;

  @BeforeEach
  void recordFirstOffset() throws InterruptedException {
    firstOffset = cluster.countEvents();
  }

  @Test
  void sendsTheNewIdsAtAKnownPathAfterTheLabelColumnIsRenamed() throws IOException {
    updateJob("a", "");
    Path input = writeFile("event_id,label,a 1,1,5 2,0,6");
    runSuccessfully("produce", config, SKIP, input);
    updateJob("a", "label: a_late");

    runSuccessfully(
        "produce", config, SKIP, rewriteFile(input, "event_id,a_late,a 3,1,5 4,0,6 5,1,7"));
    runSuccessfully("produce", config, SKIP, rewriteFile(input, "event_id,a_late,a 5,1,7 6,0,8"));
    assertThat(listIdsAndLabels()).containsExactly("1:1", "2:0", "3:1", "4:0", "5:1", "6:0");
  }

  @Test
  void resumesAFileWhoseLabelColumnIsRenamedWithTheJob() throws IOException {
    updateJob("b", "");
    Path input = writeFile("event_id,label,b 11,1,5 12,,6");
    runSuccessfully("produce", config, input);
    updateJob("b", "label: b_late");

    runSuccessfully("produce", config, rewriteFile(input, "event_id,b_late,b 11,1,5 12,,6 13,0,7"));
    assertThat(listIdsAndLabels()).containsExactly("11:1", "12:", "13:0");
  }

  @Test
  void sendsLateLabelsUnderARenamedLabelColumn() throws Exception {
    updateJob("c", "");
    runSuccessfully("produce", config, writeFile("event_id,c 21,5 22,6"));
    updateJob("c", "label: c_late");
    runSuccessfully("produce", config, writeFile("event_id,c 23,5 24,6"));

    for (String rows : List.of("21,1,5 22,0,6", "23,1,5 24,,6")) {
      Path labels = writeFile("event_id,c_late,c " + rows);
      assertThat(runForFailure("produce", config, labels)).contains("gained or lost", SKIP);
      assertThat(produceFromPipe(labels)).isOne();
      runSuccessfully("produce", config, SKIP, labels);
      runSuccessfully("produce", config, labels);
    }
    assertThat(listIdsAndLabels())
        .containsExactly("21:", "22:", "23:", "24:", "21:1", "22:0", "23:1");
  }

  @Test
  void sendsTheLabelsThatAreFilledInAfterOnlyTheFirstRowHadOne() throws IOException {
    updateJob("n", "");
    Path input = writeFile("event_id,label,n 15,1,5 16,,6");
    runSuccessfully("produce", config, input);

    runSuccessfully("produce", config, SKIP, rewriteFile(input, "event_id,label,n 15,1,5 16,0,6"));
    assertThat(listIdsAndLabels()).containsExactly("15:1", "16:", "16:0");
  }

  @Test
  void skipsNoRowOfAPipeWhoseEarlierIdsDifferAfterAJobUpdate() throws Exception {
    updateJob("d", "");
    runSuccessfully("produce", config, writeFile("event_id,d_box,d 31,1,5 32,2,6"));
    updateJob("d", "event_id: d_box");

    assertThat(produceFromPipe(writeFile("event_id,d_box,d 31,1,5 33,3,7 34,4,8"))).isOne();
    assertThat(listIdsAndLabels()).containsExactly("31:", "32:");
  }

  @Test
  void refusesAFileWithoutIdsThatDiffersOnlyInAnUnusedColumn() throws Exception {
    updateJob("e", "");
    runSuccessfully("produce", config, writeFile("date,e 2024-03-04,105 2024-03-04,6"));
    Path nextDay = writeFile("date,e 2024-03-05,105 2024-03-05,6");

    assertThat(runForFailure("produce", config, nextDay)).contains("column 'date'");
    assertThat(runForFailure("produce", config, SKIP, nextDay)).contains("column 'date'");
    assertThat(produceFromPipe(nextDay)).isOne();
    runForFailure("produce", config, writeFile("day,e 2024-03-05,105 2024-03-05,6"));
    updateJobFile("features: [{name: e}, {name: date, categories: ['2024-03-05']}]");
    runForFailure("produce", config, nextDay);

    runSuccessfully("produce", config, "--producer-id=2024-03-05", nextDay);
    assertThat(listIdsAndLabels()).hasSize(4);
  }

  @Test
  void refusesAFileWithoutIdsThatDiffersOnlyInAnUnknownCategoryOrItsLastColumn()
      throws IOException {
    updateJobFile("features: [{name: f}, {name: f_port, categories: [oslo]}]");
    String names =
        IntStream.range(0, 600).mapToObj(index -> "c" + index).collect(Collectors.joining(","));
    String content = "f,f_port," + names + " 205,%s," + "1,".repeat(599) + "%d";
    runSuccessfully("produce", config, writeFile(content.formatted("riga", 1)));
    runSuccessfully("produce", config, writeFile(content.formatted("riga", 1)));

    runForFailure("produce", config, writeFile(content.formatted("kiel", 1)));
    runForFailure("produce", config, writeFile(content.formatted("riga", 2)));
    assertThat(listIdsAndLabels()).hasSize(1);
  }

  @Test
  void recognizesAFileWithoutIdsWhoseUnusedColumnsAreOnlyReformatted() throws IOException {
    updateJob("g", "");
    runSuccessfully(
        "produce", config, writeFile("g,cost,note,paid 305,1234.50,a,True 6,2,NA,False"));

    for (String content :
        List.of(
            "paid;note;cost;g TRUE;a;1.234,5;305 FALSE;;2,0;6",
            "g,price,note,paid,, 305,1.2345e3,\"a\",1,, 6,2,,0,,",
            "g,note 305,a 6,",
            ",g,cost,note,paid 0,305,1234.5,a,true 1,6,2,,false 2,7,3,b,true")) {
      runSuccessfully("produce", config, writeFile(content));
    }
    assertThat(listIdsAndLabels()).hasSize(3);
  }

  @Test
  void refusesAFileWithoutIdsWhoseUnusedColumnHasValuesInOnlyOneInput() throws IOException {
    updateJob("g2", "");
    runSuccessfully("produce", config, writeFile("g2,origin,day 315,NA,2027-01-01"));

    assertThat(runForFailure("produce", config, writeFile("g2,origin,day 315,EU,2027-01-01")))
        .contains("column 'origin'");
    assertThat(runForFailure("produce", config, writeFile("g2,origin,day 315,NA,")))
        .contains("column 'day'");
    runForFailure("produce", config, writeFile("g2,region,day 315,EU,2027-01-01"));
    runSuccessfully("produce", config, writeFile("g2,origin,day,, 315,,2027-01-01,,"));
    assertThat(listIdsAndLabels()).hasSize(1);
  }

  @Test
  @ExpectedFailure("the second file has the bytes of the first one, saved with two decimal places")
  void refusesAFileWithoutIdsWhoseUnusedCodesAreEqualAsNumbers() throws IOException {
    updateJob("g3", "");
    runSuccessfully("produce", config, writeFile("g3,month 325,2027.1"));

    runForFailure("produce", config, writeFile("g3,month 325,2027.10"));
  }

  @Test
  void warnsOfSkippedRowsWithoutIdsWhoseUnusedColumnsHaveOtherText() throws IOException {
    String warning = "the text of their unused columns differs";
    updateJob("gd", "");
    runSuccessfully("produce", config, writeFile("gd,month,origin 327,2027.1,NA"));

    for (String content :
        List.of(
            "gd,month,origin 327,2027.10,NA",
            "gd,month,origin 327,2027.1,",
            "gd,month,origin 327,2027.1,na",
            "gd 327")) {
      assertThat(runSuccessfully("produce", config, writeFile(content)).errors())
          .contains(warning, "pass an unused --producer-id");
    }
    for (String content :
        List.of("region,gd,month, \"NA\",327.0,2027.1,", "gd,month,origin 327,2027.1,NA 6,2,EU")) {
      assertThat(runSuccessfully("produce", config, writeFile(content)).errors())
          .doesNotContain(warning);
    }
    assertThat(listIdsAndLabels()).hasSize(2);
  }

  @Test
  void resumesAFileWithoutIdsWhoseAppendedRowShowsTheDecimalMark() throws IOException {
    updateJob("g4", "");
    String rows = "g4,price,rate 335,\"1,250\",1.250";
    Path input = writeFile(rows);
    runSuccessfully("produce", config, input);

    runSuccessfully("produce", config, rewriteFile(input, rows + " 6.5,\"2,100\",2"));
    runSuccessfully("produce", config, writeFile("g4,price,rate 335,1250,1.25 6.5,2100,2"));
    runForFailure("produce", config, writeFile("g4,price,rate 335,1.25,1.25 6.5,2.1,2"));
    assertThat(listIdsAndLabels()).hasSize(2);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {"k8 | \"1,250\" | 1250", "k9 | 0.00047136123410941295 | 0.0004713612341094"})
  @ExpectedFailure("the cursor has one exact hash of an unused column, which saving again changes")
  void resumesAFileWithoutIdsWhoseUnusedNumberWasSavedInAnotherForm(
      String feature, String number, String savedNumber) throws IOException {
    updateJob(feature, "");
    Path input = writeFile(feature + ",price 3" + feature.substring(1) + "5," + number);
    runSuccessfully("produce", config, input);

    runSuccessfully(
        "produce",
        config,
        rewriteFile(
            input, feature + ",price 3" + feature.substring(1) + "5," + savedNumber + " 6,7"));
  }

  @Test
  void repeatsNoRowWithoutIdsAfterAnUpdateOfTheIdAndStreamColumns() throws IOException {
    updateJob("g5", "stream: g5_depot");
    Path input = writeFile("g5_depot,g5_box,g5 g5,G1,345 g5,G2,6");
    runSuccessfully("produce", config, input);
    updateJob("g5", "stream: g5_hub, event_id: g5_box");
    Path laterInput = writeFile("g5_hub,g5_box,g5 g5,G2,6 g5,G3,7");

    assertThat(runForFailure("produce", config, SKIP, laterInput))
        .contains("before the job named an id column");
    runSuccessfully("produce", config, input);
    runSuccessfully("produce", config, SKIP, laterInput);
    assertThat(listIdsAndLabels()).containsExactly("0:", "1:", "G3:");
  }

  @Test
  void repeatsNoRowOfAFileThatLacksTheEarlierIdColumn() throws IOException {
    updateJob("g6", "");
    Path input = writeFile("event_id,g6_box,g6 361,G61,5 362,G62,6");
    runSuccessfully("produce", config, input);
    updateJob("g6", "event_id: g6_box");
    Path laterInput = writeFile("g6_box,g6 G62,6 G63,7");
    assertThat(runForFailure("produce", config, SKIP, laterInput))
        .contains("id column that this input lacks");
    runSuccessfully("produce", config, input);

    assertThat(runForFailure("produce", config, laterInput)).contains("line 2", "same values");
    runSuccessfully("produce", config, SKIP, laterInput);
    assertThat(runForFailure("produce", config, SKIP, writeFile("event_id,g6_box,g6 361,G64,8")))
        .contains("id column of an earlier job");
    assertThat(listIdsAndLabels()).containsExactly("361:", "362:", "G63:");
  }

  @Test
  void indexesAnInputUnderTheCurrentStreamColumnWhileItIsResumed() throws Exception {
    updateJob("g7", "stream: g7_depot");
    String rows = "event_id,g7_depot,g7_hub,g7 371,a,oslo,5 372,a,kiel,6";
    runSuccessfully("produce", config, writeFile(rows));
    updateJob("g7", "stream: g7_hub");
    Path laterInput = writeFile("event_id,g7_hub,g7 372,kiel,6 373,oslo,7 374,oslo,8");
    runForFailure("produce", config, SKIP, laterInput);

    assertThat(produceFromPipe(writeFile(rows + " 373,a,oslo,7"))).isZero();
    runSuccessfully("produce", config, SKIP, laterInput);
    assertThat(listIdsAndLabels()).containsExactly("371:", "372:", "373:", "374:");
  }

  @Test
  void skipsNoIdThatEqualsOneOfAnEarlierIdColumnWhichTheFileLacks() throws IOException {
    updateJob("g8", "");
    Path input = writeFile("event_id,g8_box,g8 381,385,5 382,386,6 383,387,7");
    runSuccessfully("produce", config, input);
    updateJob("g8", "event_id: g8_box");
    Path laterInput = writeFile("g8_box,g8 382,9 387,7");

    assertThat(runForFailure("produce", config, SKIP, "--allow-unindexed-inputs", laterInput))
        .contains("line 2", "index it under the current columns");
    runSuccessfully("produce", config, input);
    runSuccessfully("produce", config, SKIP, laterInput);
    assertThat(listIdsAndLabels()).containsExactly("381:", "382:", "383:", "382:");
  }

  @Test
  void rebuildsALostIndexUnderTheEarlierAndTheCurrentIdColumn() throws IOException {
    updateJob("g9", "");
    Path input = writeFile("event_id,g9_box,g9 391,G91,5 392,G92,6 393,G93,7");
    runSuccessfully("produce", config, input);
    updateJob("g9", "event_id: g9_box");
    String freshIndex = "--index-directory=" + directory.resolve("fresh");
    runSuccessfully("produce", config, freshIndex, input);

    assertThat(runForFailure("produce", config, freshIndex, writeFile("g9_box,g9 G92,6")))
        .contains("That event is committed");
    assertThat(
            runForFailure("produce", config, freshIndex, writeFile("event_id,g9_box,g9 392,G94,6")))
        .contains("id column of an earlier job");
  }

  @Test
  void indexesNoNewKeyOfARefusedInput() throws IOException {
    updateJob("ga", "");
    Path input = writeFile("event_id,ga_box,ga 395,GA1,5");
    runSuccessfully("produce", config, input);
    updateJob("ga", "event_id: ga_box");
    runForFailure("produce", config, writeFile("event_id,ga_box,ga 395,GA2,5"));
    runSuccessfully("produce", config, input);

    runSuccessfully("produce", config, SKIP, writeFile("ga_box,ga GA2,6"));
    assertThat(listIdsAndLabels()).containsExactly("395:", "GA2:");
  }

  @Test
  void skipsTheOverlapAfterTheIdColumnIsRenamed() throws IOException {
    updateJob("gb", "");
    runSuccessfully("produce", config, writeFile("event_id,gb_note,gb GB1,a,5 GB2,b,6"));
    updateJob("gb", "event_id: gb_id");

    runSuccessfully("produce", config, SKIP, writeFile("gb_id,gb_note,gb GB2,b,6 GB3,c,7"));
    assertThat(listIdsAndLabels()).containsExactly("GB1:", "GB2:", "GB3:");
  }

  @Test
  @ExpectedFailure("an id column that the earlier input lacked counts as its renamed id column")
  void repeatsNoRowOfAFileThatSharesNoIdColumnWithTheEarlierInput() throws IOException {
    updateJob("gc", "");
    runSuccessfully("produce", config, writeFile("event_id,gc 397,5 398,6"));
    updateJob("gc", "event_id: gc_box");

    runCommand("produce", config, SKIP, writeFile("gc_box,gc GC2,6 GC3,7"));
    assertThat(listIdsAndLabels()).doesNotContain("GC2:");
  }

  @Test
  void skipsNoChangedRowWithoutIdsUnlessTheProducerIdIsNamed() throws IOException {
    updateJob("h", "");
    Path input = writeFile("h 405 6");
    runSuccessfully("produce", config, input);

    assertThat(runForFailure("produce", config, SKIP, rewriteFile(input, "h 405 7 8")))
        .contains(SKIP + " --producer-id csv-");
    assertThat(runForFailure("produce", config, SKIP, writeFile("h 6 9")))
        .contains("without an id column");
    runSuccessfully("produce", config, SKIP, rewriteFile(input, "h 405 6 9"));
    assertThat(listIdsAndLabels()).hasSize(3);
  }

  @Test
  void findsAnOverlapUnderTheStreamColumnOfAnEarlierJob() throws Exception {
    updateJob("i", "");
    runSuccessfully("produce", config, writeFile("event_id,i_hub,i 41,oslo,5 42,kiel,6 43,oslo,7"));
    updateJob("i", "stream: i_hub");

    Path window = writeFile("event_id,i_hub,i 42,kiel,6 44,kiel,8");
    assertThat(runForFailure("produce", config, window)).contains("line 2", "same values");
    runSuccessfully("produce", config, SKIP, window);
    assertThat(produceFromPipe(writeFile("event_id,i_hub,i 43,oslo,7 44,kiel,8 45,oslo,9")))
        .isZero();
    assertThat(runForFailure("produce", config, SKIP, writeFile("event_id,i_hub,i 41,kiel,1")))
        .contains("columns of an earlier job");
    assertThat(listIdsAndLabels()).containsExactly("41:", "42:", "43:", "44:", "45:");
  }

  @Test
  void comparesNoIdWithThoseOfAnotherColumn() throws IOException {
    updateJob("j", "");
    runSuccessfully("produce", config, writeFile("event_id,j_box,j 51,61,5 52,62,6"));
    updateJob("j", "event_id: j_box");

    runSuccessfully("produce", config, SKIP, writeFile("event_id,j_box,j 53,51,7 54,55,8"));
    runSuccessfully("produce", config, writeFile("event_id,j_box,j 55,56,9"));
    assertThat(listIdsAndLabels()).containsExactly("51:", "52:", "51:", "55:", "56:");
  }

  @Test
  void refusesSentRowsWhoseIdsHaveLostOrGainedLeadingZeros() throws IOException {
    updateJob("k", "");
    Path input = writeFile("event_id,label,k 0071,1,5 0072,0,6 0073,,7");
    runSuccessfully("produce", config, input);
    runSuccessfully("produce", config, writeFile("event_id,label,k 78,1,5 79,0,6"));

    for (Path respelled :
        List.of(
            rewriteFile(input, "event_id,label,k 71,1,5 72,0,6 73,1,7"),
            writeFile("event_id,label,k 72,0,6 74,1,8"),
            writeFile("event_id,label,k 079,0,6"))) {
      assertThat(runForFailure("produce", config, SKIP, respelled)).contains("spelled differently");
    }
    runSuccessfully("produce", config, writeFile("event_id,label,k 72,1,9"));
    assertThat(listIdsAndLabels()).hasSize(6);
  }

  @Test
  void refusesASlidingExportWhoseEarlierInputIsNotIndexed() throws IOException {
    updateJob("m", "");
    String freshIndex = "--index-directory=" + directory.resolve("fresh");
    runSuccessfully("produce", config, writeFile("event_id,label,m 81,1,5 82,0,6 83,1,7 84,,8"));
    runSuccessfully("produce", config, writeFile("event_id,m 91,5 92,6"));
    Path window = writeFile("event_id,label,m 83,1,7 84,0,8 85,,9");

    assertThat(runForFailure("produce", config, freshIndex, window)).contains("line 3");
    assertThat(
            runForFailure(
                "produce", config, freshIndex, SKIP, writeFile("event_id,label,m 82,0,6")))
        .contains("not in this machine's index", "--allow-unindexed-inputs");

    Path lateLabels = writeFile("event_id,label,m 92,1,6 91,0,5");
    runSuccessfully("produce", config, freshIndex, SKIP, "--allow-unindexed-inputs", lateLabels);
    runSuccessfully("produce", config, lateLabels);
    assertThat(listIdsAndLabels()).hasSize(8);
  }

  @Test
  void refusesANewIdThatMatchesOnlyUnderAnEarlierIdColumn() throws IOException {
    updateJob("o", "");
    runSuccessfully("produce", config, writeFile("event_id,o_scan,o 101,mon-1,5 102,mon-2,6"));
    updateJob("o", "event_id: o_scan");

    Path nextDay = writeFile("event_id,o_scan,o 102,tue-1,6 103,tue-2,7");
    assertThat(runForFailure("produce", config, SKIP, nextDay))
        .contains("line 2", "id column of an earlier job");
    assertThat(listIdsAndLabels()).containsExactly("101:", "102:");
  }

  @Test
  void sendsARowWhoseUnusedIdAndValuesEqualThoseOfACommittedEvent() throws IOException {
    updateJob("p", "");
    updateJob("p", "event_id: p_box");
    runSuccessfully("produce", config, writeFile("event_id,p_box,p 111,113,5 112,114,5"));

    runSuccessfully("produce", config, SKIP, writeFile("event_id,p_box,p 114,116,5 115,117,5"));
    assertThat(listIdsAndLabels()).containsExactly("113:", "114:", "116:", "117:");
  }

  @Test
  void skipsByCountUnderEarlierKeyColumnsOnlyIfTheValuesAreEqual() throws Exception {
    updateJob("q", "");
    String header = "event_id,q_box,q_day,q ";
    Path input = writeFile(header + "121,Q1,mon,5 122,Q2,mon,6");
    runSuccessfully("produce", config, input);

    rewriteFile(input, header + "121,Q3,tue,5 122,Q4,tue,8 123,Q5,tue,9");
    for (String columns : List.of("stream: q_day", "event_id: q_box")) {
      updateJob("q", columns);
      runForFailure("produce", config, SKIP, input);
      assertThat(produceFromPipe(input)).isOne();
    }
    rewriteFile(input, header + "121,Q1,mon,5 122,Q2,mon,6 123,Q5,mon,9");
    assertThat(produceFromPipe(input)).isZero();
    assertThat(listIdsAndLabels()).containsExactly("121:", "122:", "Q5:");
  }

  @Test
  void refusesAnIdWithOtherValuesIfTheIndexDoesNotRecordItsColumn() throws Exception {
    updateJob("r", "");
    sendWithoutKeyForm("r", "131", "132");
    updateJob("r", "event_id: r_box");

    Path nextDay = writeFile("event_id,r_box,r 133,132,8 134,135,9");
    assertThat(runForFailure("produce", config, SKIP, nextDay)).contains("line 2", "other values");
    assertThat(listIdsAndLabels()).containsExactly("131:", "132:");
  }

  @Test
  void refusesAFileWithoutIdsWhoseUnusedColumnsHaveExchangedTheirValues() throws IOException {
    updateJob("s", "");
    runSuccessfully("produce", config, writeFile("from,to,s oslo,kiel,505 oslo,riga,6"));

    assertThat(runForFailure("produce", config, writeFile("from,to,s kiel,oslo,505 riga,oslo,6")))
        .contains("column 'from' or 'to'");
    runSuccessfully("produce", config, writeFile("to,from,s kiel,oslo,505 riga,oslo,6"));
    assertThat(listIdsAndLabels()).hasSize(2);
  }

  @Test
  void repeatsNoRowThatWasSentBeforeTheJobNamedItsIdColumn() throws Exception {
    updateJob("t", "");
    Path input = writeFile("t_box,t T1,605 T2,6");
    runSuccessfully("produce", config, input);
    updateJob("t", "event_id: t_box");
    assertThat(runForFailure("produce", config, SKIP, writeFile("t_box,t T2,6 T3,7")))
        .contains("before the job named an id column");
    runSuccessfully("produce", config, input);

    assertThat(produceFromPipe(writeFile("t_box,t T2,6 T3,7"))).isZero();
    assertThat(listIdsAndLabels()).hasSize(3).doesNotContain("T2:").contains("T3:");
  }

  /** An earlier release parses the cursor of each input in those pages, and fails at version 17. */
  @Test
  void omitsAnInputWithoutIdsFromThePagesThatEarlierReleasesRead() throws Exception {
    updateJob("t4", "");
    Path input = writeFile("t4_date,t4 2024-03-04,635");
    runSuccessfully("produce", config, "--producer-id=without-ids", input);

    ClientConfig clientConfig = ClientConfigs.create(cluster.getCluster().getConfig());
    try (ProducerInspector inspector = new ProducerInspector(clientConfig)) {
      BoundaryPages pages = new BoundaryPages(new InputRegistry(clientConfig, inspector));
      assertThat(pages.getBoundariesByProducer()).doesNotContainKey("without-ids");
    }
  }

  @Test
  void indexesAnInputWithoutTheNewIdColumnOnceThatIsAddedEmpty() throws IOException {
    updateJob("t5", "");
    Path input = writeFile("t5 645 6");
    runSuccessfully("produce", config, input);
    updateJob("t5", "event_id: t5_box");
    Path laterInput = writeFile("t5_box,t5 T51,7");
    runForFailure("produce", config, SKIP, laterInput);

    runSuccessfully("produce", config, rewriteFile(input, "t5_box,t5 ,645 ,6"));
    runSuccessfully("produce", config, SKIP, laterInput);
    assertThat(listIdsAndLabels()).containsExactly("0:", "1:", "T51:");
  }

  @Test
  @ExpectedFailure("the cursor does not show that committed rows had no id, and so have no key")
  void repeatsNoCommittedRowWhoseEmptyIdIsFilledIn() throws Exception {
    updateJob("t6", "");
    Path input = writeFile("t6 655 6");
    runSuccessfully("produce", config, input);
    runSuccessfully("produce", config, rewriteFile(input, "event_id,t6 ,655 ,6 T63,7"));

    rewriteFile(input, "event_id,t6 T61,655 T62,6 T63,7");
    runCommand("produce", config, SKIP, input);
    assertThat(listIdsAndLabels()).containsExactly("0:", "1:", "T63:");
  }

  @Test
  void indexesNoKeyOfACommittedRowWhoseAddedIdColumnIsEmpty() throws IOException {
    updateJob("t3", "stream: t3_site");
    Path input = writeFile("t3_site,t3 t3,625 t3,6");
    runSuccessfully("produce", config, input);
    runSuccessfully(
        "produce", config, rewriteFile(input, "t3_site,event_id,t3 t3,,625 t3,,6 t3,50,7"));

    runSuccessfully("produce", config, SKIP, writeFile("t3_site,event_id,t3 t3,1,8 t3,50,7"));
    assertThat(listIdsAndLabels()).containsExactly("0:", "1:", "50:", "1:");
  }

  @Test
  void indexesNoKeyOfACommittedRowWhoseNewIdIsEmpty() throws IOException {
    updateJob("t2", "stream: t2_site");
    Path input = writeFile("t2_site,t2_box,t2 t2,,615 t2,,6");
    runSuccessfully("produce", config, input);
    updateJob("t2", "stream: t2_site, event_id: t2_box");
    runSuccessfully(
        "produce", config, rewriteFile(input, "t2_site,t2_box,t2 t2,,615 t2,,6 t2,50,7"));

    runSuccessfully("produce", config, SKIP, writeFile("t2_site,t2_box,t2 t2,1,8 t2,50,7"));
    assertThat(listIdsAndLabels()).containsExactly("0:", "1:", "50:", "1:");
  }

  @Test
  @ExpectedFailure("an index of an earlier release does not record the spellings of its ids")
  void refusesLostLeadingZerosIfTheIndexDoesNotRecordTheSpelling() throws Exception {
    updateJob("u", "");
    sendWithoutKeyForm("u", "000000141", "000000142");

    runForFailure("produce", config, SKIP, writeFile("event_id,u 142,5 143,5"));
  }

  @Test
  @ExpectedFailure("rows are also compared under the key columns of earlier jobs")
  void sendsRestartingIdsAfterAJobUpdateMakesTheirKeysUnique() throws IOException {
    updateJob("v", "");
    runSuccessfully("produce", config, writeFile("event_id,v_day,v 151,mon,5 152,mon,6"));
    updateJob("v", "stream: v_day");

    runSuccessfully("produce", config, writeFile("event_id,v_day,v 151,tue,7 152,tue,8"));
  }

  @Test
  void refusesNewIdsInAFileThatStartsWithAllEventsOfAnEarlierIdColumn() throws Exception {
    updateJob("w", "");
    runSuccessfully("produce", config, writeFile("event_id,w_scan,w 161,mon-8,5"));
    updateJob("w", "event_id: w_scan");

    runForFailure("produce", config, writeFile("event_id,w_scan,w 161,tue-8,5 162,tue-9,6"));
    runForFailure("produce", config, SKIP, writeFile("event_id,w_scan,w 161,tue-8,5 162,tue-9,6"));
    assertThat(produceFromPipe(writeFile("event_id,w_scan,w 161,tue-8,5 162,tue-9,6"))).isOne();
    runSuccessfully(
        "produce", config, writeFile("w_note,w,w_scan,event_id a,5,mon-8,161 b,6,mon-9,162"));
    assertThat(listIdsAndLabels()).containsExactly("161:", "mon-9:");
  }

  @Test
  void refusesNewStreamsInAFileThatStartsWithAllEventsOfAnEarlierStreamColumn() throws IOException {
    updateJob("w2", "");
    runSuccessfully("produce", config, writeFile("event_id,w2_day,w2 171,mon,5"));
    updateJob("w2", "stream: w2_day");

    assertThat(runForFailure("produce", config, writeFile("event_id,w2_day,w2 171,tue,5")))
        .contains("column 'w2_day' a part of the key");
  }

  @Test
  void resumesAfterAnUpdateOfTheIdColumnOnlyByNameIfTheCursorOmitsUnusedColumns() throws Exception {
    updateJob("w3", "");
    Path input = writeFile("event_id,w3_scan,w3 181,a,5");
    runSuccessfully("produce", config, input);
    String producerId =
        runSuccessfully("produce", config, input)
            .errors()
            .replaceFirst("(?s).*Producer '([^']+)'.*", "$1");
    try (Producer producer = cluster.openProducer(producerId)) {
      byte[] cursor = producer.getCursor().toByteArray();
      Arrays.fill(cursor, 19, 25, (byte) 0); // As an earlier release wrote unusedColumnsHash.
      producer.commitCursor(ByteString.copyFrom(cursor));
    }
    runSuccessfully("produce", config, input);
    updateJob("w3", "event_id: w3_scan");
    rewriteFile(input, "event_id,w3_scan,w3 181,a,5 182,b,6");

    assertThat(runForFailure("produce", config, input))
        .contains("earlier release", "--skip-committed --producer-id " + producerId);
    runSuccessfully("produce", config, SKIP, "--producer-id=" + producerId, input);
    runSuccessfully(
        "produce", config, rewriteFile(input, "event_id,w3_scan,w3 181,a,5 182,b,6 183,c,7"));
    assertThat(listIdsAndLabels()).containsExactly("181:", "b:", "c:");
  }

  @Test
  void resumesAFileWithIdsWhoseUnusedColumnHasChanged() throws IOException {
    updateJob("w4", "");
    Path input = writeFile("event_id,w4_status,w4 191,open,5");
    runSuccessfully("produce", config, input);

    runSuccessfully(
        "produce", config, rewriteFile(input, "event_id,w4_status,w4 191,paid,5 192,open,6"));
    assertThat(listIdsAndLabels()).containsExactly("191:", "192:");
  }

  /** Sends rows with the feature value 5, and indexes them as an earlier release did. */
  private void sendWithoutKeyForm(String featureName, String firstId, String secondId)
      throws Exception {
    String producerId = "earlier-" + featureName;
    runSuccessfully(
        "produce",
        config,
        "--producer-id=" + producerId,
        "--index-directory=" + directory.resolve("discarded"),
        writeFile("event_id,%s %s,5 %s,5".formatted(featureName, firstId, secondId)));
    EventColumnsBuilder builder = new EventColumnsBuilder();
    builder.addEvent(Event.createUnlabelled("default", firstId, 5));
    builder.addEvent(Event.createUnlabelled("default", secondId, 5));
    EventColumns events = builder.takeColumns();
    long[] hashes = EventChecksums.hashEvents(events);
    ClusterConfig clusterConfig = cluster.getCluster().getConfig();
    ClientConfig clientConfig = ClientConfigs.create(clusterConfig);
    try (ProducerInspector inspector = new ProducerInspector(clientConfig);
        IndexSession session =
            new IndexSession(
                SendOptions.createForOnlyInput().resolveIndexDirectory(clusterConfig.clusterId()),
                new InputRegistry(clientConfig, inspector),
                producerId,
                _ -> {})) {
      session.addCommittedRows(
          IntStream.range(0, hashes.length)
              .mapToObj(
                  row ->
                      new IndexSession.Row(
                          row, 0, EventKey.hashEvent(new EventView(events), row), hashes[row]))
              .toList());
      session.confirmCommittedRows(
          InputCursor.parseCursor(inspector.fetchState(producerId)).progress());
    }
  }

  /** Returns the exit code of a run with --skip-committed. */
  private int produceFromPipe(Path content) throws Exception {
    try (JavaProcess produce =
        JavaProcess.startCommand(directory.resolve("log"), "produce", config, SKIP, "-")) {
      try (Writer input = produce.process().outputWriter(UTF_8)) {
        input.write(Files.readString(content));
      }
      return produce.process().waitFor();
    }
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

  private void updateJob(String featureName, String columns) throws IOException {
    updateJobFile("{features: [{name: %s}], columns: {%s}}".formatted(featureName, columns));
  }

  private void updateJobFile(String job) throws IOException {
    Path file = Files.writeString(directory.resolve("job.yaml"), job);
    runSuccessfully("job", "update", config, "--replace-features", file);
  }

  private Path writeFile(String lines) throws IOException {
    return rewriteFile(Files.createTempFile(directory, "events", ".csv"), lines);
  }

  /** Spaces separate the {@code lines}. */
  private static Path rewriteFile(Path file, String lines) throws IOException {
    return Files.writeString(file, lines.replace(' ', '\n') + "\n");
  }
}
