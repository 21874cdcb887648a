package io.ecstream.cli.csv;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A quoted line break is part of its field. */
class QuotedLineBreakTest extends CsvReaderFixture {
  @ParameterizedTest
  @ValueSource(strings = {"ACME\r", "AC\rME", "ACME\r\n", "ACME\n"})
  void endsARowAtTheLineFeedAfterAQuotedLineBreak(String stream) throws Exception {
    assertThat(readEvents("event_id,x,y,stream\n1,1,2,\"%s\"\n2,3,4,b\n".formatted(stream)))
        .containsExactly(stream + "|1|NaN|[1.0, 2.0]", "b|2|NaN|[3.0, 4.0]");
  }
}
