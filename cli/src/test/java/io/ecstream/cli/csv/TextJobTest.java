package io.ecstream.cli.csv;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ecstream.config.JobDescriptions;
import io.ecstream.config.JobFile;
import io.ecstream.protocol.Columns;
import io.ecstream.protocol.v1.JobDescription;
import io.ecstream.testing.ExpectedFailure;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The checks of a CSV hold for a job without numeric columns, whose values may be any text. */
@ParameterizedClass
@ValueSource(strings = {"hashed: true", "categories: [other]"})
class TextJobTest extends CsvReaderFixture {
  @Parameter String columnSettings = "";

  @BeforeEach
  void replaceFeatures() {
    String text = "features: [{name: x, %1$s}, {name: y, %1$s}]".formatted(columnSettings);
    job.clearFeatures()
        .addAllFeatures(JobDescriptions.describeJob(JobFile.parseText(text)).getFeaturesList());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "event_id,x,y\nS-1,UA,\"Premium boxes\nS-2,AA,pipes\nS-3,DL,pipes 12\"\n",
        "event_id,remark,x,y\nAA,\"fragile,UA,ORD\nAB,none,UA,\nAC,12\",DL,ORD\n",
        "event_id,label,x,y,remark\r\nAA,,UA,ORD,\"fragile\r\nAB,,UA,ORD,wide\"\r\n",
        "event_id, x, y\nAA, UA, \"Premium boxes\nAB, AA, pipes 12\"\n",
        "event_id,x,y\nA1,\"UA, ORD\nA2,AA, ATL\nA3,DL\", BOS\n",
        "event_id,x,y\nA1,UA,\"ORD\nA2,AA, ATL\"\n",
        "event_id,x,y\nA1,UA,\"boxes, large\nA2,AA,pipes 12\"\n",
        "event_id,x,y\nA1,UA,\"ORD\nA2,AA\n\nA3,AA,ATL\nA4,DL,BOS\"\n",
        "event_id,x,y,note\nAA,,,\"fragile\nAB,,,none\nAC,,,wide\"\n",
        "x\ty\nUA\t\"Premium boxes\nAA\tpipes 12\"\n",
        "event_id,remark,x,y\nAA,\"fragile,1,2\nAB,none,3,\nAC,12\",5,6\n"
      })
  void refusesAQuotedFieldThatContainsRows(String content) {
    assertThatThrownBy(() -> readEvents(content))
        .hasMessageContainingAll("line 2", "quoted field contains whole rows");
    assertThat(blocks).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "event_id,x,y\n1,UA,\"Acme Inc\nSpringfield, IL, USA\"\n",
        "event_id,address,x,y\n1,\"Acme, Inc, Sales\nSpringfield, IL\",UA,ORD\n",
        "event_id,remark,x,y\n77,\"Dear Bob,,\nthanks, regards\",1,2\n",
        "stream,event_id,label,x,y,remark\na,1,0,1,2,\"Items:\nnuts, 2, bolts, 4, 5, 6\"\n",
        "x,y\nUA,\"Hello,\nplease call first.\nRegards,\nAnn\"\n",
        "x,y\nUA,\"Hello,\nRegards,\nAnn\"\n",
        "Period,May,June,,\n\nx,y,depot,note,label\nUA,ORD,north,none,1\n",
        "Period,May,June,\nExported by,Ann,Lee,\ndepot,x,y,note\nnorth,UA,ORD,none\n",
        "Flights of May\nevent_id,x,y\nAA,UA,ORD\n",
        "Flights, all carriers, May\nevent_id,x,y\nAA,UA,ORD\n",
        "Report,May,\nevent_id,x,y\nAA,UA,ORD\n",
        "Report,2024,,,\nYear,2024,Month,5,\nstream,event_id,label,x,y\nz,3,0,1,2"
      })
  void readsAMultilineTextAndSkipsATitle(String content) throws Exception {
    assertThat(readEvents(content)).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "S-1,UA,ORD\nS-2,AA,ATL\nevent_id,x,y\n",
        "AA,1,2\nAB,UA,ORD\nevent_id,x,y\nAC,3,4\n",
        "A1,UA, ORD\nevent_id,x,y\nA2,AA, ATL\n",
        "A1, UA, ORD\nevent_id,x,y\nA2, AA, ATL\n",
        "A1,UA,\nevent_id,x,y\nA2,AA,\n",
        "A1,UA,\nA2,UA,\nA3,UA,\nA4,UA,\nevent_id,x,y\n",
        "A1,a,b,\nA2,a,b,\nA3,a,b,\nA4,a,b,\nevent_id,x,y,note\nA5,a,b,late\n",
        "AA;ORD\nUA;ATL\nx;y\n"
      })
  void refusesEventsAboveTheHeader(String content) {
    assertThatThrownBy(() -> readEvents(content)).hasMessageContaining("header");
    assertThat(blocks).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "Total",
        "NA",
        " null",
        "NaN",
        "None",
        "#N/A",
        "\\N",
        "1.23E+17",
        "3.40434161094012e+17",
        "3.40434161094012E17",
        "-1.5e+17",
        "1E+17",
        "1.2E+017"
      })
  void refusesAnIdOnlyInAnUncommittedRow(String id) throws Exception {
    Path file =
        Files.writeString(directory.resolve("a.csv"), "event_id,x,y\n1,a,b\n" + id + ",a,b\n");

    assertThatThrownBy(() -> readEvents(file))
        .hasMessageContainingAll("line 3", "column 'event_id'");
    assertThat(describeEvents()).hasSize(1);
    assertThat(countCommittedEvents(file)).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"1e17", "3E21", "1e+05", "NAN1", "n"})
  void readsATextIdThatResemblesARefusedOne(String id) throws Exception {
    assertThat(readEvents("event_id,x,y\n" + id + ",a,b\n")).hasSize(1);
  }

  @Test
  void refusesARoundedCodeOnlyInAnUncommittedRow() throws Exception {
    Path file = Files.writeString(directory.resolve("a.csv"), "x,y\na,b\na,3.40123E+17\n");

    assertThatThrownBy(() -> readEvents(file))
        .hasMessageContainingAll("line 3", "column 'y'", "rounded");
    assertThat(countCommittedEvents(file)).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"\n", "\r\n", "\r"})
  void refusesQuotedRowsOnlyInAnUncommittedRow(String lineBreak) throws Exception {
    String content = "x,y\nUA,\"a\nb\"\n\nUA,\"Dock 4\nMon,Tue\"\nAA,c\n".replace("\n", lineBreak);
    Path file = Files.writeString(directory.resolve("a.csv"), content);

    assertThatThrownBy(() -> readEvents(file)).hasMessageContainingAll("line 5", "whole rows");
    assertThat(describeEvents()).hasSize(1);
    assertThat(countCommittedEvents(file)).isEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 500})
  void refusesQuotedRowsWithTheSpacesOfAnEarlierRow(int blockSize) {
    job.setMaxRequestEvents(blockSize);

    assertThatThrownBy(() -> readEvents("event_id,x,y\nA1, a, b\nA2,\"a, b\nA3, a\", b\n"))
        .hasMessageContainingAll("line 3", "whole rows");
  }

  @ParameterizedTest
  @ValueSource(strings = {"Period,2024-01-01,2024-03-31,,", "Delay report,Exported by,Ann Lee,,"})
  void tellsATitleFromARowWithoutNumbers(String line) throws Exception {
    job.addFeatures(JobDescription.Feature.newBuilder().setName("distance").setScale(1));
    String start = line + "\n\ndepot,x,y,distance,label\n";

    assertThat(readEvents(start + "north,UA,ORD,815,1\n")).hasSize(1);
    assertThatThrownBy(() -> readEvents(start + "north,UA,ORD,,\n"))
        .hasMessageContaining("line 1 looks like an event");
  }

  @Test
  @ExpectedFailure("a row of text that lacks a value of the first row counts as a title")
  void refusesAnIncompleteRowAboveTheHeader() {
    assertThatThrownBy(() -> readEvents("A0,UA,,\nevent_id,x,y,note\nA1,AA,ORD,fragile\n"))
        .hasMessageContaining("line 1");
  }

  @Test
  void refusesACaptionOfTotals() {
    assertThatThrownBy(() -> readEvents("x,y\na,b\nTotal,\n"))
        .hasMessageContainingAll("line 3", "row of totals");
  }

  private int countCommittedEvents(Path file) throws Exception {
    try (EventCsvReader reader = EventCsvReader.open(file, options, job.build())) {
      reader.setCommittedPrefix(CommittedPrefix.coverAllEvents(0));
      return Columns.countEvents(Objects.requireNonNull(reader.readEvents()));
    }
  }
}
