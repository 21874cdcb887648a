package io.ecstream.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.ecstream.protocol.v1.EventColumns;
import io.ecstream.protocol.v1.JobDescription;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TextHashTest {
  private static final int ROW_COUNT = 40;

  private final EventValidator validator =
      new EventValidator(
          JobDescription.newBuilder()
              .setMaxRequestEvents(ROW_COUNT)
              .addFeatures(JobDescription.Feature.newBuilder().setName("x").setScale(1))
              .addFeatures(
                  JobDescription.Feature.newBuilder().setName("hour").setScale(1).setIsHashed(true))
              .build());

  @ParameterizedTest
  @CsvSource({
    "ACME, 1100372596618",
    "2024-05-31, 1101436762532",
    "Z\u00fcrich, 1103052384574",
    "7, 1101302549122",
    "'', NaN"
  })
  void givesTheDocumentedValues(String text, double expected) {
    assertThat(Double.valueOf(TextHash.hashText(text))).isEqualTo(Double.valueOf(expected));
  }

  @Test
  void refusesTextWithoutAHash() {
    assertThatThrownBy(() -> TextHash.hashText("a".repeat(1025)))
        .hasMessageContaining("1025 bytes");
    assertThatThrownBy(() -> TextHash.hashText("\ud800")).hasMessageContaining("no UTF-8");
  }

  /** A client that does not know hashed columns sends the hour 7 as a number. */
  @ParameterizedTest
  @ValueSource(doubles = {7, 0, 0x1p40 + 0.5, 0x1p40 + 0x1p32, -0x1p40})
  void refusesAnotherNumberInEveryEncoding(double value) {
    validator.validateEvents(createEvents(Double.NaN));
    validator.validatePackedEvents(EventPacker.packEvents(createEvents(Double.NaN)));

    String expected = "feature 'hour' is hashed";
    assertThatThrownBy(() -> validator.validateEvents(createEvents(value)))
        .hasMessageContainingAll("event 30", expected);
    assertThatThrownBy(
            () -> validator.validatePackedEvents(EventPacker.packEvents(createEvents(value))))
        .hasMessageContainingAll("event 30", expected);
    assertThatThrownBy(() -> validator.validateEvent("s", 1, 0, 1, new double[] {1, value}))
        .hasMessageContaining(expected);
  }

  private static EventColumns createEvents(double valueOfRow30) {
    ByteBuffer features =
        ByteBuffer.allocate(ROW_COUNT * 2 * Double.BYTES).order(ByteOrder.LITTLE_ENDIAN);
    for (int row = 0; row < ROW_COUNT; row++) {
      features.putDouble(row).putDouble(row == 30 ? valueOfRow30 : TextHash.hashText("h" + row));
    }
    return EventColumns.newBuilder()
        .setStreamLengths(ByteString.copyFrom(new byte[ROW_COUNT * Character.BYTES]))
        .setEventIds(ByteString.copyFrom(new byte[ROW_COUNT * Long.BYTES]))
        .setLabels(ByteString.copyFrom(new byte[ROW_COUNT * Double.BYTES]))
        .setFeatures(ByteString.copyFrom(features.flip()))
        .build();
  }
}
