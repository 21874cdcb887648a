package io.ecstream.cli.job;

import io.ecstream.cli.csv.CsvOptions;
import io.ecstream.cli.csv.CsvRow;
import io.ecstream.cli.csv.EventLayout;
import io.ecstream.cli.csv.InvalidNumberException;
import io.ecstream.core.model.LabelValues;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The distinct values of a binary label column, in the order of their first rows. */
final class LabelProfile {
  /**
   * One value that is not missing.
   *
   * @param number the value as a number or a boolean; NaN for other text
   * @param weightSum the sum of the sample weights of its rows
   */
  record Value(String text, long firstLine, double number, double weightSum) {
    /** Returns whether every input reads this value as a class without the job's help. */
    boolean isStandard() {
      return number == 0 || Math.abs(number) == 1;
    }

    private Value addWeight(double weight) {
      return new Value(text, firstLine, number, weightSum + weight);
    }
  }

  private final Map<String, Value> valuesByKey = new LinkedHashMap<>();

  List<Value> listValues() {
    return List.copyOf(valuesByKey.values());
  }

  void addProfile(LabelProfile later) {
    later.valuesByKey.values().forEach(this::addValue);
  }

  private void addValue(Value value) {
    valuesByKey.merge(
        LabelValues.composeValue(value.text()),
        value,
        (earlier, later) -> earlier.addWeight(later.weightSum()));
  }

  /** Collects the labels of one block of rows. */
  static final class Collector {
    private final EventLayout layout;
    private final CsvOptions options;
    private final List<String> namedKeys;
    private final Map<String, Value> valuesByText = new LinkedHashMap<>();
    private final Map<String, Boolean> missingTexts = new HashMap<>();

    /** {@code namedValues} are classes even if they spell a missing value, as "None" does. */
    Collector(EventLayout layout, CsvOptions options, List<String> namedValues) {
      this.layout = layout;
      this.options = options;
      this.namedKeys = namedValues.stream().map(LabelValues::composeValue).toList();
    }

    void addRow(CsvRow row) {
      String text = layout.label() < 0 ? "" : row.getDecodedText(layout.label());
      if (missingTexts.computeIfAbsent(text, _ -> isMissing(row, text))) {
        return;
      }
      double weight = layout.sampleWeight() < 0 ? 1 : row.getNumber(layout.sampleWeight());
      Value value =
          valuesByText.computeIfAbsent(
              text, _ -> new Value(text.strip(), row.getLine(), parseNumber(row), 0));
      // The commands that read events refuse a weight outside its range.
      valuesByText.put(
          text, value.addWeight(Double.isNaN(weight) ? 1 : Math.clamp(weight, 0, 1e6)));
    }

    LabelProfile toProfile() {
      LabelProfile profile = new LabelProfile();
      valuesByText.values().forEach(profile::addValue);
      return profile;
    }

    private boolean isMissing(CsvRow row, String text) {
      return !namedKeys.contains(LabelValues.composeValue(text))
          && options.isLabelMissing(row, layout.label());
    }

    private double parseNumber(CsvRow row) {
      try {
        return row.parseNumber(layout.label());
      } catch (InvalidNumberException _) {
        return Double.NaN;
      }
    }
  }
}
