package io.ecstream.core.numeric;

import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/**
 * The loops of {@link FixedPointProducts} on the Vector API. A lane is a row, whose sums stay in
 * registers while the inner loop visits the columns. As in {@link VectorKernels}, no kernel
 * branches on a value. A matrix has at least one row and one column.
 *
 * <p>A vector that a loop carries is always an argument, never a receiver. C2 learns its class only
 * from type profiles inside the JDK, and allocates each result if those are not collected yet.
 */
final class VectorProducts {
  private static final VectorSpecies<Double> DOUBLES = DoubleVector.SPECIES_PREFERRED;
  private static final VectorSpecies<Long> LONGS = DOUBLES.withLanes(long.class);
  private static final int LANE_COUNT = DOUBLES.length();

  /** The sum of the biased exponents of two values, minus this, is that of their ulps' product. */
  private static final int ULP_PRODUCT_BIAS = 2 * (Float64.EXPONENT_BIAS + Float64.FRACTION_BITS);

  /** The bits of 1.0. Small integers are added to them, so that they order as float64 values. */
  private static final long ONE_BITS = Double.doubleToRawLongBits(1);

  private VectorProducts() {}

  /**
   * Sets the bounds of {@code terms}, whose padding is zero. The lowest bit comes from the
   * exponents of the factors, because a product can underflow.
   */
  static void measureProducts(TermMatrix terms) {
    double[][] columns = terms.columns;
    double[] weights = terms.weights;
    int columnCount = terms.columnCount;
    int rowCount = terms.getRowCount();
    DoubleVector maxSums = DoubleVector.zero(DOUBLES);
    LongVector minExponents = LongVector.broadcast(LONGS, Integer.MAX_VALUE);
    for (int row = 0; row < rowCount; row += LANE_COUNT) {
      DoubleVector sums = DoubleVector.zero(DOUBLES);
      for (int column = 0; column < columnCount; column++) {
        double weight = weights[column];
        DoubleVector values = DoubleVector.fromArray(DOUBLES, columns[column], row).abs();
        sums = values.mul(Math.abs(weight)).add(sums);
        // Float64.getExponentField of each lane, but 4095 for zero.
        LongVector exponents =
            values
                .reinterpretAsLongs()
                .sub(1)
                .lanewise(VectorOperators.LSHR, Float64.FRACTION_BITS);
        minExponents = exponents.add(Float64.getExponentField(weight)).min(minExponents);
      }
      maxSums = DoubleVector.zero(DOUBLES).add(sums).max(maxSums);
    }
    terms.magnitudeSum = DoubleVector.zero(DOUBLES).add(maxSums).reduceLanes(VectorOperators.MAX);
    // The reduction is on doubles: that on longs needs AVX-512.
    double minimum =
        LongVector.broadcast(LONGS, ONE_BITS)
            .add(minExponents)
            .reinterpretAsDoubles()
            .reduceLanes(VectorOperators.MIN);
    terms.lowestBitExponent =
        (int) (Double.doubleToRawLongBits(minimum) - ONE_BITS) - ULP_PRODUCT_BIAS;
  }

  /**
   * Does {@link #sumProducts} with half of the operations, if every rounded product is a multiple
   * of the unit of bin 2, and every exact product one of the unit of bin 1.
   */
  static void sumNarrowProducts(TermMatrix terms, double[] shifters, long[][] digits) {
    double[][] columns = terms.columns;
    double[] weights = terms.weights;
    int columnCount = terms.columnCount;
    int rowCount = terms.getRowCount();
    DoubleVector ones = DoubleVector.broadcast(DOUBLES, 1.0);
    DoubleVector minusOnes = DoubleVector.broadcast(DOUBLES, -1.0);
    for (int row = 0; row < rowCount; row += LANE_COUNT) {
      DoubleVector errorRemainders = DoubleVector.zero(DOUBLES);
      DoubleVector productRemainders = DoubleVector.zero(DOUBLES);
      DoubleVector bin2 = DoubleVector.broadcast(DOUBLES, shifters[2]);
      DoubleVector bin3 = DoubleVector.broadcast(DOUBLES, shifters[3]);
      for (int column = 0; column < columnCount; column++) {
        double weight = weights[column];
        DoubleVector values = DoubleVector.fromArray(DOUBLES, columns[column], row);
        DoubleVector product = values.mul(weight);
        DoubleVector error = values.fma(DoubleVector.broadcast(DOUBLES, weight), product.neg());
        DoubleVector sum3 = product.add(bin3);
        productRemainders = sum3.sub(bin3).fma(minusOnes, product).add(productRemainders);
        DoubleVector sum2 = error.add(bin2);
        errorRemainders = sum2.sub(bin2).fma(minusOnes, error).fma(ones, errorRemainders);
        bin2 = sum2;
        bin3 = sum3;
      }
      DoubleVector value1 = DoubleVector.zero(DOUBLES).add(errorRemainders);
      DoubleVector full2 = DoubleVector.zero(DOUBLES).add(productRemainders).add(bin2);
      DoubleVector carried2 = value1.add(full2);
      DoubleVector carried3 = carried2.sub(shifters[2]).add(bin3);
      LongVector.zero(LONGS).intoArray(digits[0], row);
      value1
          .sub(carried2.sub(full2))
          .add(shifters[1])
          .reinterpretAsLongs()
          .sub(Double.doubleToRawLongBits(shifters[1]))
          .intoArray(digits[1], row);
      carried2
          .sub(carried3.sub(bin3))
          .reinterpretAsLongs()
          .sub(Double.doubleToRawLongBits(shifters[2]))
          .intoArray(digits[2], row);
      carried3
          .reinterpretAsLongs()
          .sub(Double.doubleToRawLongBits(shifters[3]))
          .intoArray(digits[3], row);
    }
  }

  /**
   * Sets {@code digits} to the sums of the four bins that start at {@code shifters}, with the
   * carries propagated. Five additions are multiplications by 1 or -1, because some processors have
   * separate units for the two operations.
   */
  static void sumProducts(TermMatrix terms, double[] shifters, long[][] digits) {
    double[][] columns = terms.columns;
    double[] weights = terms.weights;
    int columnCount = terms.columnCount;
    int rowCount = terms.getRowCount();
    DoubleVector ones = DoubleVector.broadcast(DOUBLES, 1.0);
    DoubleVector minusOnes = DoubleVector.broadcast(DOUBLES, -1.0);
    for (int row = 0; row < rowCount; row += LANE_COUNT) {
      DoubleVector bin0 = DoubleVector.broadcast(DOUBLES, shifters[0]);
      DoubleVector bin1 = DoubleVector.broadcast(DOUBLES, shifters[1]);
      DoubleVector bin2 = DoubleVector.broadcast(DOUBLES, shifters[2]);
      DoubleVector bin3 = DoubleVector.broadcast(DOUBLES, shifters[3]);
      for (int column = 0; column < columnCount; column++) {
        double weight = weights[column];
        DoubleVector values = DoubleVector.fromArray(DOUBLES, columns[column], row);
        DoubleVector product = values.mul(weight);
        DoubleVector excess = values.fma(DoubleVector.broadcast(DOUBLES, -weight), product);
        DoubleVector sum3 = product.add(bin3);
        product = sum3.sub(bin3).fma(minusOnes, product);
        DoubleVector partial2 = product.add(bin2);
        product = partial2.sub(bin2).fma(minusOnes, product);
        bin2 = partial2.sub(excess);
        excess = bin2.sub(partial2).fma(ones, excess);
        DoubleVector partial1 = product.add(bin1);
        product = partial1.sub(bin1).fma(minusOnes, product);
        bin1 = partial1.sub(excess);
        excess = bin1.sub(partial1).fma(ones, excess);
        bin0 = excess.fma(minusOnes, product).add(bin0);
        bin3 = sum3;
      }
      // Adding a bin's value to the next bin leaves the remainder that is below that one's unit.
      DoubleVector value0 = DoubleVector.broadcast(DOUBLES, -shifters[0]).add(bin0);
      DoubleVector carried1 = value0.add(bin1);
      DoubleVector carried2 = carried1.sub(shifters[1]).add(bin2);
      DoubleVector carried3 = carried2.sub(shifters[2]).add(bin3);
      value0
          .sub(carried1.sub(bin1))
          .add(shifters[0])
          .reinterpretAsLongs()
          .sub(Double.doubleToRawLongBits(shifters[0]))
          .intoArray(digits[0], row);
      carried1
          .sub(carried2.sub(bin2))
          .reinterpretAsLongs()
          .sub(Double.doubleToRawLongBits(shifters[1]))
          .intoArray(digits[1], row);
      carried2
          .sub(carried3.sub(bin3))
          .reinterpretAsLongs()
          .sub(Double.doubleToRawLongBits(shifters[2]))
          .intoArray(digits[2], row);
      carried3
          .reinterpretAsLongs()
          .sub(Double.doubleToRawLongBits(shifters[3]))
          .intoArray(digits[3], row);
    }
  }
}
