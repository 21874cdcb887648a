package io.ecstream.cli.csv;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ecstream.config.JobDescriptions;
import io.ecstream.config.JobFile;
import io.ecstream.protocol.Columns;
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
