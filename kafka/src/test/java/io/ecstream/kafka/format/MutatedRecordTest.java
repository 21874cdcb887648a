package io.ecstream.kafka.format;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16BE;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.ecstream.client.EventColumnsBuilder;
import io.ecstream.protocol.InvalidEventException;
import java.nio.charset.Charset;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Only an {@link InvalidEventException} sends a record to the dead-letter topic. */
class MutatedRecordTest {
  private static final String EVENT =
      "{\"stream\":\"s\",\"event_id\":17,\"label\":1,\"sample_weight\":2,\"x\":-1.5e3,\"y\":null}";
  private static final List<String> VALUES =
      List.of(
          EVENT,
          "{\"event_id\":\"a\",\"x\":\"7\",\"y\":2,\"z\":[{}]}",
          "{\"schema\":{},\"payload\":" + EVENT + "}");
  private static final List<String> KEYS = List.of("key", "{\"schema\":null,\"payload\":\"k\"}");
  private static final List<String> TOKENS =
      List.of(
          "",
          "-INF",
          "+INF",
          "INF",
          "NaN",
          "-Infinity",
          "1e99999999999",
          "9".repeat(2000),
          "\\ud800",
          "\\u0000",
          "\\",
          "\"",
          "{",
          "}",
          "[",
          "]",
          ":",
          ",",
          "-",
          ".",
          "e",
          "0",
          "null",
          "true",
          "\0",
          "\u00ff",
          "\u00ed\u00a0\u0080",
          "\u00ef\u00bb\u00bf",
          "[".repeat(2000));
  private static final List<Charset> CHARSETS =
      List.of(ISO_8859_1, ISO_8859_1, ISO_8859_1, UTF_8, UTF_16LE, UTF_16BE);

  private final EventDecoder decoder = RecordFormatTest.createDecoder(false);

  @ParameterizedTest
  @ValueSource(strings = {"-INF", "+INF", "-Infinity", "Infinity"})
  void refusesAnInfiniteFeature(String token) {
    byte[] value = EVENT.replace("-1.5e3", token).getBytes(UTF_8);

    assertThatThrownBy(() -> decoder.decodeEvent(null, value))
        .isInstanceOf(InvalidEventException.class)
        .hasMessageContaining("'x'");
  }

  @Test
  void decodesOrRefusesEveryMutatedRecord() {
    Random random = new Random(1);
    int validCount = 0;
    for (int index = 0; index < 100_000; index++) {
      byte[] key = mutateText(pickElement(KEYS, random), random);
      byte[] value = mutateText(pickElement(VALUES, random), random);

      Throwable failure =
          catchThrowable(() -> new EventColumnsBuilder().addEvent(decoder.decodeEvent(key, value)));

      if (failure == null) {
        validCount++;
      } else {
        assertThat(failure)
            .as("key %s, value %s", new String(key, UTF_8), new String(value, UTF_8))
            .isInstanceOf(InvalidEventException.class);
      }
    }
    assertThat(validCount).isGreaterThan(1000);
  }

  private static byte[] mutateText(String text, Random random) {
    StringBuilder mutated = new StringBuilder(text);
    for (int count = random.nextInt(3); count > 0; count--) {
      int start = random.nextInt(mutated.length() + 1);
      mutated.replace(start, start + random.nextInt(7), pickElement(TOKENS, random));
    }
    return mutated.toString().getBytes(pickElement(CHARSETS, random));
  }

  private static <T> T pickElement(List<T> elements, Random random) {
    return elements.get(random.nextInt(elements.size()));
  }
}
