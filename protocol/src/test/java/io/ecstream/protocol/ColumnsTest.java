package io.ecstream.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.ecstream.protocol.v1.EventColumns;
import io.ecstream.protocol.v1.ResultBatch;
import java.util.List;
import org.junit.jupiter.api.Test;

class ColumnsTest {
  private final EventColumns events = TestColumns.createEvents("a", "", "Köln", "dd", "e");

  @Test
  void sliceHoldsTheRowsOfEveryColumn() {
    EventColumns slice = Columns.sliceEvents(events, 2, 2);

    assertThat(slice.getStreamNames().toStringUtf8()).isEqualTo("Kölndd");
    assertThat(Columns.viewColumn(slice.getEventIds()).getLong(0)).isEqualTo(102);
    assertThat(slice.getFeatures()).isEqualTo(TestColumns.packDoubles(2, -2, 3, -3));
    assertThat(slice.getSampleWeights().isEmpty()).isTrue();
  }

  @Test
  void concatenationInvertsSplitting() {
    List<EventColumns> slices = Columns.splitEvents(events, 2);

    assertThat(slices).map(Columns::countEvents).containsExactly(2, 2, 1);
    assertThat(Columns.concatenateEvents(slices)).isEqualTo(events);
  }

  @Test
  void concatenationFillsAbsentSampleWeights() {
    EventColumns weighted =
        TestColumns.createEvents("w").toBuilder()
            .setSampleWeights(TestColumns.packDoubles(7))
            .build();

    EventColumns joined =
        Columns.concatenateEvents(List.of(TestColumns.createEvents("a", "b"), weighted));

    assertThat(joined.getSampleWeights()).isEqualTo(TestColumns.packDoubles(1, 1, 7));
  }

  @Test
  void countsLabelsThatAreNotNaN() {
    ByteString labels = TestColumns.packDoubles(0, Double.NaN, 1, Double.NaN, 0);

    assertThat(Columns.countLabelled(events.toBuilder().setLabels(labels).build())).isEqualTo(3);
  }

  @Test
  void resultSliceDropsLeadingEvents() {
    ResultBatch batch =
        ResultBatch.newBuilder()
            .setFirstOffset(10)
            .setEvents(events.toBuilder().clearFeatures())
            .setPredictions(TestColumns.packDoubles(0, 1, 2, 3, 4))
            .build();

    ResultBatch slice = Columns.sliceResults(batch, 13);

    assertThat(slice.getFirstOffset()).isEqualTo(13);
    assertThat(slice.getPredictions()).isEqualTo(TestColumns.packDoubles(3, 4));
    assertThat(slice.getEvents().getStreamNames().toStringUtf8()).isEqualTo("dde");
    assertThat(Columns.sliceResults(batch, 4)).isEqualTo(batch);
  }
}
