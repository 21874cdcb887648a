package io.ecstream.packing;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class CodecTest {
  private static final int[] ROW_COUNTS = {0, 1, 7, 8, 9, 63, 64, 500};

  private final SplittableRandom random = new SplittableRandom(1);

  @ParameterizedTest
  @EnumSource(ValueKind.class)
  void returnsEveryBitOfEveryMixture(ValueKind kind) {
    for (ValueKind other : ValueKind.values()) {
      for (double otherShare : new double[] {0, 0.002, 0.05, 0.5}) {
        for (int rowCount : ROW_COUNTS) {
          int columnCount = random.nextInt(1, 6);
          ByteBuffer rows = kind.drawValues(random, rowCount * columnCount, other, otherShare);
          ByteBuffer packed = FloatMatrixCodec.packMatrix(rows, rowCount, columnCount);

          assertThat(packed.remaining()).isLessThanOrEqualTo(rows.remaining());
          assertThat(FloatMatrixCodec.unpackMatrix(packed, rowCount, columnCount))
              .as("%s with %s of %s, %d rows", kind, otherShare, other, rowCount)
              .isEqualTo(rows);
          assertThat(
                  IntegerColumnCodec.unpackColumn(
                      IntegerColumnCodec.packColumn(rows), rowCount * columnCount))
              .isEqualTo(rows);
        }
      }
    }
  }

  /** The constant column keeps the matrix from being stored plain. */
  @ParameterizedTest
  @EnumSource(ValueKind.class)
  void returnsEveryBitOfAnIncompressibleColumnInAPackedMatrix(ValueKind kind) {
    for (ValueKind other : ValueKind.values()) {
      ByteBuffer rows = ByteBuffer.allocate(100 * 4 * Long.BYTES).order(ByteOrder.LITTLE_ENDIAN);
      for (int row = 0; row < 100; row++) {
        rows.putLong(
            row * 4 * Long.BYTES, (random.nextInt(5) == 0 ? other : kind).drawBits(random));
      }
      ByteBuffer packed = FloatMatrixCodec.packMatrix(rows, 100, 4);

      assertThat(packed.remaining()).isLessThan(rows.remaining());
      assertThat(FloatMatrixCodec.unpackMatrix(packed, 100, 4)).isEqualTo(rows);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "CONSTANT, 0.2",
    "FLAG, 1.1",
    "COUNT, 8.1",
    "PRICE, 20.2",
    "TIMESTAMP, 16.2",
    "SINE_OF_HOUR, 9.5",
    "FLOAT32, 28.5",
    "GAUSSIAN, 57.5",
    "RANDOM_BITS, 64"
  })
  void packsEachKindNearItsInformation(ValueKind kind, double maxBitsPerValue) {
    ByteBuffer packed = FloatMatrixCodec.packMatrix(kind.drawValues(random, 500, kind, 0), 500, 1);

    assertThat(packed.remaining() * 8 / 500.0).isLessThanOrEqualTo(maxBitsPerValue);
  }

  @ParameterizedTest
  @EnumSource(ValueKind.class)
  void splitsSelectsAndBoundsLikeTheUnpackedMatrix(ValueKind kind) {
    for (ValueKind other : ValueKind.values()) {
      for (int rowCount : new int[] {1, 9, 64, 500}) {
        ByteBuffer rows = kind.drawValues(random, rowCount * 3, other, 0.05);
        verifyOperations(FloatMatrixCodec.packMatrix(rows, rowCount, 3), rowCount, 3);
      }
    }
  }

  /** Other encoders may use any transform, base and width, and integers that wrap. */
  @Test
  void splitsSelectsAndBoundsArbitraryColumns() {
    for (int iteration = 0; iteration < 5000; iteration++) {
      PackedWriter writer = new PackedWriter(0);
      for (int width : new int[] {random.nextInt(1, 65), 1}) {
        writer.writeByte(random.nextBoolean() ? random.nextInt(19) : 64 + random.nextInt(53));
        int tableSize = random.nextInt(4);
        writer.writeVarint(tableSize);
        random.longs(tableSize).forEach(writer::writeLong);
        long base = random.nextLong() >> random.nextInt(Long.SIZE);
        long maxCode = -1L >>> (Long.SIZE - width);
        long[] integers =
            random
                .longs(40)
                .map(bits -> base + ((bits >> random.nextInt(Long.SIZE)) & maxCode))
                .toArray();
        writer.writeSignedVarint(base);
        writer.writeCodes(integers, integers.length, base, maxCode);
      }
      verifyOperations(writer.toBuffer(), 40, 2);
    }
  }

  @Test
  void returnsEachBoundaryValueAtEachRowOfADecimalColumn() {
    for (double magnitude :
        new double[] {
          0,
          Double.MIN_VALUE,
          0x1p51 - 1,
          0x1p51,
          0x1p52,
          0x1p63,
          Double.MAX_VALUE,
          Double.POSITIVE_INFINITY,
          Double.NaN
        }) {
      for (int row = 0; row < 40; row++) {
        ByteBuffer rows = ByteBuffer.allocate(40 * Double.BYTES).order(ByteOrder.LITTLE_ENDIAN);
        rows.putDouble(row * Double.BYTES, row % 2 == 0 ? magnitude : -magnitude);
        ByteBuffer packed = FloatMatrixCodec.packMatrix(rows, 40, 1);
        // The reader uses this array in place, with up to 9 other bytes on both sides.
        ByteBuffer embedded =
            ByteBuffer.allocate(packed.remaining() + 2 * (row % 10))
                .slice(row % 10, packed.remaining())
                .put(packed)
                .flip();

        assertThat(FloatMatrixCodec.unpackMatrix(embedded, 40, 1)).isEqualTo(rows);
      }
    }
  }

  @Test
  void returnsIntegersOfEveryWidth() {
    for (int width = 1; width <= Long.SIZE; width++) {
      long base = random.nextLong();
      long[] values = new long[100];
      for (int index = 0; index < values.length; index++) {
        values[index] = base + (random.nextLong() >>> (Long.SIZE - width));
      }
      PackedWriter writer = new PackedWriter(0);
      writer.writeBlock(values, values.length);

      assertThat(new PackedReader(writer.toBuffer()).readBlock(values.length)).isEqualTo(values);
    }
  }

  @Test
  void packsConsecutiveIdsToAFewBytes() {
    ByteBuffer ids = createIds();
    ByteBuffer packed = IntegerColumnCodec.packColumn(ids);

    assertThat(packed.remaining()).isLessThan(16);
    assertThat(IntegerColumnCodec.unpackColumn(packed, 500)).isEqualTo(ids);
  }

  @Test
  void returnsText() {
    for (String prefix : List.of("", "é", "depot-north-")) {
      for (int distinctCount : new int[] {1, 3, 120, 100_000}) {
        for (int rowCount : ROW_COUNTS) {
          TextColumn column = createText(prefix, distinctCount, rowCount);
          ByteBuffer packed = TextColumnCodec.packColumn(column);

          assertThat(TextColumnCodec.unpackColumn(packed, rowCount, 1 << 20)).isEqualTo(column);
        }
      }
    }
  }

  @Test
  void refusesTextThatExpandsPastTheLimit() {
    ByteBuffer packed = TextColumnCodec.packColumn(createText("x".repeat(1000), 1, 500));

    assertThat(packed.remaining()).isLessThan(1100);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> TextColumnCodec.unpackColumn(packed, 500, 499_999))
        .withMessage("the unpacked size is 500000, expected at most 499999");
  }

  @Test
  void refusesOrDecodesEveryMutation() {
    for (ValueKind kind : List.of(ValueKind.FLAG, ValueKind.PRICE, ValueKind.FLOAT32)) {
      ByteBuffer rows = kind.drawValues(random, 3 * 20, ValueKind.SPECIAL, 0.1);
      fuzzDecoder(
          FloatMatrixCodec.packMatrix(rows, 20, 3),
          bytes -> FloatMatrixCodec.unpackMatrix(bytes, 20, 3).remaining() / (3 * Long.BYTES),
          20);
    }
    fuzzDecoder(
        IntegerColumnCodec.packColumn(createIds()),
        bytes -> IntegerColumnCodec.unpackColumn(bytes, 500).remaining() / Long.BYTES,
        500);
    fuzzDecoder(
        TextColumnCodec.packColumn(createText("s", 5, 20)),
        bytes ->
            TextColumnCodec.unpackColumn(bytes, 20, 1000).lengths().remaining() / Character.BYTES,
        20);
  }

  private void verifyOperations(ByteBuffer packed, int rowCount, int columnCount) {
    FloatMatrix matrix = new FloatMatrix(packed, rowCount, columnCount);
    ByteBuffer rows = matrix.unpackRows();
    int rowBytes = columnCount * Double.BYTES;
    int[] firstRows = {0, rowCount / 3, rowCount};
    List<ByteBuffer> parts = matrix.splitRows(firstRows);
    for (int part = 0; part < 2; part++) {
      int partRowCount = firstRows[part + 1] - firstRows[part];
      assertThat(FloatMatrixCodec.unpackMatrix(parts.get(part), partRowCount, columnCount))
          .isEqualTo(rows.slice(firstRows[part] * rowBytes, partRowCount * rowBytes));
    }

    int row = random.nextInt(rowCount);
    assertThat(matrix.selectRows(new int[] {0, row}).position(rowBytes))
        .isEqualTo(rows.slice(row * rowBytes, rowBytes));
    int[] selected = random.ints(random.nextInt(rowCount + 1), 0, rowCount).toArray();
    ByteBuffer packedRows = matrix.selectPackedRows(selected);
    assertThat(FloatMatrixCodec.unpackMatrix(packedRows, selected.length, columnCount))
        .isEqualTo(matrix.selectRows(selected));

    IntStream.range(0, rowCount * columnCount)
        .mapToDouble(index -> Math.abs(rows.getDouble(index * Double.BYTES)))
        .filter(magnitude -> !Double.isNaN(magnitude))
        .max()
        .ifPresent(
            max -> {
              assertThat(matrix.exceedsMagnitude(max)).isFalse();
              assertThat(matrix.exceedsMagnitude(Math.nextDown(max))).isTrue();
            });
  }

  /** Any exception but {@link IllegalArgumentException} fails the test. */
  private void fuzzDecoder(ByteBuffer valid, ToIntFunction<ByteBuffer> countRows, int rowCount) {
    int refusedCount = 0;
    for (int iteration = 0; iteration < 20_000; iteration++) {
      int size =
          random.nextInt(4) == 0 ? random.nextInt(1, valid.remaining() + 20) : valid.remaining();
      byte[] bytes = new byte[size];
      valid.get(0, bytes, 0, Math.min(size, valid.remaining()));
      for (int count = random.nextInt(4); count >= 0; count--) {
        int start = random.nextInt(size);
        int end = Math.min(size, start + (random.nextInt(8) == 0 ? 10 : 1));
        Arrays.fill(bytes, start, end, (byte) random.nextInt());
      }
      try {
        assertThat(countRows.applyAsInt(ByteBuffer.wrap(bytes))).isEqualTo(rowCount);
      } catch (IllegalArgumentException refusal) {
        refusedCount++;
      }
    }
    assertThat(refusedCount).isBetween(1, 19_999);
  }

  private static ByteBuffer createIds() {
    ByteBuffer ids = ByteBuffer.allocate(500 * Long.BYTES).order(ByteOrder.LITTLE_ENDIAN);
    for (long id = 1L << 50; ids.hasRemaining(); id += 4) {
      ids.putLong(id);
    }
    return ids.flip();
  }

  private TextColumn createText(String prefix, int distinctCount, int rowCount) {
    ByteBuffer lengths =
        ByteBuffer.allocate(rowCount * Character.BYTES).order(ByteOrder.LITTLE_ENDIAN);
    StringBuilder text = new StringBuilder();
    while (lengths.hasRemaining()) {
      int number = random.nextInt(distinctCount);
      String value = number == 0 ? prefix : prefix + number;
      lengths.putChar((char) value.getBytes(UTF_8).length);
      text.append(value);
    }
    return new TextColumn(lengths.flip(), UTF_8.encode(text.toString()));
  }
}
