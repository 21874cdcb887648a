package io.ecstream.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.ecstream.protocol.v1.EventColumns;
import io.ecstream.protocol.v1.JobDescription;
import org.junit.jupiter.api.Test;

class EventValidatorTest {
  private static final JobDescription JOB =
      JobDescription.newBuilder()
          .addFeatures(JobDescription.Feature.newBuilder().setName("wide").setScale(1))
          .addFeatures(JobDescription.Feature.newBuilder().setName("narrow").setScale(1e-300))
          .setMaxRequestEvents(3)
          .build();

  private final EventValidator validator = new EventValidator(JOB);
  private final EventColumns.Builder events = TestColumns.createEvents("a", "b").toBuilder();

  @Test
  void acceptsMissingAndExtremeValuesThatStandardizeFinitely() {
    events.setFeatures(
        TestColumns.packDoubles(Double.MAX_VALUE, Double.NaN, Double.MIN_VALUE, 1e8));

    validator.validateEvents(events.build());
  }

  @Test
  void namesTheEventAndFeatureThatOverflows() {
    events.setFeatures(TestColumns.packDoubles(0, 0, 0, 1e9));

    assertRejected(1, "event 1 (stream 'b', event_id 101): feature 'narrow' is 1.0E9");
  }

  @Test
  void checksLabelsByLoss() {
    events.setLabels(TestColumns.packDoubles(1, 0.5));
    EventValidator squared =
        new EventValidator(JOB.toBuilder().setLoss(JobDescription.Loss.LOSS_SQUARED).build());

    assertRejected(1, "label is 0.5");
    squared.validateEvents(events.build());
    events.setLabels(TestColumns.packDoubles(1, Double.NEGATIVE_INFINITY));
    assertThatThrownBy(() -> squared.validateEvents(events.build()))
        .hasMessageContaining("label is -Infinity");
  }

  @Test
  void rejectsSampleWeightsOutOfRange() {
    for (double weight : new double[] {-1, 1.1e6, Double.NaN}) {
      events.setSampleWeights(TestColumns.packDoubles(weight, 1));
      assertRejected(0, "sample_weight is " + weight);
    }
  }

  @Test
  void rejectsMalformedStreamNames() {
    events.setStreamNames(ByteString.copyFromUtf8("ö"));
    assertRejected(0, "not valid UTF-8");
    events.setStreamNames(ByteString.copyFrom(new byte[] {'a', (byte) 0xFF}));
    assertRejected(1, "not valid UTF-8");
    events.mergeFrom(TestColumns.createEvents("a", "b".repeat(1025)));
    assertRejected(1, "stream has 1025 bytes");
  }

  @Test
  void rejectsInconsistentColumnsAndEventCounts() {
    events.setFeatures(TestColumns.packDoubles(1, 2, 3));
    assertRejected(-1, "column features has 24 bytes, expected 32");
    events
        .mergeFrom(TestColumns.createEvents("a", "b"))
        .setStreamNames(ByteString.copyFromUtf8("abc"));
    assertRejected(-1, "stream_lengths adds up to 2");
    events.mergeFrom(TestColumns.createEvents("a", "b", "c", "d"));
    assertRejected(-1, "1 to 3 events, found 4");
    events.clear();
    assertRejected(-1, "found 0");
  }

  @Test
  void checksASingleEvent() {
    validator.validateEvent("a", 5, 1, 1, new double[2]);

    assertThatThrownBy(() -> validator.validateEvent("a", 5, 1, 1, new double[3]))
        .hasMessageContaining("event_id 5): features has 3 values, expected 2");
    assertThatThrownBy(() -> validator.validateEvent("\uD800", 5, 1, 1, new double[2]))
        .hasMessageContaining("no UTF-8 encoding");
    assertThatThrownBy(() -> validator.validateEvent("a", 5, 1, 1, new double[] {0, -1e9}))
        .hasMessageContaining("'narrow'");
  }

  private void assertRejected(int eventIndex, String message) {
    assertThatThrownBy(() -> validator.validateEvents(events.build()))
        .hasMessageContaining(message)
        .isInstanceOfSatisfying(
            InvalidEventException.class, e -> assertThat(e.getEventIndex()).isEqualTo(eventIndex));
  }
}
