package io.ecstream.packing;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.SplittableRandom;

/** Seeded generators of the bits of float64 values. */
enum ValueKind {
  CONSTANT,
  FLAG,
  COUNT,
  PRICE,
  TIMESTAMP,
  MIXED_DIGITS,
  SINE_OF_HOUR,
  FLOAT32,
  GAUSSIAN,
  LARGE_INTEGER,
  SUBNORMAL,
  SPECIAL,
  RANDOM_BITS;

  private static final long[] SPECIAL_BITS = {
    0,
    Long.MIN_VALUE,
    1,
    -1,
    0x7ff0000000000000L,
    0xfff0000000000000L,
    0x7ff8000000000000L,
    0x7ff0000000000001L,
    0x7fefffffffffffffL,
    0xffefffffffffffffL
  };

  long drawBits(SplittableRandom random) {
    return switch (this) {
      case CONSTANT -> Double.doubleToRawLongBits(Math.PI);
      case FLAG -> Double.doubleToRawLongBits(random.nextInt(2));
      case COUNT -> Double.doubleToRawLongBits(random.nextInt(-20, 200));
      case PRICE -> Double.doubleToRawLongBits(random.nextInt(1_000_000) / 100.0);
      case TIMESTAMP -> Double.doubleToRawLongBits(1.7e12 + random.nextInt(60_000));
      case MIXED_DIGITS ->
          Double.doubleToRawLongBits(random.nextInt(-999, 999) / Math.pow(10, random.nextInt(21)));
      case SINE_OF_HOUR -> Double.doubleToRawLongBits(StrictMath.sin(random.nextInt(24)));
      case FLOAT32 -> Double.doubleToRawLongBits((float) random.nextGaussian());
      case GAUSSIAN -> Double.doubleToRawLongBits(random.nextGaussian());
      case LARGE_INTEGER ->
          Double.doubleToRawLongBits((double) (random.nextLong() >> random.nextInt(9, 15)));
      case SUBNORMAL -> random.nextLong() >>> random.nextInt(11, 64);
      case SPECIAL -> SPECIAL_BITS[random.nextInt(SPECIAL_BITS.length)];
      case RANDOM_BITS -> random.nextLong();
    };
  }

  /**
   * Returns {@code count} values, of which about {@code otherShare} are of the kind {@code other}.
   */
  ByteBuffer drawValues(SplittableRandom random, int count, ValueKind other, double otherShare) {
    ByteBuffer values = ByteBuffer.allocate(count * Long.BYTES).order(ByteOrder.LITTLE_ENDIAN);
    while (values.hasRemaining()) {
      values.putLong((random.nextDouble() < otherShare ? other : this).drawBits(random));
    }
    return values.flip().asReadOnlyBuffer();
  }
}
