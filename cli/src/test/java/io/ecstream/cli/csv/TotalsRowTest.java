package io.ecstream.cli.csv;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ecstream.protocol.Columns;
import io.ecstream.protocol.v1.EventColumns;
import io.ecstream.protocol.v1.JobDescription;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.io.PipedInputStream;
import java.io.PipedOutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A row of totals is refused with its line, and only the rows before it are returned. */
class TotalsRowTest extends CsvReaderFixture {
  private static final Path STANDARD_INPUT = Path.of("-");

  private final InputStream originalInput = System.in;

  @AfterEach
  void restoreStandardInput() {
    System.setIn(originalInput);
  }

  @ParameterizedTest
  @ValueSource(strings = {"Total", "Grand Total", "Summe:", "Sum", "north Total", "Total 2024"})
  void refusesACaptionAsTheId(String caption) {
    assertRefusal("event_id,x,y\n77,1,2\n78,3,4\n" + caption + ",1,1\n79,1,1\n", 4, 2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"Total,,3,3", ",Subtotal,1,1", "d, total ,,", "d,Total,20,avg"})
  void refusesACaptionInAnyFieldOfARowWithoutAnId(String row) {
    assertRefusal("date,depot,x,y\nd,a,9,9\nd,b,1,1\nd,b,2,2\n" + row + "\nd,c,1,1\n", 5, 3);
  }

  @Test
  void readsACaptionInAnotherFieldOfARowWithAnId() throws Exception {
    assertThat(readEvents("event_id,brand,x,y\n1,BP,1,2\n2,Shell,2,2\n3,Total,3,4\n")).hasSize(3);
  }

  @Test
  void readsCaptionsAndSumsOnRequest() throws Exception {
    options.hasNoTotalsRows = true;

    assertThat(readEvents("brand,x,y\n" + "Total,1,2\n".repeat(20) + "BP,20,40\n")).hasSize(21);
    assertThat(readEvents("event_id,x,y\nTotal,1,2\n")).hasSize(22);
    assertThatThrownBy(() -> readEvents("event_id,x,y\n,1,2\n"))
        .hasMessageContaining("no event_id");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "south,a,40,2\nsouth,b,30,4\nsouth Total,,70,3\n",
        "south,a,40,2\n,b,30,4\nTotal south,,70,6\n",
        "2025,a,40,2\n2025,b,30,4\n,Total 2025,70,6\n"
      })
  void refusesTheSubtotalOfANamedGroup(String group) {
    for (int blockSize : new int[] {1, 2, 500}) {
      job.setMaxRequestEvents(blockSize);
      assertRefusal("region,depot,x,y\nnorth,a,50,50\n" + group + "west,a,1,1\n", 5, 3);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "BP,1,2\nShell,2,2\nTotal Quality Logistics,3,4\n",
        "Crest,9,9\nColgate,1,1\nColgate Total,1,1\n",
        "Colgate,1,1\nColgate,2,2\nColgate Total,5,5\n"
      })
  void readsANameThatContainsACaption(String rows) throws Exception {
    assertThat(readEvents("brand,x,y\n" + rows)).hasSize(3);
  }

  @ParameterizedTest
  @CsvSource({"depot, 9", "depot, 499", "depot, 500", "depot, 1234", "event_id, 500"})
  void refusesAnUncaptionedSumInTheFirstOrLastRow(String firstColumn, int rowCount) {
    String header = firstColumn + ",x,y\n";
    String rows = "7,-1.5,2\n".repeat(rowCount);
    String totalsRow = "8,%s,2\n".formatted(-1.5 * rowCount * 1.0009);

    assertRefusal(header + rows + totalsRow + ",,\n", rowCount + 2, rowCount);
    assertRefusal(header + rows + totalsRow + "Exported on 3 May\n", rowCount + 2, rowCount);
    assertRefusal(header + totalsRow + rows, 2, 0);
  }

  @Test
  void refusesTheSumOfTheLabels() {
    job.setLoss(JobDescription.Loss.LOSS_SQUARED);

    assertRefusal("label,x,y\n" + "5,1,2\n".repeat(20) + "100,1,2\n", 22, 20);
  }

  @Test
  void readsAFileInDescendingOrder() throws Exception {
    assertThat(readEvents("x,y\n5000,1\n" + "1,1\n".repeat(2000))).hasSize(2001);
  }

  @Test
  void readsASparseCountThatEqualsTheSumOfTheOthers() throws Exception {
    assertThat(readEvents("x,y\n" + "0,5\n".repeat(20) + "1,5\n1,5\n2,5\n")).hasSize(23);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 21, 500})
  void refusesTheSumOfOneColumnOnlyAmongTheLastFiveRows(int blockSize) throws Exception {
    job.setMaxRequestEvents(blockSize);
    String content = "x,y\n" + "1,2\n".repeat(20) + "20,2\n,\n";

    assertRefusal(content + "1,2\n", 22, 20);
    assertRefusal(content + "1,2\n".repeat(4), 22, 20);
    assertRefusal(content + "1,2\nExported on 3 May\n", 22, 20);
    blocks.clear();
    assertThat(readEvents(content + "1,2\n".repeat(5))).hasSize(27);
  }

  @Test
  void refusesTheSumsOfTwoColumnsInAnyRow() {
    assertRefusal("x,y\n" + "1,1\n1,3\n".repeat(10) + "20,40\n" + "1,2\n".repeat(20), 22, 20);
  }

  @ParameterizedTest
  @ValueSource(strings = {"1,250\n2,500\n", "1,248\n2,502\n"})
  void countsTheSumsOfProportionalColumnsAsOne(String rows) throws Exception {
    String content = "x,y\n" + rows.repeat(5) + "15,3750\n";

    assertThat(readEvents(content + rows.repeat(5))).hasSize(21);
    assertRefusal(content, 12, 10);
  }

  @Test
  void refusesTheUncaptionedTotalOfAPipeOnlyWithTheSumsOfTwoColumns() throws Exception {
    String content = "x,y\n" + "1,1\n1,3\n".repeat(10);
    System.setIn(new ByteArrayInputStream((content + "20,2\n").getBytes(UTF_8)));
    assertThat(readEvents(STANDARD_INPUT)).hasSize(21);

    System.setIn(new ByteArrayInputStream((content + "20,40\n").getBytes(UTF_8)));
    assertThatThrownBy(() -> readEvents(STANDARD_INPUT))
        .hasMessageContainingAll("line 22", "row of totals");
  }

  @Test
  void decidesOnEachRowOfAPipeThatStaysOpen() throws Exception {
    try (PipedOutputStream writer = new PipedOutputStream()) {
      System.setIn(new PipedInputStream(writer));
      writer.write("depot,x,y\nnorth Total,2,4\n".getBytes(UTF_8));
      try (EventCsvReader reader = EventCsvReader.open(STANDARD_INPUT, options, job.build())) {
        assertThat(Columns.countEvents(Objects.requireNonNull(reader.readEvents()))).isOne();

        writer.write("Total,1,1\n".getBytes(UTF_8));
        assertThatThrownBy(reader::readEvents).hasMessageContainingAll("line 3", "row of totals");
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"'Total,10,20\n', ''", "',10,20\n', ''", "'', ',10,20\n'"})
  void readsARowOfTotalsThatIsCommitted(String firstRow, String lastRow) throws Exception {
    String content = "depot,x,y\n" + firstRow + "a,1,2\n".repeat(10) + lastRow;
    Path file = Files.writeString(directory.resolve("sent.csv"), content);
    try (EventCsvReader reader = EventCsvReader.open(file, options, job.build())) {
      reader.setCommittedPrefix(new CommittedPrefix(lastRow.isEmpty() ? 1 : 11, 0));
      EventColumns events = Objects.requireNonNull(reader.readEvents());

      assertThat(Columns.countEvents(events)).isEqualTo(11);
      assertThat(reader.readEvents()).isNull();
    }
  }

  private void assertRefusal(String content, int line, int returnedEventCount) {
    blocks.clear();
    assertThatThrownBy(() -> readEvents(content))
        .hasMessageContainingAll("line " + line, "row of totals", "--no-totals-rows");
    assertThat(describeEvents()).hasSize(returnedEventCount);
  }
}
