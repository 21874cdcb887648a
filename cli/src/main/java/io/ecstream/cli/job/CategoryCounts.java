package io.ecstream.cli.job;

import io.ecstream.cli.csv.CsvException;
import io.ecstream.cli.csv.CsvRow;
import io.ecstream.config.fields.FieldValues;
import io.ecstream.core.model.CategoryMatch;
import java.nio.charset.StandardCharsets;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Counts the values of a text column in bounded memory, as Misra and Gries do. The counts are exact
 * up to {@link #MAX_DISTINCT_COUNT} values, and otherwise too low by at most the number of rows
 * divided by that.
 */
final class CategoryCounts {
  private static final int MAX_DISTINCT_COUNT = 10_000;
  private static final int MAX_CATEGORY_LENGTH = 200;

  /**
   * A value of the column.
   *
   * @param text its first spelling
   * @param otherText the first spelling that differs from {@code text}, if there is one
   */
  record Category(String text, @Nullable String otherText, long count) {
    private Category addCount(long difference) {
      return new Category(text, otherText, count + difference);
    }

    private Category mergeCategory(Category later) {
      String laterOtherText = later.text.equals(text) ? later.otherText : later.text;
      return new Category(
          text, otherText != null ? otherText : laterOtherText, count + later.count);
    }
  }

  private final Map<String, Category> categoriesByValue = new HashMap<>();
  private final ValueSample sample = new ValueSample();
  private long presentCount;
  private int maxByteCount;
  private @Nullable CsvException firstEncodingFault;

  void addField(CsvRow row, int column) {
    try {
      String text = row.getTextWithDecimalPoint(column).strip();
      String value = CategoryMatch.EXACT.normalizeText(text);
      if (!FieldValues.isMissingText(value)) {
        sample.addValue(value);
        maxByteCount = Math.max(maxByteCount, value.getBytes(StandardCharsets.UTF_8).length);
        presentCount++;
        if (text.length() <= MAX_CATEGORY_LENGTH) {
          addCategory(value, new Category(text, null, 1));
        }
      }
    } catch (CsvException e) {
      firstEncodingFault = firstEncodingFault != null ? firstEncodingFault : e;
    }
  }

  /** Adds the counts of the rows that follow these, and returns this instance. */
  CategoryCounts addCounts(CategoryCounts later) {
    later.categoriesByValue.forEach(this::addCategory);
    sample.addSample(later.sample);
    maxByteCount = Math.max(maxByteCount, later.maxByteCount);
    presentCount += later.presentCount;
    firstEncodingFault = firstEncodingFault != null ? firstEncodingFault : later.firstEncodingFault;
    while (categoriesByValue.size() > MAX_DISTINCT_COUNT) {
      categoriesByValue.replaceAll((_, category) -> category.addCount(-1));
      categoriesByValue.values().removeIf(category -> category.count() == 0);
    }
    return this;
  }

  private void addCategory(String value, Category category) {
    categoriesByValue.merge(value, category, Category::mergeCategory);
  }

  Collection<Category> getCategories() {
    return categoriesByValue.values();
  }

  ValueSample getSample() {
    return sample;
  }

  /** Returns the UTF-8 length of the longest value. */
  int getMaxByteCount() {
    return maxByteCount;
  }

  /** Returns the number of fields that are not missing. */
  long getPresentCount() {
    return presentCount;
  }

  /** Fails if a field had undecodable bytes, as reading the column as a feature would. */
  void checkEncoding() {
    if (firstEncodingFault != null) {
      throw firstEncodingFault;
    }
  }
}
