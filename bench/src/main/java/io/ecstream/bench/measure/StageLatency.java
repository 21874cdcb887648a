package io.ecstream.bench.measure;

import java.util.Collection;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** One stage of the histogram {@code ecstream_stage_seconds}, summed over nodes. */
public final class StageLatency {
  private static final Pattern SERIES =
      Pattern.compile("ecstream_stage_seconds_(bucket|sum|count)\\{.*?\\bstage=\"([^\"]*)\".*");
  private static final Pattern UPPER_BOUND = Pattern.compile("\\ble=\"([^\"]*)\"");

  private final NavigableMap<Double, Double> cumulativeCountByBound = new TreeMap<>();
  private double sumSeconds;
  private double sampleCount;

  private StageLatency() {}

  static boolean isStageSeries(String series) {
    return SERIES.matcher(series).matches();
  }

  /** Returns the stages that have a sample in the nodes' increases, by name. */
  public static Map<String, StageLatency> sumStages(Collection<Map<String, Double>> nodeIncreases) {
    Map<String, StageLatency> stages = new TreeMap<>();
    for (Map<String, Double> increases : nodeIncreases) {
      increases.forEach(
          (series, increase) -> {
            Matcher matcher = SERIES.matcher(series);
            if (matcher.matches()) {
              stages
                  .computeIfAbsent(matcher.group(2), _ -> new StageLatency())
                  .addIncrease(matcher.group(1), series, increase);
            }
          });
    }
    stages.values().removeIf(stage -> stage.sampleCount == 0);
    return stages;
  }

  public long getSampleCount() {
    return Math.round(sampleCount);
  }

  public double getMeanMillis() {
    return sumSeconds / sampleCount * 1e3;
  }

  /**
   * Returns the latency at {@code percentile}, from 0 to 100, interpolated linearly within its
   * bucket; infinite above the last finite bound.
   */
  public double getPercentileMillis(double percentile) {
    double rank = sampleCount * percentile / 100;
    double lowerBound = 0;
    double lowerCount = 0;
    for (Map.Entry<Double, Double> bucket : cumulativeCountByBound.entrySet()) {
      if (bucket.getValue() >= rank) {
        double share = (rank - lowerCount) / (bucket.getValue() - lowerCount);
        return (lowerBound + share * (bucket.getKey() - lowerBound)) * 1e3;
      }
      lowerBound = bucket.getKey();
      lowerCount = bucket.getValue();
    }
    return Double.POSITIVE_INFINITY;
  }

  private void addIncrease(String suffix, String series, double increase) {
    Matcher bound = UPPER_BOUND.matcher(series);
    if (bound.find()) {
      cumulativeCountByBound.merge(
          MetricsSnapshot.parseValue(bound.group(1)), increase, Double::sum);
    } else if (suffix.equals("sum")) {
      sumSeconds += increase;
    } else {
      sampleCount += increase;
    }
  }
}
