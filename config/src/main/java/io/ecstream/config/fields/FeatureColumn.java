package io.ecstream.config.fields;

import com.google.common.base.CharMatcher;
import io.ecstream.config.JobDescriptions;
import io.ecstream.core.model.CategoryMatch;
import io.ecstream.core.model.LabelValues;
import io.ecstream.protocol.InvalidEventException;
import io.ecstream.protocol.TextHash;
import io.ecstream.protocol.v1.JobDescription;
import java.nio.DoubleBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * An input column with its features: one for a numeric or hashed column, or one for each category
 * of a text column. Immutable.
 */
public final class FeatureColumn {
  private record Key(String name, boolean isCategorical, CategoryMatch match, boolean isHashed) {}

  /** The features that a text sets to 1, and the value of the column's other features. */
  private record Encoding(List<Integer> matchedIndexes, double otherValue) {}

  private static final Encoding MISSING = new Encoding(List.of(), Double.NaN);

  private static final CharMatcher FLOAT_SYNTAX = CharMatcher.anyOf(".eE");
  private static final double MIN_ROUNDED_INTEGER = 0x1p53;

  private final Key key;
  private final int[] featureIndexes;

  /** The merged features of several jobs can have one category in several spellings. */
  private final Map<String, List<Integer>> indexesByNormalizedCategory = new HashMap<>();

  /** Saves the normalization of a text that is spelled as in the job. */
  private final Map<String, Encoding> encodingsByCategory = new HashMap<>();

  /** Of an exact column, the categories that each number or boolean can stand for. */
  private final Map<String, List<String>> categoriesByScalar = new HashMap<>();

  private FeatureColumn(JobDescription job, Key key, List<Integer> indexes) {
    this.key = key;
    featureIndexes = indexes.stream().mapToInt(Integer::intValue).toArray();
    if (key.isHashed()) {
      return;
    }
    for (int index : featureIndexes) {
      String category = key.match().normalizeText(job.getFeatures(index).getCategory());
      indexesByNormalizedCategory.computeIfAbsent(category, _ -> new ArrayList<>()).add(index);
    }
    for (int index : featureIndexes) {
      String category = job.getFeatures(index).getCategory();
      if (isExact()) {
        categoriesByScalar
            .computeIfAbsent(LabelValues.normalizeValue(category), _ -> new ArrayList<>())
            .add(category);
      } else {
        indexesByNormalizedCategory.putIfAbsent(
            LabelValues.composeValue(category), findIndexes(LabelValues.normalizeValue(category)));
      }
      encodingsByCategory.put(category, computeEncoding(category));
    }
  }

  /** Returns the feature columns of {@code job}, in the order of their first features. */
  public static List<FeatureColumn> listColumns(JobDescription job) {
    Map<Key, List<Integer>> indexesByKey = new LinkedHashMap<>();
    for (int index = 0; index < job.getFeaturesCount(); index++) {
      JobDescription.Feature feature = job.getFeatures(index);
      Key key =
          new Key(
              JobDescriptions.getColumnName(feature),
              JobDescriptions.isText(feature),
              feature.getIsHashed() ? CategoryMatch.EXACT : JobDescriptions.getMatch(feature),
              feature.getIsHashed());
      indexesByKey.computeIfAbsent(key, _ -> new ArrayList<>()).add(index);
    }
    return indexesByKey.entrySet().stream()
        .map(entry -> new FeatureColumn(job, entry.getKey(), entry.getValue()))
        .toList();
  }

  public String getName() {
    return key.name();
  }

  public boolean isHashed() {
    return key.isHashed();
  }

  /** Returns whether this is a text column, with categories or hashed. */
  public boolean isCategorical() {
    return key.isCategorical();
  }

  public boolean isExact() {
    return key.match() == CategoryMatch.EXACT;
  }

  /**
   * Returns the text for {@link #encodeText} of a number or a boolean that is not given as text,
   * such as a JSON number. It has no spelling of its own, so it matches a category by value.
   *
   * @throws InvalidEventException if several categories have that value, or it may be rounded
   */
  public String findScalarText(String scalar) {
    if (FLOAT_SYNTAX.matchesAnyOf(scalar)
        && Character.isDigit(scalar.charAt(scalar.length() - 1))
        && Math.abs(Double.parseDouble(scalar)) >= MIN_ROUNDED_INTEGER) {
      throw new InvalidEventException(
          "field '%s' is %s, a floating-point number that may have been rounded; send it as a string or an integer"
              .formatted(getName(), scalar));
    }
    List<String> categories =
        isExact() ? categoriesByScalar.get(LabelValues.normalizeValue(scalar)) : null;
    if (categories != null && categories.size() > 1) {
      throw new InvalidEventException(
          "field '%s' is %s, which can stand for each of the categories %s; send it as a string"
              .formatted(getName(), scalar, categories));
    }
    return categories == null ? scalar : categories.getFirst();
  }

  /**
   * Of a text column, returns 1 if the row at {@code rowStart} has a category, 0 if it has another
   * value, and NaN if the value is missing.
   */
  double findHighestIndicator(DoubleBuffer rows, int rowStart) {
    double highest = Double.NaN;
    for (int index : featureIndexes) {
      double value = rows.get(rowStart + index);
      if (value == 0) {
        highest = 0;
      } else if (!Double.isNaN(value)) {
        return 1;
      }
    }
    return highest;
  }

  /** Writes the feature of a numeric column into {@code features}, which has those of the job. */
  public void encodeNumber(double value, double[] features) {
    features[featureIndexes[0]] = value;
  }

  /**
   * Writes the features of a text column into {@code features}: 1 for the category that {@code
   * text} spells, and for the others 0, or NaN if it is null or a word for a missing value. No
   * value depends on the other categories, so a job update that adds one keeps the hash of a sent
   * file. A hashed column has one feature: the {@link TextHash}.
   *
   * @throws InvalidEventException if the text of a hashed column is too long
   */
  public void encodeText(@Nullable String text, double[] features) {
    if (isHashed()) {
      features[featureIndexes[0]] = text == null ? Double.NaN : hashText(text);
      return;
    }
    Encoding encoding = text == null ? MISSING : findEncoding(text);
    for (int index : featureIndexes) {
      features[index] = encoding.otherValue();
    }
    for (int index : encoding.matchedIndexes()) {
      features[index] = 1;
    }
  }

  /** Returns whether {@code text} spells a category of this column. */
  public boolean hasCategory(String text) {
    return !findEncoding(text).matchedIndexes().isEmpty();
  }

  private double hashText(String text) {
    String value = CategoryMatch.EXACT.normalizeText(text);
    try {
      return FieldValues.isMissingText(value) ? Double.NaN : TextHash.hashText(value);
    } catch (InvalidEventException e) {
      throw new InvalidEventException("feature '%s': %s".formatted(getName(), e.getReason()));
    }
  }

  private Encoding findEncoding(String text) {
    Encoding encoding = encodingsByCategory.get(text);
    return encoding != null ? encoding : computeEncoding(text);
  }

  private Encoding computeEncoding(String text) {
    String value = key.match().normalizeText(text);
    return new Encoding(findIndexes(value), FieldValues.isMissingWord(value) ? Double.NaN : 0);
  }

  private List<Integer> findIndexes(String normalizedValue) {
    List<Integer> indexes = indexesByNormalizedCategory.get(normalizedValue);
    if (indexes == null && !isExact()) {
      indexes = indexesByNormalizedCategory.get(LabelValues.composeValue(normalizedValue));
    }
    return indexes == null ? List.of() : indexes;
  }
}
