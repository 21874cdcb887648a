import io.ecstream.core.coding.ErasureCode;
import io.ecstream.core.coding.PieceProducts;
import io.ecstream.core.numeric.LittleEndian;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.SplittableRandom;

/**
 * Compares float64 parity, float64 parity of scaled rows, and the exact code, over all 45 erasure
 * pairs of 8+2 (journal/exact-parity.md). Prints a Markdown table.
 *
 * <pre>java -cp core/target/classes:packing/target/classes \
 *     experiments/exact-parity/ParityAccuracy.java</pre>
 */
public final class ParityAccuracy {
  private static final ErasureCode CODE = ErasureCode.of(8, 2);
  private static final int FEATURE_COUNT = 40;
  private static final int STRIPE_COUNT = 62;
  private static final int ROW_COUNT = 8 * STRIPE_COUNT;
  private static final int BATCH_COUNT = 40;
  private static final double[] SECOND_PARITY = {1, -1, 2, -2, 3, -3, 4, -4};

  private enum Data {
    NORMAL,
    OUTLIERS,
    RAW_UNITS_AND_OUTLIERS,
    CANCELLING_WEIGHTS,
    RANDOM_BITS
  }

  /** The worst relative error of a probability, and the share of margins with a wrong bit. */
  private static final class Errors {
    double worstError;
    long wrongCount;
    long count;

    void addMargins(double[] actual, double[] expected) {
      for (int row = 0; row < ROW_COUNT; row++) {
        double probability = 1 / (1 + Math.exp(-expected[row]));
        double error = Math.abs(1 / (1 + Math.exp(-actual[row])) - probability);
        worstError = Math.max(worstError, error / Math.max(probability, 1e-300));
        wrongCount += actual[row] == expected[row] ? 0 : 1;
        count++;
      }
    }

    @Override
    public String toString() {
      return "%.0e (%.0f%%)".formatted(worstError, 100.0 * wrongCount / count);
    }
  }

  public static void main(String[] arguments) {
    System.out.println(
        "| Data | float | float, scaled rows | exact | bytes sent per payload byte | reply bytes per event |");
    System.out.println("| --- | --- | --- | --- | --- | --- |");
    for (Data data : Data.values()) {
      compareCodes(data);
    }
  }

  private static void compareCodes(Data data) {
    SplittableRandom random = new SplittableRandom(1);
    Errors[] errors = {new Errors(), new Errors(), new Errors()};
    double parityBytes = 0;
    double replyBytes = 0;
    for (int batch = 0; batch < BATCH_COUNT; batch++) {
      double[] weights = drawWeights(data, random);
      double[] rows = drawRows(data, random);
      double[] expected = computeExactMargins(rows, weights);
      ByteBuffer rowBytes = LittleEndian.encodeDoubles(rows);
      ByteBuffer[] replies = new ByteBuffer[10];
      int pieceBytes = rowBytes.remaining() / 8;
      for (int piece = 0; piece < 8; piece++) {
        replies[piece] =
            PieceProducts.computeDataProducts(
                LittleEndian.readColumns(rowBytes.slice(piece * pieceBytes, pieceBytes), FEATURE_COUNT),
                weights);
      }
      for (int piece = 8; piece < 10; piece++) {
        ByteBuffer parity =
            CODE.encodeParity(LittleEndian.readColumns(rowBytes, FEATURE_COUNT))
                .get(piece - 8);
        parityBytes += parity.remaining();
        replies[piece] = PieceProducts.computeParityProducts(parity, weights);
      }
      replyBytes += Arrays.stream(replies).mapToInt(ByteBuffer::remaining).sum();
      for (int first = 0; first < 10; first++) {
        for (int second = first + 1; second < 10; second++) {
          errors[0].addMargins(decodeFloatMargins(rows, weights, first, second, false), expected);
          errors[1].addMargins(decodeFloatMargins(rows, weights, first, second, true), expected);
          ByteBuffer[] received = replies.clone();
          received[first] = null;
          received[second] = null;
          errors[2].addMargins(CODE.decodeMargins(received, ROW_COUNT, 0), expected);
        }
      }
    }
    double eventCount = BATCH_COUNT * ROW_COUNT;
    System.out.printf(
        "| %s | %s | %s | %s | %.2f | %.0f |%n",
        data,
        errors[0],
        errors[1],
        errors[2],
        1 + parityBytes / (eventCount * FEATURE_COUNT * 8),
        replyBytes / eventCount);
  }

  /** With {@code scalesRows}, a power of two brings each row's largest value into [1, 2). */
  private static double[] decodeFloatMargins(
      double[] rows, double[] weights, int first, int second, boolean scalesRows) {
    double[] margins = new double[ROW_COUNT];
    for (int stripe = 0; stripe < STRIPE_COUNT; stripe++) {
      double[][] pieces = new double[10][FEATURE_COUNT];
      int[] exponents = new int[8];
      for (int piece = 0; piece < 8; piece++) {
        int start = (piece * STRIPE_COUNT + stripe) * FEATURE_COUNT;
        double magnitude =
            Arrays.stream(rows, start, start + FEATURE_COUNT).map(Math::abs).max().orElseThrow();
        exponents[piece] = scalesRows ? Math.getExponent(magnitude) : 0;
        for (int column = 0; column < FEATURE_COUNT; column++) {
          pieces[piece][column] = Math.scalb(rows[start + column], -exponents[piece]);
          pieces[8][column] += pieces[piece][column];
          pieces[9][column] += SECOND_PARITY[piece] * pieces[piece][column];
        }
      }
      double[] products = new double[10];
      for (int piece = 0; piece < 10; piece++) {
        for (int column = 0; column < FEATURE_COUNT; column++) {
          products[piece] = Math.fma(pieces[piece][column], weights[column], products[piece]);
        }
      }
      solveLostProducts(products, first, second);
      for (int piece = 0; piece < 8; piece++) {
        margins[piece * STRIPE_COUNT + stripe] = Math.scalb(products[piece], exponents[piece]);
      }
    }
    return margins;
  }

  private static void solveLostProducts(double[] products, int first, int second) {
    double sum = products[8];
    double weightedSum = products[9];
    for (int piece = 0; piece < 8; piece++) {
      if (piece != first && piece != second) {
        sum -= products[piece];
        weightedSum -= SECOND_PARITY[piece] * products[piece];
      }
    }
    if (second < 8) {
      products[second] =
          (weightedSum - SECOND_PARITY[first] * sum)
              / (SECOND_PARITY[second] - SECOND_PARITY[first]);
      products[first] = sum - products[second];
    } else if (first < 8) {
      products[first] = second == 9 ? sum : weightedSum / SECOND_PARITY[first];
    }
  }

  private static double[] computeExactMargins(double[] rows, double[] weights) {
    double[] margins = new double[ROW_COUNT];
    for (int row = 0; row < ROW_COUNT; row++) {
      BigDecimal sum = BigDecimal.ZERO;
      for (int column = 0; column < FEATURE_COUNT; column++) {
        sum =
            sum.add(
                new BigDecimal(rows[row * FEATURE_COUNT + column])
                    .multiply(new BigDecimal(weights[column])));
      }
      margins[row] = sum.doubleValue();
    }
    return margins;
  }

  private static double[] drawWeights(Data data, SplittableRandom random) {
    double[] weights = new double[FEATURE_COUNT + 1];
    for (int column = 0; column < FEATURE_COUNT; column++) {
      weights[column] = random.nextGaussian(0, 0.2) / getUnit(data, column);
    }
    if (data == Data.CANCELLING_WEIGHTS) {
      weights[1] = -weights[0];
    }
    return weights;
  }

  private static double[] drawRows(Data data, SplittableRandom random) {
    boolean hasOutliers = data == Data.OUTLIERS || data == Data.RAW_UNITS_AND_OUTLIERS;
    double[] rows = new double[ROW_COUNT * FEATURE_COUNT];
    for (int index = 0; index < rows.length; index++) {
      int column = index % FEATURE_COUNT;
      rows[index] = random.nextGaussian() * getUnit(data, column);
      if (hasOutliers && random.nextInt(10_000) == 0) {
        rows[index] *= 1e12;
      } else if (data == Data.CANCELLING_WEIGHTS && column < 2) {
        rows[index] += 1.7e9;
      } else if (data == Data.RANDOM_BITS) {
        rows[index] =
            Math.copySign(Double.longBitsToDouble(random.nextLong(0x7ffL << 52)), rows[index]);
      }
    }
    return rows;
  }

  private static double getUnit(Data data, int column) {
    return data == Data.RAW_UNITS_AND_OUTLIERS ? Math.pow(10, column % 10 - 3) : 1;
  }
}
