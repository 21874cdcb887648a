package io.ecstream.cli.csv;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ecstream.core.numeric.LittleEndian;
import io.ecstream.protocol.Columns;
import io.ecstream.protocol.v1.EventColumns;
import io.ecstream.protocol.v1.JobDescription;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

/** Input with two possible readings is read correctly, or refused before a misread event. */
@Timeout(60)
class AmbiguousInputTest {
  private static final String HEADER = "stream,event_id,label,x,y\n";
  private static final String SEMICOLON_HEADER = HEADER.replace(',', ';');
  private static final String SIGNED_ROWS = "a,1,-1,1,2\na,2,1,1,2\n";

  @TempDir Path directory;
  private final List<Double> labels = new ArrayList<>();
  private final List<Double> features = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(
      strings = {
        "a;1;0;1.250;04.03\na;2;0;980;05.03",
        "a;1;0;1.251;14.03\na;2;0;2.401;15.03",
        "a;1;0;1.251;14.30\na;2;0;2.401;08.15",
        "a;1;0;1.251;1.\na;2;0;2.401;2.",
        "a;1;0;1.250;53.55\na;2;0;980;9.9",
        "a;1;0;1,250;3,5\na;2;0;980;4,7"
      })
  void refusesGroupedIntegersBesideAMisleadingColumn(String rows) {
    assertThatThrownBy(() -> readText(SEMICOLON_HEADER + rows))
        .hasMessageContainingAll("line 2", "column 'x'", "is ambiguous", "--decimal-mark");
    assertThat(features).isEmpty();
  }

  @Test
  void detectsTheDecimalMarkBeyondTheFirstRequest() throws Exception {
    readText(SEMICOLON_HEADER + "a;1;0;1,250;3\n".repeat(10) + "a;2;0;2,400;0,5");
    assertThat(features).startsWith(1.25, 3.0).endsWith(2.4, 0.5);
  }

  @Test
  void readsQuotedThousandsOnlyBesideADecimalPoint() throws Exception {
    assertThatThrownBy(() -> readText(HEADER + "a,1,0,\"1,250\",120"))
        .hasMessageContaining("'1,250' is ambiguous");
    readText(HEADER + "a,1,0,\"1,250\",120.5");
    assertThat(features).containsExactly(1250.0, 120.5);
  }

  @Test
  void refusesQuotedThousandsBesideBothDecimalMarks() {
    assertThatThrownBy(() -> readText(HEADER + "a,1,0,120.5,\"1,250\"\na,2,0,1,\"1,5\""))
        .hasMessageContaining("'1,250' is ambiguous");
    assertThat(features).isEmpty();
  }

  @Test
  void refusesEventsAboveTheHeader() {
    assertThatThrownBy(
            () -> readText("Title\n\"a,b\",1,0,1,2\nb,\"2\",,3,\n" + HEADER + "z,3,0,1,2"))
        .hasMessageContainingAll("lines 2 to 3 look like events", "header on line 4");
    assertThat(features).isEmpty();
  }

  @Test
  void skipsTitleRowsThatContainNumbers() throws Exception {
    readText("Report,2024,,,\nYear,2024,Month,5,\n" + HEADER + "z,3,0,1,2");
    assertThat(features).containsExactly(1.0, 2.0);
  }

  @ParameterizedTest
  @ValueSource(strings = {"\n", "\r\n", "\r", "\na,3,1,5,6,pallet\n"})
  void refusesAQuotedFieldThatContainsRows(String separator) {
    String content =
        "stream,event_id,label,x,y,remark\na,1,0,1,2,\na,2,1,3,4,\"Oversize%sa,4,0,7,8,tube 40\""
            .formatted(separator);
    assertThatThrownBy(() -> readText(content.replace(',', '\t')))
        .hasMessageContainingAll("line 3", "quoted field contains whole rows");
    assertThat(features).containsExactly(1.0, 2.0);
  }

  @Test
  void readsAMultilineRemarkWithManyDelimiters() throws Exception {
    readText("stream,event_id,label,x,y,remark\na,1,0,1,2,\"Items:\nnuts, 2, bolts, 4, 5, 6\"\n");
    assertThat(features).containsExactly(1.0, 2.0);
  }

  @Test
  void skipsARepeatedHeader() throws Exception {
    readText(HEADER + "a,1,0,1,2\n\ufeff" + HEADER + "a,2,0,3,4\n");
    assertThat(features).containsExactly(1.0, 2.0, 3.0, 4.0);
  }

  @Test
  void returnsNoLabelOfMinusOneBeforeALaterZero() {
    assertThatThrownBy(() -> readText(HEADER + SIGNED_ROWS.repeat(1000) + "a,3,0,1,2"))
        .hasMessageContainingAll("-1 on line 2 and 0 on line 2002", "--minus-one-label");
    assertThat(labels).isEmpty();
  }

  @Test
  void refusesAFileWhoseOnlyLabelIsMinusOne() {
    assertThatThrownBy(() -> readText(HEADER + "a,1,-1,1,2"))
        .hasMessageContainingAll("no label is 1", "--minus-one-label");
    assertThat(labels).isEmpty();
  }

  @Test
  void readsMinusOneAsAMissingLabelOnRequest() throws Exception {
    readText(HEADER + SIGNED_ROWS + "a,3,0,1,2", "--minus-one-label=MISSING");
    assertThat(labels).containsExactly(Double.NaN, 1.0, 0.0);
  }

  @Test
  void requiresTheMeaningOfMinusOneOnAPipe() throws Exception {
    InputStream originalInput = System.in;
    byte[] content = (HEADER + SIGNED_ROWS).getBytes(UTF_8);
    try {
      System.setIn(new ByteArrayInputStream(content));
      assertThatThrownBy(() -> readFile(Path.of("-"))).hasMessageContaining("--minus-one-label");
      System.setIn(new ByteArrayInputStream(content));
      readFile(Path.of("-"), "--minus-one-label=NEGATIVE");
    } finally {
      System.setIn(originalInput);
    }
    assertThat(labels).containsExactly(0.0, 1.0);
  }

  @Test
  void refusesAGroupedIntegerAfterASampleOfIntegers() {
    assertThatThrownBy(() -> readText(HEADER + "a,1,0,980,3\n".repeat(500) + "a,2,0,1.003,3\n"))
        .hasMessageContainingAll("line 502", "'1.003' is ambiguous");
    assertThat(labels).hasSize(500);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void readsThreeDecimalsAfterASampleOfIntegersIfAnyRowShowsTheDecimalPoint(int fractionIndex)
      throws Exception {
    List<String> parts = new ArrayList<>(List.of("a,2,0,2.375,3\n", "a,1,0,980,3\n".repeat(600)));
    parts.add(fractionIndex, "a,3,0,12.5,3\n");

    readText(HEADER + "a,1,0,980,3\n".repeat(600) + String.join("", parts));
    assertThat(features).hasSize(2 * 1202).contains(12.5, 2.375);
  }

  @Test
  void readsThreeDecimalsFromAPipeOnceARowHasShownTheDecimalPoint() throws Exception {
    String integers = "a,1,0,980,3\n".repeat(8);
    String content = HEADER + integers + "a,2,0,12.5,3\n" + integers + "a,3,0,1.250,3\n";
    InputStream originalInput = System.in;
    System.setIn(new ByteArrayInputStream(content.getBytes(UTF_8)));
    try {
      readFile(Path.of("-"));
    } finally {
      System.setIn(originalInput);
    }
    assertThat(features).endsWith(1.25, 3.0);
  }

  @Test
  void refusesATrailingZeroAfterAPipesFirstBlockOfIntegers() {
    String content = HEADER + "a,1,0,980,3\n".repeat(4) + "a,2,0,1.234,3\n" + "a,3,0,1.250,3\n";
    InputStream originalInput = System.in;
    System.setIn(new ByteArrayInputStream(content.getBytes(UTF_8)));
    try {
      assertThatThrownBy(() -> readFile(Path.of("-")))
          .hasMessageContainingAll("line 7", "'1.250' is ambiguous");
    } finally {
      System.setIn(originalInput);
    }
    assertThat(features).endsWith(1.234, 3.0);
  }

  private void readText(String content, String... arguments) throws Exception {
    readFile(Files.writeString(directory.resolve("events.csv"), content), arguments);
  }

  private void readFile(Path file, String... arguments) throws Exception {
    JobDescription job =
        JobDescription.newBuilder()
            .setMaxRequestEvents(4)
            .addFeatures(JobDescription.Feature.newBuilder().setName("x").setScale(1))
            .addFeatures(JobDescription.Feature.newBuilder().setName("y").setScale(1))
            .build();
    CsvOptions options = CommandLine.populateCommand(new CsvOptions(), arguments);
    try (EventCsvReader reader = EventCsvReader.open(file, options, job)) {
      for (EventColumns block = reader.readEvents(); block != null; block = reader.readEvents()) {
        Arrays.stream(LittleEndian.decodeDoubles(Columns.viewColumn(block.getLabels())))
            .forEach(labels::add);
        Arrays.stream(LittleEndian.decodeDoubles(Columns.viewColumn(block.getFeatures())))
            .forEach(features::add);
      }
    }
  }
}
