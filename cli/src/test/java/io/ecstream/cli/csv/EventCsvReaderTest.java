package io.ecstream.cli.csv;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.params.provider.Arguments.argumentSet;

import io.ecstream.core.numeric.LittleEndian;
import io.ecstream.protocol.Columns;
import io.ecstream.protocol.v1.JobDescription;
import java.io.InputStream;
import java.io.PipedInputStream;
import java.io.PipedOutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

@Timeout(60)
class EventCsvReaderTest extends CsvReaderFixture {
  static Stream<Arguments> listEquivalentFiles() {
    String european = CLEAN.replace(',', ';').replace('.', ',');
    return Stream.of(
        argumentSet("clean", CLEAN),
        argumentSet("byte-order mark", "\ufeff" + CLEAN),
        argumentSet("CRLF", CLEAN.replace("\n", "\r\n")),
        argumentSet("CR", CLEAN.replace("\n", "\r")),
        argumentSet("no final line break", CLEAN.strip()),
        argumentSet("tabs", CLEAN.replace(',', '\t')),
        argumentSet("semicolons", CLEAN.replace(',', ';')),
        argumentSet("decimal commas", european),
        argumentSet("grouping points", european.replace("1234,5", "1.234,5")),
        argumentSet("grouping commas", CLEAN.replace("1234.5", "\"1,234.5\"")),
        argumentSet("header case", CLEAN.replace(HEADER, "Stream,Event ID,LABEL,X,Y\n")),
        argumentSet("title", "Export of \"May\", by label\n\n" + CLEAN),
        argumentSet("empty rows", CLEAN.replace("\n", "\n\n,,,,\n  \n")),
        argumentSet("padding", CLEAN.replace(",", " , ").replace("Köln", " \"Köln\"")),
        argumentSet("trailing delimiter", CLEAN.replace("\n", ",\n")),
        argumentSet(
            "column order and an unused column",
            "y,note,label,x,event_id,stream\n1234.5,-,1,.5,1,Köln\n,\"a\nb\",0,-1.125,2,b\n0,,,1,3,b"),
        argumentSet(
            "words", HEADER + "Köln,1,TRUE,5e-1,1234.5\nb,2,false,-1.125,NA\nb,3,n/a,True,False"),
        argumentSet("t and f", HEADER + "Köln,1,t,.5,1234.5\nb,2,f,-1.125,\nb,3,,T,F"),
        argumentSet("letters", HEADER + "Köln,1,Y,.5,1234.5\nb,2,N,-1.125,?\nb,3,?,y,n"),
        argumentSet(
            "signed labels", HEADER + "Köln,1.0,+1,.5,1234.5\nb,2,-1,-1.125,NaN\nb,3,,1.,0"));
  }

  @ParameterizedTest
  @MethodSource("listEquivalentFiles")
  void readsEachFormAsTheCleanFile(String content) throws Exception {
    assertThat(readEvents(content)).isEqualTo(CLEAN_EVENTS);
  }

  @Test
  void findsColumnsUnderTheJobsNamesOrTheDefaultNames() throws Exception {
    job.setStreamColumn("Depot").setIdColumn("Shipment").setLabelColumn("Late");
    for (String header : List.of("depot,Shipment,LATE,x,y\n", HEADER)) {
      blocks.clear();
      assertThat(readEvents(CLEAN.replace(HEADER, header))).isEqualTo(CLEAN_EVENTS);
    }
    assertThatThrownBy(() -> readEvents("Depot,Late,x,y\n"))
        .hasMessageContaining("lacks the column Shipment");
    assertThatThrownBy(() -> readEvents("a,S-1,No,1,2\nDepot,Shipment,Late,x,y\n"))
        .hasMessageContaining("line 1 looks like an event");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          b,4,0.5,1,2 | label is 0.5
          b,4,2,1,2 | label is 2.0
          b,4,late,1,2 | column 'label': 'late' is not a number
          b,4,0,3d,2 | column 'x': '3d' is not a number
          b,4,0,1,1.7e308 | feature 'y' is 1.7E308
          b,4,0,-inf,2 | feature 'x' is -Infinity
          b,4,0,"1,5",2 | column 'x': '1,5' is not a number under the file's decimal mark
          b,1.23E+17,0,1,2 | column 'event_id': '1.23E+17' is an id that a spreadsheet has rounded
          b,,0,1,2 | has no event_id
          b,4,0,1 | the row has 4 fields
          b,4,0,1,234, | the row has 6 fields
          "b,4,0,1,2 | a quote is not closed
          "b"c,4,0,1,2 | malformed CSV
          """)
  void returnsTheRowsBeforeAnInvalidLineAndNamesIt(String line, String expectedMessage) {
    assertThatThrownBy(() -> readEvents(CLEAN + line + "\nb,5,7,1,2\n"))
        .isInstanceOf(CsvException.class)
        .hasMessageContainingAll("events.csv, line 5: ", expectedMessage);
    assertThat(describeEvents()).isEqualTo(CLEAN_EVENTS);
  }

  @Test
  void refusesLabelsOfBothMinusOneAndZero() {
    assertThatThrownBy(() -> readEvents(CLEAN + "b,4,-1,1,2\n"))
        .hasMessageContaining("-1 on line 5 and 0 on line 3");
    assertThat(blocks).isEmpty();
  }

  @Test
  void keepsAnyFiniteLabelUnderSquaredLoss() throws Exception {
    job.setLoss(JobDescription.Loss.LOSS_SQUARED);
    assertThat(readEvents(HEADER + "a,1,-1,1,2\na,2,0,1,2\na,3,2.5,1,2"))
        .containsExactly("a|1|-1.0|[1.0, 2.0]", "a|2|0.0|[1.0, 2.0]", "a|3|2.5|[1.0, 2.0]");
  }

  @Test
  void requiresTheDecimalMarkWhenNoValueDeterminesIt() throws Exception {
    String content = "stream;event_id;label;x;y\na;1;0;1.234;5,678\n";
    assertThatThrownBy(() -> readEvents(content))
        .hasMessageContainingAll("line 2", "'1.234' is ambiguous", "--decimal-mark");
    options.decimalMark = DecimalMark.COMMA;
    assertThat(readEvents(content)).containsExactly("a|1|0.0|[1234.0, 5.678]");
  }

  @Test
  void readsSampleWeightsAndRefusesNegativeOnes() {
    assertThatThrownBy(
            () ->
                readEvents(
                    "stream,event_id,label,x,y,sample_weight\na,1,0,1,2,2.5\na,2,0,1,2,\na,3,0,1,2,-1"))
        .hasMessageContaining("line 4: sample_weight is -1.0");
    assertThat(LittleEndian.decodeDoubles(Columns.viewColumn(blocks.getFirst().getSampleWeights())))
        .containsExactly(2.5, 1);
  }

  @Test
  void namesMissingAndRepeatedColumns() {
    assertThatThrownBy(() -> readEvents("title\nstream,id,label,u,v\n"))
        .hasMessageContaining(
            "line 2: the header lacks the columns x, y; it has stream, id, label, u, v");
    assertThatThrownBy(() -> readEvents("stream,event_id,label,x\n"))
        .hasMessageContaining("lacks the column y");
    assertThatThrownBy(() -> readEvents("stream,event_id,label,x,y,x\n"))
        .hasMessageContaining("columns 4 and 6 are both named 'x'");
    assertThatThrownBy(() -> readEvents("")).hasMessageContaining("found no header");
  }

  @Test
  void cutsFullBlocksAndCountsLinesAcrossQuotedLineBreaks() {
    job.setMaxRequestEvents(7);
    Random random = new Random(1);
    String[] fragments = {"a", "\"", "\r\n", "\n", ",", " ", "é", "?"};
    StringBuilder content = new StringBuilder(HEADER);
    List<String> expectedEvents = new ArrayList<>();
    for (int row = 0; row < 35_000; row++) {
      StringBuilder name = new StringBuilder();
      random.ints(random.nextInt(6), 0, fragments.length).forEach(i -> name.append(fragments[i]));
      String stream = row % 5 == 0 ? "5\"\" pipe\"" : name.toString();
      String field = row % 5 == 0 ? stream : '"' + stream.replace("\"", "\"\"") + '"';
      double value = random.nextGaussian();
      content.append("%s,%d,1,%s,0\r\n%s".formatted(field, row, value, row % 3 == 0 ? "\n" : ""));
      expectedEvents.add("%s|%d|1.0|[%s, 0.0]".formatted(stream, row, value));
    }
    long invalidLine = content.toString().lines().count() + 1;

    assertThatThrownBy(() -> readEvents(content + "a,b,c,d,e"))
        .hasMessageContaining("line " + invalidLine + ":");
    assertThat(describeEvents()).isEqualTo(expectedEvents);
    assertThat(blocks).hasSize(5000);
  }

  @Test
  void reportsALastRowWithoutALineBreak() throws Exception {
    for (String content : List.of(CLEAN, CLEAN.strip())) {
      Path file = Files.writeString(directory.resolve("events.csv"), content);
      try (EventCsvReader reader = EventCsvReader.open(file, options, job.build())) {
        assertThat(reader.readEvents()).isNotNull();
        assertThat(reader.getUnterminatedLine()).isEqualTo(content.endsWith("\n") ? 0 : 4);
      }
    }
  }

  @Test
  void reportsTheLineOfEachEvent() throws Exception {
    String content = "label,x,y\n0,1,2\n,,\n\n1,3,4\n,,\n0,5,6\n";
    Path file = Files.writeString(directory.resolve("events.csv"), content);
    try (EventCsvReader reader = EventCsvReader.open(file, options, job.build())) {
      reader.setCommittedPrefix(new CommittedPrefix(2, 2));
      assertThat(reader.readEvents()).isNotNull();
      assertThat(reader.getLines()).containsExactly(2L, 5L, 6L, 7L);
    }
  }

  @Test
  void readsMoreColumnsThanTheWidestJobHas() throws Exception {
    String content = "unused,".repeat(20_000) + HEADER + "0,".repeat(20_000) + "a,1,0,1,2\n";

    assertThat(readEvents(content)).containsExactly("a|1|0.0|[1.0, 2.0]");
  }

  @Test
  void returnsALineOfStandardInputWithoutWaitingForMore() throws Exception {
    InputStream originalInput = System.in;
    try (PipedOutputStream pipe = new PipedOutputStream()) {
      System.setIn(new PipedInputStream(pipe));
      pipe.write((HEADER + "a,1,0,1,2\na,2,0,1,").getBytes(UTF_8));
      try (EventCsvReader reader = EventCsvReader.open(Path.of("-"), options, job.build())) {
        blocks.add(Objects.requireNonNull(reader.readEvents()));
        pipe.write("25\n".getBytes(UTF_8));
        blocks.add(Objects.requireNonNull(reader.readEvents()));
      }
    } finally {
      System.setIn(originalInput);
    }
    assertThat(describeEvents()).containsExactly("a|1|0.0|[1.0, 2.0]", "a|2|0.0|[1.0, 25.0]");
  }
}
