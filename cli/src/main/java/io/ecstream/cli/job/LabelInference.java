package io.ecstream.cli.job;

import com.google.common.base.Ascii;
import io.ecstream.cli.csv.CsvException;
import io.ecstream.cli.csv.CsvHeader;
import io.ecstream.cli.job.LabelProfile.Value;
import io.ecstream.core.model.LabelValues;
import java.io.PrintWriter;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Derives the classes of a binary label column.
 *
 * @param negative the value of --negative-label
 * @param positive the value of --positive-label
 */
record LabelInference(
    CsvHeader header, int column, @Nullable String negative, @Nullable String positive) {
  private static final int MAX_QUOTED_CHARS = 80;

  /** Class 0 comes first: the lower number, with text between 0 and 1, or else the commoner. */
  private static final Comparator<Value> CLASS_ORDER =
      Comparator.<Value>comparingDouble(
              value -> Double.isNaN(value.number()) ? 0.5 : value.number())
          .thenComparingDouble(value -> -value.weightSum())
          .thenComparing(Value::text);

  /** Fails if no later row can make {@code values} those of a binary label. */
  void checkValues(List<Value> values) {
    values.forEach(value -> header.checkLabelValue(column, value.text()));
    if (values.size() > 2 && !areStandard(values)) {
      // Two standard values, such as 0 and 1, are the classes even if another value precedes them.
      List<Value> standardValues = values.stream().filter(Value::isStandard).toList();
      List<Value> classValues =
          (standardValues.size() >= 2 ? standardValues : values).subList(0, 2);
      Value fault =
          values.stream()
              .filter(value -> !classValues.contains(value) && !value.isStandard())
              .findFirst()
              .orElse(values.get(2));
      boolean areNumbers = values.stream().noneMatch(value -> Double.isNaN(value.number()));
      throw createException(
          fault,
          "is a third label value, besides %s; %s"
              .formatted(
                  quoteValues(classValues),
                  areNumbers
                      ? "to predict a quantity, pass --loss squared"
                      : "use two values, and leave a missing label empty"));
    }
  }

  /** Returns the values for the job file, or null if the column needs none. */
  @Nullable LabelValues selectValues(List<Value> values, PrintWriter errors) {
    if (negative != null || positive != null) {
      return completeNamedValues(values);
    }
    if (areStandard(values)) {
      // F and N can abbreviate fraud and normal, but both are booleans that mean 0.
      if (values.size() == 2
          && values.getFirst().number() == values.getLast().number()
          && values.stream().allMatch(value -> value.text().matches("\\p{Alpha}"))) {
        throw createException(
            values.getLast(),
            "is the same boolean as '%s'; name class 1 with --positive-label"
                .formatted(values.getFirst().text()));
      }
      return null;
    }
    if (values.size() == 1) {
      throw createException(
          values.getFirst(),
          "is the only label value; name both classes with --negative-label and --positive-label, or pass --loss squared to predict a quantity");
    }
    List<String> texts = values.stream().sorted(CLASS_ORDER).map(Value::text).toList();
    errors.printf(
        "note: the model predicts the probability of '%s' against '%s'; --positive-label overrides this%n",
        texts.getLast(), texts.getFirst());
    return new LabelValues(texts.getFirst(), texts.getLast());
  }

  /** The sums of the sample weights. Half an event in each class keeps the log odds finite. */
  record ClassWeights(double negative, double positive) {}

  static ClassWeights sumClassWeights(List<Value> values, @Nullable LabelValues classes) {
    double positiveWeight = 0.5;
    double negativeWeight = 0.5;
    for (Value value : values) {
      if ((classes == null ? value.number() : classes.findLabel(value.text())) == 1) {
        positiveWeight += value.weightSum();
      } else {
        negativeWeight += value.weightSum();
      }
    }
    return new ClassWeights(negativeWeight, positiveWeight);
  }

  private LabelValues completeNamedValues(List<Value> values) {
    LabelValues classes =
        new LabelValues(
            negative != null ? negative : findOtherValue(values, String.valueOf(positive)),
            positive != null ? positive : findOtherValue(values, String.valueOf(negative)));
    Optional<Value> unknown =
        values.stream().filter(value -> Double.isNaN(classes.findLabel(value.text()))).findFirst();
    if (unknown.isPresent()) {
      throw createException(unknown.get(), classes.describeMismatch());
    }
    return classes;
  }

  private String findOtherValue(List<Value> values, String namedValue) {
    String key = LabelValues.normalizeValue(namedValue);
    List<Value> others =
        values.stream()
            .filter(value -> !LabelValues.normalizeValue(value.text()).equals(key))
            .toList();
    if (values.size() != 2 || others.size() != 1) {
      throw new CsvException(
          "%s: the label values are [%s], not '%s' and one other; correct it, or pass both --negative-label and --positive-label"
              .formatted(header.inputName(), quoteValues(values), namedValue));
    }
    return others.getFirst().text();
  }

  private static boolean areStandard(List<Value> values) {
    return values.stream().allMatch(Value::isStandard);
  }

  private static String quoteValues(List<Value> values) {
    return values.stream()
        .map(value -> "'" + Ascii.truncate(value.text(), MAX_QUOTED_CHARS, "...") + "'")
        .collect(Collectors.joining(", "));
  }

  private CsvException createException(Value value, String reason) {
    return new CsvException(
        header.inputName(),
        value.firstLine(),
        "column '%s': %s %s"
            .formatted(header.names().get(column), quoteValues(List.of(value)), reason));
  }
}
