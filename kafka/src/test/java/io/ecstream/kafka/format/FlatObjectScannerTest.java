package io.ecstream.kafka.format;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.config.JobDescriptions;
import io.ecstream.config.JobFile;
import io.ecstream.config.fields.FieldNames;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Whatever the scanner accepts, Jackson must accept with the same values. */
class FlatObjectScannerTest {
  private static final List<String> RECORDS =
      """
      {"stream":"Köln","event_id":9223372036854775807,"label":true,"x":-0.125,"other":"a b"}
      {"stream":"","event_id":"S-1","label":false,"x":1.5E-7,"other":null}
      { "event_id" : -10, "other": 0e+1, "x": NaN, "label": null }
      {"event_id":1,"late":1.0,"x":2}
      {"event_id":1,"gate":"n","x":2}
      {"gate":1.0,"event_id":1}
      {"event_id":1,"gate":null}
      {"event_id":1,"late":"LATE","x":2}
      {"x":-0,"event_id":0,"Label":0.12345678901234567,"note":1}
      """
          .lines()
          .toList();

  private static final String INSERTED_BYTES = "{}[]\",:\\ \t\n\0+-.eE0019xnt\u00c3\u00ed\u00a0";

  private final Random random = new Random(1);
  private final FieldNames names =
      new FieldNames(
          List.of(
              RecordFormatTest.createJob("other").toBuilder()
                  .setLabelColumn("late")
                  .setNegativeLabel("1")
                  .setPositiveLabel("late")
                  .build(),
              JobDescriptions.describeJob(
                  JobFile.parseText(
                      "features: [{name: x}, {name: gate, categories: [n, 1, 'null']}]"))));
  private final FlatObjectScanner scanner = new FlatObjectScanner(names);

  @Test
  void agreesWithJacksonOnMutatedRecords() {
    int acceptedCount = 0;
    for (int round = 0; round < 50_000; round++) {
      byte[] original = RECORDS.get(random.nextInt(RECORDS.size())).getBytes(UTF_8);
      assertThat(compareWithJackson(original)).isTrue();
      StringBuilder mutated = new StringBuilder(new String(original, ISO_8859_1));
      for (int remaining = random.nextInt(1, 3); remaining > 0; remaining--) {
        int start = random.nextInt(mutated.length() + 1);
        char inserted = INSERTED_BYTES.charAt(random.nextInt(INSERTED_BYTES.length()));
        mutated.replace(
            start, start + random.nextInt(6), random.nextBoolean() ? "" + inserted : "");
      }
      acceptedCount += compareWithJackson(mutated.toString().getBytes(ISO_8859_1)) ? 1 : 0;
    }
    assertThat(acceptedCount).isBetween(5_000, 45_000);
  }

  @Test
  void roundsDecimalsCorrectly() {
    for (int round = 0; round < 50_000; round++) {
      String number =
          BigDecimal.valueOf(random.nextLong() >> random.nextInt(64), random.nextInt(20))
              .toPlainString();
      EventFields fields = scanner.scanObject(("{\"x\":" + number + "}").getBytes(UTF_8));

      assertThat(Objects.requireNonNull(fields).numbers[FieldNames.FIRST_FEATURE])
          .isEqualTo(Double.parseDouble(number));
    }
  }

  /** Returns whether the scanner accepts {@code value}. */
  private boolean compareWithJackson(byte[] value) {
    EventFields scanned = scanner.scanObject(value);
    if (scanned != null) {
      assertThat(listValues(scanned))
          .isEqualTo(
              listValues(
                  JsonFields.convertValues(
                      JsonFields.readValues(value), names, names.getFeatureEndIndex())));
    }
    return scanned != null;
  }

  private List<?> listValues(EventFields fields) {
    return Arrays.asList(
        fields.stream,
        fields.textId,
        fields.eventId,
        fields.presentFields,
        Arrays.toString(fields.numbers),
        Arrays.toString(fields.encodeFeatures(names)));
  }
}
