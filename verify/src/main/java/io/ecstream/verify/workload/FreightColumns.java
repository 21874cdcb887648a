package io.ecstream.verify.workload;

import io.ecstream.core.model.Feature;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.DoubleStream;

/**
 * The 40 features of a shipment event: timestamps, heavy-tailed decimals of 0 to 4 digits, counts,
 * flags and full-precision ratios, with missing values and negative zeros. 500 rows pack to 70 to
 * 75 bytes each. A narrower job takes the first columns, and a wider one repeats them.
 */
final class FreightColumns {
  private static final double EPOCH_SECONDS = 1_790_000_000;
  private static final int HOUR_SECONDS = 3600;
  private static final int DAY_SECONDS = 86_400;
  private static final int SCALING_SAMPLE_COUNT = 10_000;
  private static final MathContext SCALE_PRECISION = new MathContext(3);

  private interface Distribution {
    double drawValue(SplittableRandom random);

    /** A small negative value becomes -0.0, as it does when "-0.0" is printed and parsed. */
    default Distribution roundToDigits(int digitCount) {
      double power = StrictMath.pow(10, digitCount);
      return random -> Math.rint(drawValue(random) * power) / power;
    }

    default Distribution addMissingValues(double share) {
      return random -> random.nextDouble() < share ? Double.NaN : drawValue(random);
    }
  }

  private record Column(Feature feature, Distribution distribution) {}

  private static final List<Column> COLUMNS =
      List.of(
          fitColumn("scanned_at", createTimestamp(-6 * HOUR_SECONDS, 3)),
          fitColumn("distance_km", createLogNormal(520, 0.9, 1)),
          fitColumn("stop_count", createLogNormal(2, 0.7, 0)),
          fitColumn("is_expedited", createFlag(0.18)),
          fitColumn("temperature_c", createNormal(6, 11, 1).addMissingValues(0.07)),
          fitColumn("load_factor", createRatio(9000, 21_000, 0.4)),
          fitColumn("weight_kg", createLogNormal(740, 1.3, 2)),
          fitColumn("is_hazardous", createFlag(0.03)),
          fitColumn("picked_up_at", createTimestamp(-9 * DAY_SECONDS, 0)),
          fitColumn("pallet_count", createLogNormal(4, 0.9, 0)),
          fitColumn("volume_m3", createLogNormal(3.2, 1.1, 3).addMissingValues(0.12)),
          fitColumn("is_refrigerated", createFlag(0.11)),
          fitColumn("latitude", createNormal(47, 5, 4).addMissingValues(0.02)),
          fitColumn("longitude", createNormal(7, 9, 4).addMissingValues(0.02)),
          fitColumn("is_cross_border", createFlag(0.27)),
          fitColumn("cost_per_km", createRatio(830, 520, 0.6)),
          fitColumn("declared_value", createLogNormal(5400, 1.5, 2).addMissingValues(0.2)),
          fitColumn("is_weekend", createFlag(0.14)),
          fitColumn("parcel_count", createLogNormal(18, 1.3, 0)),
          fitColumn("schedule_deviation_h", createNormal(0.3, 1.8, 1)),
          fitColumn("needs_appointment", createFlag(0.35)),
          fitColumn("promised_at", createTimestamp(6 * DAY_SECONDS, 0).addMissingValues(0.04)),
          fitColumn("dwell_minutes", createLogNormal(42, 1.2, 0)),
          fitColumn("needs_liftgate", createFlag(0.09)),
          fitColumn("speed_to_plan", createRatio(610, 680, 0.3).addMissingValues(0.05)),
          fitColumn("fuel_price", createLogNormal(1.7, 0.1, 3)),
          fitColumn("is_residential", createFlag(0.22)),
          fitColumn("scan_count", createLogNormal(6, 0.8, 0)),
          fitColumn("precipitation_mm", createLogNormal(0.2, 1.5, 1).addMissingValues(0.07)),
          fitColumn("is_customs_cleared", createFlag(0.6).addMissingValues(0.73)),
          fitColumn("freight_charge", createLogNormal(830, 1.1, 2)),
          fitColumn("exception_count", createLogNormal(0.25, 1.1, 0)),
          fitColumn("is_subcontracted", createFlag(0.41)),
          fitColumn("hub_utilization", createRatio(31_000, 44_000, 0.35)),
          fitColumn("exchange_rate", createLogNormal(1.08, 0.3, 4)),
          fitColumn("is_rerouted", createFlag(0.05)),
          fitColumn("driver_hours", createLogNormal(4.5, 0.5, 2).addMissingValues(0.3)),
          fitColumn("hub_queue_length", createLogNormal(14, 1.1, 0)),
          fitColumn("is_insured", createFlag(0.52)),
          fitColumn("surcharge_change", createNormal(0, 0.02, 4)));

  private FreightColumns() {}

  static Feature createFeature(int index) {
    Feature feature = COLUMNS.get(index % COLUMNS.size()).feature();
    String suffix = index < COLUMNS.size() ? "" : "_" + index / COLUMNS.size();
    return new Feature(feature.name() + suffix, feature.offset(), feature.scale());
  }

  static double drawValue(int index, SplittableRandom random) {
    return COLUMNS.get(index % COLUMNS.size()).distribution().drawValue(random);
  }

  /** The offset and the scale are the mean and the standard deviation of a fixed sample. */
  private static Column fitColumn(String name, Distribution distribution) {
    SplittableRandom random = new SplittableRandom(0);
    double[] sample =
        DoubleStream.generate(() -> distribution.drawValue(random))
            .filter(Double::isFinite)
            .limit(SCALING_SAMPLE_COUNT)
            .toArray();
    double mean = Arrays.stream(sample).sum() / sample.length;
    double variance =
        Arrays.stream(sample).map(value -> (value - mean) * (value - mean)).sum() / sample.length;
    BigDecimal scale = new BigDecimal(Math.sqrt(variance), SCALE_PRECISION);
    BigDecimal offset = BigDecimal.valueOf(mean).setScale(scale.scale(), RoundingMode.HALF_EVEN);
    return new Column(new Feature(name, offset.doubleValue(), scale.doubleValue()), distribution);
  }

  private static Distribution createTimestamp(int spanSeconds, int digitCount) {
    Distribution seconds = random -> EPOCH_SECONDS + spanSeconds * random.nextDouble();
    return seconds.roundToDigits(digitCount);
  }

  private static Distribution createNormal(double mean, double deviation, int digitCount) {
    Distribution values = random -> random.nextGaussian(mean, deviation);
    return values.roundToDigits(digitCount);
  }

  private static Distribution createLogNormal(double median, double logDeviation, int digitCount) {
    Distribution values = random -> median * StrictMath.exp(logDeviation * random.nextGaussian());
    return values.roundToDigits(digitCount);
  }

  private static Distribution createFlag(double probability) {
    return random -> random.nextDouble() < probability ? 1 : 0;
  }

  private static Distribution createRatio(
      double numeratorMedian, double denominatorMedian, double logDeviation) {
    Distribution numerator = createLogNormal(numeratorMedian, logDeviation, 2);
    Distribution denominator = createLogNormal(denominatorMedian, logDeviation, 2);
    return random -> numerator.drawValue(random) / denominator.drawValue(random);
  }
}
