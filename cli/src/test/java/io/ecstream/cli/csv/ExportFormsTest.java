package io.ecstream.cli.csv;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ecstream.protocol.Columns;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Valid exports that resemble damaged or ambiguous files. */
class ExportFormsTest extends CsvReaderFixture {
  @ParameterizedTest
  @ValueSource(strings = {"x,y\n", "x,y\r\n", "\ufeff\"x\",\"y\"\n"})
  void skipsTheEmptyRowsBeforeARepeatedHeader(String header) throws Exception {
    job.setMaxRequestEvents(2);

    assertThat(readEvents(header + "1,2\n,\n,\n" + header + ",\n3,4\n,\n" + header.strip()))
        .containsExactly(
            "default|0|NaN|[1.0, 2.0]", "default|1|NaN|[NaN, NaN]", "default|2|NaN|[3.0, 4.0]");
  }

  @Test
  void readsASingleNulInAnUnusedColumn() throws Exception {
    assertThat(readEvents("note,x,y\n\0,1,2\n\"a\0\",3,4\n"))
        .containsExactly("default|0|NaN|[1.0, 2.0]", "default|1|NaN|[3.0, 4.0]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"a,2,0,1,71\0", "a,2,\0,3,4\n", "a,\0,0,3,4\n", "a\0,2,0,3,4\n", ",,,,\0\n", "\0"})
  void refusesASingleNulInAUsedColumn(String row) {
    assertThatThrownBy(() -> readEvents(HEADER + "a,1,0,1,2\n" + row))
        .hasMessageContainingAll("line 3", "NUL", "remove");
    assertThat(describeEvents()).containsExactly("a|1|0.0|[1.0, 2.0]");
  }

  @Test
  void findsTheDecimalPointAfterASampleThatSuggestsGroupedIntegers() throws Exception {
    assertThat(readEvents("x,y\n999,0\n" + "1.250,0\n".repeat(1200) + "0.512,0\n"))
        .hasSize(1202)
        .startsWith("default|0|NaN|[999.0, 0.0]", "default|1|NaN|[1.25, 0.0]");
  }

  @Test
  void namesTheRemedyForATitleThatResemblesAnEvent() {
    assertThatThrownBy(() -> readEvents("max,3,4\nevent_id,x,y\n1,3,4\n"))
        .hasMessageContainingAll("line 1", "remove a title");
  }

  @Test
  void namesTheRemedyForAQuotedTextThatResemblesRows() {
    assertThatThrownBy(() -> readEvents("x,y,note\n1,2,\"called\nyes, no, later\"\n"))
        .hasMessageContainingAll("line 2", "remove its line breaks");
  }

  @ParameterizedTest
  @ValueSource(strings = {"\"\"\n", "\u00a0\n", "\" \",\"\u00a0\"\n", "\"\""})
  void skipsTheEmptyRowsBeforeABlankLastLine(String line) throws Exception {
    assertThat(readEvents("x,y\n1,2\n,\n,\n" + line)).containsExactly("default|0|NaN|[1.0, 2.0]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"\",\",,\n", "\"\"\"\",,\n"})
  void readsARowWhoseOnlyTextIsADelimiterOrAQuote(String row) throws Exception {
    assertThat(readEvents("note,x,y\n,,\n" + row)).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"\" \" \n", "\"\" \"\""})
  void namesTheLineOfAMalformedRowWithoutText(String row) {
    assertThatThrownBy(() -> readEvents("x,y\n1,2\n3,4\n" + row))
        .isInstanceOf(CsvException.class)
        .hasMessageContainingAll("line 4", "malformed CSV");
    assertThat(describeEvents()).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"depot,x", "Total,4,6\n", "a,text,1\n"})
  void returnsNoEmptyRowDirectlyBeforeAnInvalidOne(String invalidRow) {
    for (int blockSize : new int[] {1, 2, 500}) {
      job.setMaxRequestEvents(blockSize);
      blocks.clear();

      assertThatThrownBy(() -> readEvents("depot,x,y\na,1,2\n,,\nb,3,4\n,,\n,,\n,,\n" + invalidRow))
          .hasMessageContaining("line 8");
      assertThat(describeEvents()).hasSize(3).endsWith("default|2|NaN|[3.0, 4.0]");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"event_id,x,y\n", "\ufeff\"event_id\",x,y\r\n", "\"\",\"\",\"\"\n"})
  void countsNoSkippedLineInTheSizeOfABlock(String line) throws Exception {
    job.setMaxRequestEvents(2);
    readEvents("event_id,x,y\n1,1,1\n" + line + "2,2,2\n" + line + "3,3,3\n4,4,4\n");

    assertThat(blocks).extracting(Columns::countEvents).containsExactly(2, 2);
  }
}
