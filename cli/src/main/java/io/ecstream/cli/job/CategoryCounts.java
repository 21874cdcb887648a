package io.ecstream.cli.job;

import io.ecstream.cli.csv.CsvException;
import io.ecstream.cli.csv.CsvRow;
import io.ecstream.config.fields.FieldValues;
import io.ecstream.core.model.LabelValues;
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

  /** {@code text} is the first spelling of the value. */
  record Category(String text, long count) {
    private Category addCount(long difference) {
      return new Category(text, count + difference);
    }
  }

  private final Map<String, Category> categoriesByValue = new HashMap<>();
  private long presentCount;
  private @Nullable CsvException firstEncodingFault;

  void addField(CsvRow row, int column) {
    try {
      String text = row.getTextWithDecimalPoint(column).strip();
      String value = LabelValues.composeValue(text);
      // Among words, "none" is usually an answer and not the lack of one.
      if (!FieldValues.isMissingWord(value) || value.equals("none")) {
        presentCount++;
        if (text.length() <= MAX_CATEGORY_LENGTH) {
          addCategory(value, new Category(text, 1));
        }
      }
    } catch (CsvException e) {
      firstEncodingFault = firstEncodingFault != null ? firstEncodingFault : e;
    }
  }

  /** Adds the counts of the rows that follow these, and returns this instance. */
  CategoryCounts addCounts(CategoryCounts later) {
    later.categoriesByValue.forEach(this::addCategory);
    presentCount += later.presentCount;
    firstEncodingFault = firstEncodingFault != null ? firstEncodingFault : later.firstEncodingFault;
    while (categoriesByValue.size() > MAX_DISTINCT_COUNT) {
      categoriesByValue.replaceAll((_, category) -> category.addCount(-1));
      categoriesByValue.values().removeIf(category -> category.count() == 0);
    }
    return this;
  }

  private void addCategory(String value, Category category) {
    categoriesByValue.merge(value, category, (first, later) -> first.addCount(later.count()));
  }

  Collection<Category> getCategories() {
    return categoriesByValue.values();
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
