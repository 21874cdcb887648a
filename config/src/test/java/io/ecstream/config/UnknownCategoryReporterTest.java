package io.ecstream.config;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.ecstream.config.fields.FeatureColumn;
import io.ecstream.config.fields.UnknownCategoryReporter;
import io.ecstream.core.numeric.LittleEndian;
import io.ecstream.protocol.v1.EventColumns;
import io.ecstream.protocol.v1.JobDescription;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;

class UnknownCategoryReporterTest {
  private static final JobDescription JOB =
      JobDescriptions.describeJob(
          JobFile.parseText("features: [{name: x}, {name: carrier, categories: [A, B]}]"));

  private final List<String> warnings = new ArrayList<>();
  private final UnknownCategoryReporter reporter = new UnknownCategoryReporter(JOB, warnings::add);

  @Test
  void reportsARiseOfTheShareOnce() {
    addEvents(5000, row -> row % 20 == 0 ? "NEW" : "B");
    assertThat(warnings).isEmpty();

    addEvents(5000, row -> row % 10 == 0 ? "A" : "NEW");
    reporter.finishInput();
    assertThat(warnings)
        .singleElement()
        .asString()
        .startsWith("90% of the last 1,000 values of 'carrier'");
  }

  @Test
  void reportsOnAShortInputAndIgnoresMissingValues() {
    addEvents(30, row -> List.of("A", "NEW", "").get(row % 3));
    reporter.finishInput();

    assertThat(warnings).singleElement().asString().startsWith("50% of the last 20 values");
  }

  private void addEvents(int eventCount, IntFunction<String> selectCarrier) {
    FeatureColumn carrier = FeatureColumn.listColumns(JOB).getLast();
    for (int row = 0; row < eventCount; row++) {
      double[] features = new double[JOB.getFeaturesCount()];
      carrier.encodeText(selectCarrier.apply(row), features);
      ByteBuffer bytes = LittleEndian.allocateBytes(features.length * Double.BYTES);
      Arrays.stream(features).forEach(bytes::putDouble);
      reporter.addEvents(
          EventColumns.newBuilder()
              .setEventIds(ByteString.copyFrom(new byte[Long.BYTES]))
              .setFeatures(ByteString.copyFrom(bytes.flip()))
              .build());
    }
  }
}
