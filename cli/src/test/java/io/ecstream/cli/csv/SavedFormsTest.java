package io.ecstream.cli.csv;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ecstream.protocol.Columns;
import io.ecstream.protocol.v1.JobDescription;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Forms that tools save, and damaged files, give the right events or a refusal with the line. */
class SavedFormsTest extends CsvReaderFixture {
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

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "7 | 0,5;7,0 | 1.0",
        "2.50 | 1;2,50 | 1.0",
        "2,5 | 1;2,5 | 1.0",
        "2.5 | 1;2,50 | 0.0"
      })
  void matchesAnExactCategoryWithADecimalComma(String category, String row, String expectedValue)
      throws Exception {
    job.removeFeatures(1);
    addCategory(category);
    job.getFeaturesBuilder(1).setIsExact(true);

    assertThat(readEvents("x;y\n" + row).getFirst()).endsWith(", " + expectedValue + "]");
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
