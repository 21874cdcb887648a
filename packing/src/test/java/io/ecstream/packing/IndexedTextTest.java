package io.ecstream.packing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class IndexedTextTest {
  private final IndexedTextEncoder encoder = new IndexedTextEncoder();
  private final IndexedTextDecoder decoder = new IndexedTextDecoder();
  private final SplittableRandom random = new SplittableRandom(1);

  /** The Python client's tests decode the same bytes. */
  @Test
  void aLaterColumnHasOnlyItsNewValues() {
    assertThat(formatBytes(indexValues(List.of("port-a", "port-bb", "port-a"))))
        .isEqualTo("0005706f72742d02020102616262000102");
    assertThat(formatBytes(indexValues(List.of("port-bb", "Köln"))))
        .isEqualTo("02054bc3b66c6e010000020102");
  }

  @Test
  void tenThousandSkewedValuesTakeUnderTwoBytesPerRow() {
    Supplier<String> drawName = () -> createName((int) Math.pow(10_000, random.nextDouble()), 12);
    int byteCount = 0;
    for (int count = 0; count < 1_000; count++) {
      byteCount = checkRoundTrip(Stream.generate(drawName).limit(500).toList());
    }

    assertThat(byteCount).isLessThan(2 * 500);
  }

  /** The values differ only in their last byte, or in their number of trailing zero bytes. */
  @Test
  void findsValuesOfEveryLengthWhateverPrefixTheirColumnHas() {
    List<String> values = new ArrayList<>();
    for (int length = 0; length <= 70; length++) {
      String prefix = "x".repeat(length);
      List<String> similarValues = List.of(prefix + "a", prefix + "b", prefix + "a\0", prefix);
      checkRoundTrip(similarValues.subList(0, 2));
      values.addAll(similarValues);
      checkRoundTrip(List.of(prefix + "a\0", prefix));
    }

    assertThat(checkRoundTrip(values)).isLessThan(2 * values.size());
  }

  /** The first fills the dictionary's entries several times, and the second its bytes. */
  @ParameterizedTest
  @CsvSource({"200000, 0, 1000", "3000, 1000, 100"})
  void aFullDictionaryStartsAgain(int valueCount, int paddingBytes, int rowCount) {
    Supplier<String> drawName = () -> createName(random.nextInt(valueCount), paddingBytes);
    for (int count = 0; count < 150; count++) {
      checkRoundTrip(Stream.generate(drawName).limit(rowCount).toList());
    }
  }

  /** The values fill the dictionary several times. */
  @Test
  void aColumnUnpacksWithinItsBoundAfterLaterOnesHaveRestartedTheDictionary() {
    Supplier<String> drawName = () -> createName(random.nextInt(3_000), 1_000);
    List<List<String>> valueLists =
        Stream.generate(() -> Stream.generate(drawName).limit(100).toList()).limit(150).toList();
    List<IndexedColumn> columns =
        valueLists.stream().map(values -> decoder.readColumn(indexValues(values), 100)).toList();

    for (int index = 0; index < columns.size(); index++) {
      TextColumn expected = createColumn(valueLists.get(index));
      assertThat(columns.get(index).unpackColumn()).isEqualTo(expected);
      assertThat(columns.get(index).getMaxUnpackedBytes())
          .isGreaterThanOrEqualTo(expected.lengths().remaining() + expected.bytes().remaining());
    }
  }

  @Test
  void aSmallOrHugeColumnIsNotIndexedAndLeavesTheDictionaryUnchanged() {
    List<String> small = Stream.generate(() -> "depot").limit(100).toList();
    List<String> huge =
        Stream.generate(() -> createName(random.nextInt(1 << 30), 1_000)).limit(600).toList();
    checkRoundTrip(List.of("first", "second"));

    for (List<String> values : List.of(small, huge)) {
      ByteBuffer packed = TextColumnCodec.packColumn(createColumn(values));
      assertThat(encoder.indexColumn(packed, values.size())).isEmpty();
    }
    checkRoundTrip(List.of("second", "", "third"));
  }

  @Test
  void aMissingColumnIsAnError() {
    indexValues(List.of("first", "second"));
    ByteBuffer later = indexValues(List.of("second", "third"));

    assertThatIllegalArgumentException()
        .isThrownBy(() -> decoder.readColumn(later, 2))
        .withMessageContaining("the kept entry count is 2, expected 0");
  }

  private int checkRoundTrip(List<String> values) {
    ByteBuffer indexed = indexValues(values);
    assertThat(decoder.readColumn(indexed, values.size()).unpackColumn())
        .isEqualTo(createColumn(values));
    return indexed.remaining();
  }

  private ByteBuffer indexValues(List<String> values) {
    ByteBuffer packed = TextColumnCodec.packColumn(createColumn(values));
    return encoder.indexColumn(packed, values.size()).orElseThrow();
  }

  private static String createName(int number, int paddingBytes) {
    return number + "x".repeat(paddingBytes);
  }

  private static String formatBytes(ByteBuffer bytes) {
    byte[] copy = new byte[bytes.remaining()];
    bytes.get(copy);
    return HexFormat.of().formatHex(copy);
  }

  private static TextColumn createColumn(List<String> values) {
    ByteBuffer lengths = ByteBuffer.allocate(2 * values.size()).order(ByteOrder.LITTLE_ENDIAN);
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    for (String value : values) {
      byte[] encoded = value.getBytes(StandardCharsets.UTF_8);
      lengths.putChar((char) encoded.length);
      bytes.writeBytes(encoded);
    }
    return new TextColumn(lengths.flip(), ByteBuffer.wrap(bytes.toByteArray()));
  }
}
