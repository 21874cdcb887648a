package io.ecstream.cli.csv;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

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
}
