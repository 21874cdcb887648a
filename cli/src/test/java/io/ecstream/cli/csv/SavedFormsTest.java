package io.ecstream.cli.csv;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ecstream.protocol.Columns;
import io.ecstream.protocol.v1.EventColumns;
import io.ecstream.protocol.v1.JobDescription;
import io.ecstream.testing.ExpectedFailure;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.PipedInputStream;
import java.io.PipedOutputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.apache.commons.io.IOUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Forms that tools save, and damaged files, give the right events or a refusal with the line. */
class SavedFormsTest extends CsvReaderFixture {
  private static final String LEADING_TOTALS = "depot,x,y\nTotal,2,4\na,1,2\na,1,2\n";
  private static final List<String> TWO_EVENTS =
      List.of("default|77|NaN|[1.0, 2.0]", "default|78|NaN|[3.0, 4.0]");

  @ParameterizedTest
  @ValueSource(strings = {"a,2,0,1,71\0\0\0", "a,2,0,\0\0\0,4\n", "\"a\0\0b\",2,0,3,4\n", "\0\0\0"})
  void refusesZeroedBytesAfterTheRowsBeforeThem(String row) {
    assertThatThrownBy(() -> readEvents(HEADER + "a,1,0,1,2\n" + row))
        .hasMessageContainingAll("line 3", "NUL");
    assertThat(describeEvents()).containsExactly("a|1|0.0|[1.0, 2.0]");
  }

  @ParameterizedTest
  @CsvSource({"1, ',\n'", "2, ',\r\n'", "3, '\"\",\"\"\n'", "500, ',\n'"})
  void readsEmptyRowsAsEventsIfTheIdsAreRowIndexes(int blockRowCount, String emptyRow)
      throws Exception {
    job.setMaxRequestEvents(blockRowCount);

    assertThat(readEvents("x,y\n1,2\n\n" + emptyRow.repeat(3) + "3,4\n" + emptyRow.repeat(5)))
        .containsExactly(
            "default|0|NaN|[1.0, 2.0]",
            "default|1|NaN|[NaN, NaN]",
            "default|2|NaN|[NaN, NaN]",
            "default|3|NaN|[NaN, NaN]",
            "default|4|NaN|[3.0, 4.0]");
    assertThat(Columns.countEvents(blocks.getFirst())).isEqualTo(Math.min(5, blockRowCount));
  }

  @Test
  void readsAQuotedEmptyValueOfTheOnlyColumnAsAnEvent() throws Exception {
    job.removeFeatures(1).setMaxRequestEvents(1);

    assertThat(readEvents("x\n\"\"\n\n3"))
        .containsExactly("default|0|NaN|[NaN]", "default|1|NaN|[3.0]");
  }

  @Test
  void refusesAStrayQuoteAroundRowsWhoseIdsHaveNoDigit() {
    assertThatThrownBy(
            () -> readEvents("event_id,remark,x,y\nAA,\"fragile,1,2\nAB,none,3,\nAC,12\",5,6\n"))
        .hasMessageContainingAll("line 2", "quoted field contains whole rows");
  }

  @Test
  void refusesARowAboveTheHeaderWhoseIdHasNoDigit() {
    assertThatThrownBy(() -> readEvents("AA,1,2\nevent_id,x,y\nAB,3,4\n"))
        .hasMessageContaining("line 1 looks like an event");
  }

  @Test
  void distinguishesAMultilineAddressFromAStrayQuoteByTheCategories() throws Exception {
    job.clearFeatures();
    addCategory("UA");

    assertThat(readEvents("event_id,y,address\n1,UA,\"Acme Inc\nSpringfield, IL, USA\"\n"))
        .containsExactly("default|1|NaN|[1.0]");
    assertThatThrownBy(
            () -> readEvents("event_id,label,y,remark\nAA,,UA,\"fragile\nAB,,UA,wide\"\n"))
        .hasMessageContaining("quoted field contains whole rows");
  }

  @Test
  void readsAMultilineRemarkWhoseLinesEndInDelimiters() throws Exception {
    assertThat(readEvents("event_id,remark,x,y\n77,\"Dear Bob,,\nthanks, regards\",1,2\n78,,3,4\n"))
        .isEqualTo(TWO_EVENTS);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "event_id\u00a0,remark,x,y\r\n",
        "# event_id,remark,x,y\r\n",
        "\ufeff\"event_id\",\"remark\",\"x\",\"y\"\r\n",
        "event_id,\"remark\r\n\r\n(optional)\",x,y\r\n"
      })
  void readsAHeaderAndItsRepetition(String header) throws Exception {
    assertThat(readEvents(header + "77,a,1,2\r\n" + header + "78,b,3,4\r\n")).isEqualTo(TWO_EVENTS);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "\ufeff\ufeff\"event_id\",x,y\n",
        "\"Unclosed title\nevent_id,x,y\n",
        "\"Unclosed title\n\"event_id\",\"x\",\"y\"\n"
      })
  void findsTheHeaderAfterAPrefix(String header) throws Exception {
    assertThat(readEvents(header + "77,1,2\n78,3,4\n")).isEqualTo(TWO_EVENTS);
  }

  @ParameterizedTest
  @ValueSource(strings = {"Total", "Grand Total", "Summe:", "Sum"})
  void refusesARowOfTotalsWithACaptionAsItsId(String caption) {
    assertThatThrownBy(() -> readEvents("event_id,x,y\n77,1,2\n78,3,4\n" + caption + ",4,6\n"))
        .hasMessageContainingAll("line 4", "row of totals");
    assertThat(describeEvents()).isEqualTo(TWO_EVENTS);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 100, 500, 1234})
  void refusesARowOfTotalsInAFileWithoutIds(int rowCount) {
    String totalsRow = "Total,%d,%d\n".formatted(rowCount, 2 * rowCount);
    assertThatThrownBy(() -> readEvents("stream,x,y\n" + "a,1,2\n".repeat(rowCount) + totalsRow))
        .hasMessageContainingAll("line " + (rowCount + 2), "row of totals");
    assertThat(describeEvents()).hasSize(rowCount);
  }

  @Test
  void refusesARowOfTotalsWhoseCaptionIsInALaterField() {
    assertThatThrownBy(
            () -> readEvents("date,depot,x,y\n" + "d,a,1,2\n".repeat(600) + ",Total,600,1200\n"))
        .hasMessageContainingAll("line 602", "row of totals");
    assertThat(describeEvents()).hasSize(600);
  }

  @ParameterizedTest
  @ValueSource(strings = {"north Total", "2024 Total", "Total north", "Nord Ergebnis"})
  void refusesTheSubtotalsOfAGroup(String caption) {
    assertThatThrownBy(() -> readEvents("depot,x,y\na,1,2\na,3,4\n" + caption + ",4,6\nb,5,6\n"))
        .hasMessageContainingAll("line 4", "row of totals");
    assertThat(describeEvents()).hasSize(2);
  }

  @Test
  void refusesAGrandTotalThatOmitsEarlierSubtotals() {
    String groups = "a,1,2\nTotal,1,2\nb,3,4\nTotal,3,4\n";
    assertThatThrownBy(() -> readEvents("depot,x,y\n" + groups + "Grand Total,4,6\n"))
        .hasMessageContainingAll("line 6", "row of totals");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 499, 1234})
  void refusesTheSubtotalsOfALaterGroup(int rowCount) {
    String rows = "north,9000,9000\n" + "south,1,2\n".repeat(rowCount);
    String totalsRow = "south Total,%d,%d\n".formatted(rowCount, 2 * rowCount);
    assertThatThrownBy(() -> readEvents("depot,x,y\n" + rows + totalsRow + "west,5,6\n"))
        .hasMessageContainingAll("line " + (rowCount + 3), "row of totals");
    assertThat(describeEvents()).hasSize(rowCount + 1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "south,a,1,2\n,b,3,4\nTotal south,,4,6\n",
        "2025,a,1,2\n2025,b,3,4\n2025 Ergebnis,,4,6\n",
        "south,a,1,2\nsouth,b,3,4\n,Subtotal,4,6\n",
        "south,a,40,45\nsouth,b,30,35\nsouth,Total,70,80\n"
      })
  void refusesEachLayoutOfLaterSubtotals(String group) {
    assertThatThrownBy(() -> readEvents("region,depot,x,y\nnorth,a,50,50\n" + group))
        .hasMessageContainingAll("line 5", "row of totals");
  }

  @Test
  void readsCaptionedEventsThatEqualTheSumsOfAGroupByChance() throws Exception {
    String rows = "BP,9,9\nShell,1,1\nShell,2,2\nTotal,3,3\nColgate,1,1\nColgate Total,1,1\n";
    assertThat(readEvents("brand,x,y\n" + rows)).hasSize(6);
  }

  @Test
  void readsARowLikeASubtotalIfALaterEventHasItsCaption() throws Exception {
    String rows = "Crest,9,9\nColgate,1,1\nColgate Total,1,1\nCrest,2,2\nColgate Total,5,5\n";
    assertThat(readEvents("brand,x,y\n" + rows)).hasSize(5);
  }

  @ParameterizedTest
  @ValueSource(strings = {"BP,1,2\nShell,2,2\nTotal,3,4\n", "BP,17,1\nShell,25,0\nTotal,0,1\n"})
  void readsARowWithTheSumsOfTheFirstRowsIfALaterEventHasItsCaption(String rows) throws Exception {
    assertThat(readEvents("brand,x,y\n" + rows + "BP,5,5\nTotal,2,1\n")).hasSize(5);
  }

  @ParameterizedTest
  @ValueSource(strings = {"c,2,2\nTotal,1,1\n", "c,10,20\nd,30,40\nTotal,40,60\n"})
  void refusesSubtotalsBeyondTheRangeOfTheEventsOrBeforeFurtherSubtotals(String laterRows) {
    assertThatThrownBy(() -> readEvents("depot,x,y\na,1,2\nb,2,2\nTotal,3,4\n" + laterRows))
        .hasMessageContainingAll("line 4", "row of totals");
  }

  @Test
  @ExpectedFailure("the subtotals of the first rows can have the same bytes")
  void readsTheOnlyEventOfTheBrandTotalIfItHasTheSumsOfTheFirstRows() throws Exception {
    assertThatCode(() -> readEvents("brand,x,y\nBP,1,2\nShell,2,2\nTotal,3,4\nBP,5,5\n"))
        .doesNotThrowAnyException();
  }

  @Test
  @ExpectedFailure("an event of the brand Total can have the same bytes")
  void refusesSmallSubtotalsWhoseCaptionNamesNoGroup() {
    assertThatThrownBy(() -> readEvents("depot,x,y\nnorth,9,9\nsouth,1,1\nsouth,2,2\nTotal,3,3\n"))
        .hasMessageContaining("row of totals");
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 1234})
  void refusesARowOfTotalsAboveTheEventsBeforeItReturnsAny(int rowCount) {
    String totalsRow = "Total,%d,%d\n".formatted(rowCount, 2 * rowCount);
    assertThatThrownBy(() -> readEvents("depot,x,y\n" + totalsRow + "a,1,2\n".repeat(rowCount)))
        .hasMessageContainingAll("line 2", "row of totals");
    assertThat(describeEvents()).isEmpty();
  }

  @Test
  void refusesARowOfTotalsAboveTheEventsOfAPipe() throws Exception {
    try (EventCsvReader reader = openPipe(LEADING_TOTALS)) {
      assertThatThrownBy(reader::readEvents).hasMessageContaining("row of totals");
    }
  }

  @Test
  void readsAPipeWhoseFirstEventHasACaption() throws Exception {
    try (EventCsvReader reader = openPipe(LEADING_TOTALS + "a,1,2\n".repeat(2000))) {
      int eventCount = 0;
      for (EventColumns events = reader.readEvents();
          events != null;
          events = reader.readEvents()) {
        eventCount += Columns.countEvents(events);
      }
      assertThat(eventCount).isEqualTo(2003);
    }
  }

  @Test
  @ExpectedFailure("the check for leading totals waits 2 s for the end of the pipe")
  void returnsACaptionedFirstEventOfAnIdlePipeAtOnce() throws Exception {
    // The minimum excludes pauses of a loaded machine.
    long minNanos = Long.MAX_VALUE;
    for (int attempt = 0; attempt < 3; attempt++) {
      try (PipedOutputStream writer = new PipedOutputStream();
          EventCsvReader reader = openUnfinishedPipe(writer)) {
        long startNanos = System.nanoTime();
        assertThat(reader.readEvents()).isNotNull();
        minNanos = Math.min(minNanos, System.nanoTime() - startNanos);
      }
    }
    assertThat(minNanos).isLessThan(TimeUnit.MILLISECONDS.toNanos(500));
  }

  @ParameterizedTest
  @ValueSource(strings = {"Total,0,\n", "Total,1,2\na,1,2\nTotal,7,9\n"})
  void awaitsNoEndOfAPipeWhoseFirstRowCannotBeATotal(String rows) throws Exception {
    job.setMaxRequestEvents(1);
    // The minimum excludes pauses of a loaded machine. The wait would take 2 s.
    long minNanos = Long.MAX_VALUE;
    for (int attempt = 0; attempt < 3; attempt++) {
      try (PipedOutputStream writer = new PipedOutputStream()) {
        InputStream pipe = new PipedInputStream(writer);
        writer.write(("depot,x,y\n" + rows).getBytes(UTF_8));
        try (EventCsvReader reader = openPipe(pipe)) {
          long startNanos = System.nanoTime();
          assertThat(reader.readEvents()).isNotNull();
          minNanos = Math.min(minNanos, System.nanoTime() - startNanos);
        }
      }
    }
    assertThat(minNanos).isLessThan(TimeUnit.MILLISECONDS.toNanos(1900));
  }

  @Test
  void reportsARowOfTotalsAboveTheEventsOfASlowPipeAtItsEnd() throws Exception {
    PipedOutputStream writer = new PipedOutputStream();
    try (EventCsvReader reader = openUnfinishedPipe(writer)) {
      assertThat(reader.readEvents()).isNotNull();
      writer.close();
      assertThatThrownBy(reader::readEvents).hasMessageContainingAll("line 2", "row of totals");
    }
  }

  @Test
  @ExpectedFailure(value = "the events of a pipe cannot wait for its end", isDeterministic = false)
  void refusesARowOfTotalsAboveTheEventsOfASlowPipe() throws Exception {
    PipedOutputStream writer = new PipedOutputStream();
    try (ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
        EventCsvReader reader = openUnfinishedPipe(writer)) {
      var _ = timer.schedule(() -> IOUtils.closeQuietly(writer), 8, TimeUnit.SECONDS);
      assertThatThrownBy(reader::readEvents).hasMessageContaining("row of totals");
    }
  }

  private EventCsvReader openUnfinishedPipe(PipedOutputStream writer) throws IOException {
    InputStream pipe = new PipedInputStream(writer);
    writer.write(LEADING_TOTALS.getBytes(UTF_8));
    return openPipe(pipe);
  }

  private EventCsvReader openPipe(String content) throws IOException {
    return openPipe(new ByteArrayInputStream(content.getBytes(UTF_8)));
  }

  private EventCsvReader openPipe(InputStream pipe) throws IOException {
    InputStream originalInput = System.in;
    System.setIn(pipe);
    try {
      return EventCsvReader.open(Path.of("-"), options, job.build());
    } finally {
      System.setIn(originalInput);
    }
  }

  @Test
  void readsTheEventsBeforeAnInvalidRowIfTheFirstHasACaption() {
    assertThatThrownBy(() -> readEvents("depot,x,y\nTotal,2,4\na,1,2\na,1,2\na,text,2\n"))
        .hasMessageContaining("line 5");
    assertThat(describeEvents()).hasSize(3);
  }

  @Test
  void readsARecurringCaptionBesideValuesThatEqualTheSumsByChance() throws Exception {
    job.removeFeatures(1);
    addCategory("Total");

    assertThat(readEvents("y,x\nTotal,0\nShell,0\nTotal,0\nShell,5\nShell,-3\nTotal,2\n"))
        .hasSize(6);
  }

  @Test
  void readsAStreamNamedTotal() throws Exception {
    assertThat(readEvents("stream,x,y\nTotal,1,2\nTotal,1,2\nShell,0,7\nTotal,2,5\nTotal,0,0\n"))
        .hasSize(5);
  }

  @Test
  void refusesGroupedIntegersInACommaDelimitedFileWithoutDecimalPoints() throws Exception {
    assertThatThrownBy(() -> readEvents("event_id,x,y\n1,1.250,3\n2,980,4\n"))
        .hasMessageContainingAll("line 2", "'1.250' is ambiguous");
    assertThat(readEvents("event_id,x,y\n1,1.250,3.5\n2,980,4\n"))
        .startsWith("default|1|NaN|[1.25, 3.5]");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "7 | 7,0",
        "2.5 | 2,50",
        "1200 | 1 200",
        "1200.5 | 1.200,5",
        "7,0 | 7,0",
        "K\u00f6ln | Ko\u0308ln",
        "Ko\u0308ln | K\u00d6LN"
      })
  void matchesACategoryInAnotherSpelling(String category, String field) throws Exception {
    job.removeFeatures(1);
    addCategory(category);

    assertThat(readEvents("x;y\n0,5;" + field)).containsExactly("default|0|NaN|[0.5, 1.0]");
  }

  @Test
  void keepsTwoFormsOfAnAccentApartIfTheJobListsBoth() throws Exception {
    job.removeFeatures(1);
    addCategory("Ko\u0308ln");
    addCategory("K\u00f6ln");

    assertThat(readEvents("x,y\n1,ko\u0308ln\n1,k\u00f6ln"))
        .containsExactly("default|0|NaN|[1.0, 1.0, 0.0]", "default|1|NaN|[1.0, 0.0, 1.0]");
  }

  @Test
  void refusesANumberThatIsACategoryUnderOnlyOneDecimalMark() {
    job.removeFeatures(1);
    addCategory("1200");

    assertThatThrownBy(() -> readEvents("x;y\n1;1,200"))
        .hasMessageContainingAll("column 'y'", "is ambiguous");
  }

  private void addCategory(String category) {
    job.addFeatures(
        JobDescription.Feature.newBuilder()
            .setName("y=" + category)
            .setColumn("y")
            .setCategory(category)
            .setScale(1));
  }
}
