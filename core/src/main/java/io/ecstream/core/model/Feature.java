package io.ecstream.core.model;

import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * An input of the model, which sees it as {@code (value - offset) / scale}.
 *
 * @param category if not null, the value is 1 where a text column has this category, and the name
 *     is {@code column=category}; otherwise the value is the number in the column {@code name}
 * @param match how a text is compared with {@code category}; {@code LOOSE} for a numeric column
 * @param isHashed the value is the hash of a text column, which selects weights in {@link
 *     HashedWeights} and is 0 in the dense product
 * @param keepLatest if not 0, the number of a hashed column's values whose weights are kept
 */
public record Feature(
    String name,
    double offset,
    double scale,
    @Nullable String category,
    CategoryMatch match,
    boolean isHashed,
    int keepLatest) {
  public static final int MAX_KEEP_LATEST = 256;

  private static final List<String> RESERVED_NAMES =
      List.of("stream", "event_id", "label", "sample_weight");

  public Feature {
    if (category != null && category.isBlank()) {
      throw new IllegalArgumentException(
          "features: the category of '%s' is blank, which is a missing value; remove it"
              .formatted(name));
    }
    if (category != null && (!name.endsWith("=" + category) || offset != 0 || scale != 1)) {
      throw new IllegalArgumentException(
          "features: '%s' has a category, so it must be unscaled and named COLUMN=%s"
              .formatted(name, category));
    }
    if (isHashed && (category != null || offset != 0 || scale != 1)) {
      throw new IllegalArgumentException(
          "features: '%s' is hashed, so it has no offset, scale or categories".formatted(name));
    }
    if (keepLatest < 0 || keepLatest > (isHashed ? MAX_KEEP_LATEST : 0)) {
      throw new IllegalArgumentException(
          "features: keep_latest of '%s' is %d; use a number from 1 to %d, with hashed: true"
              .formatted(name, keepLatest, MAX_KEEP_LATEST));
    }
    String column = removeCategory(name, category);
    if (column.isBlank()) {
      throw new IllegalArgumentException("features: a name is blank; give each feature a name");
    }
    boolean isStreamText = (category != null || isHashed) && normalizeName(column).equals("stream");
    if (RESERVED_NAMES.contains(normalizeName(column)) && !isStreamText) {
      throw new IllegalArgumentException(
          "features: the name '%s' is reserved, as are all of %s; rename the feature"
              .formatted(column, RESERVED_NAMES));
    }
    if (!Double.isFinite(offset)) {
      throw new IllegalArgumentException(
          "features: the offset of '%s' is %s; use a finite number".formatted(name, offset));
    }
    if (scale == 0 || !Double.isFinite(scale)) {
      throw new IllegalArgumentException(
          "features: the scale of '%s' is %s; use a finite, nonzero number".formatted(name, scale));
    }
  }

  /** Creates the feature of a numeric column. */
  public Feature(String name, double offset, double scale) {
    this(name, offset, scale, null, CategoryMatch.LOOSE, false, 0);
  }

  /** Returns the feature of a hashed column. With a {@code keepLatest} of 0, no value expires. */
  public static Feature createHashed(String name, int keepLatest) {
    return new Feature(name, 0, 1, null, CategoryMatch.LOOSE, true, keepLatest);
  }

  /** Returns the feature that is 1 where {@code column} has {@code category}. */
  public static Feature createIndicator(String column, String category, CategoryMatch match) {
    return new Feature(column + "=" + category, 0, 1, category, match, false, 0);
  }

  /** Returns the name of the input column from which the value is read. */
  public String getColumn() {
    return removeCategory(name, category);
  }

  private static String removeCategory(String name, @Nullable String category) {
    return category == null ? name : name.substring(0, name.length() - category.length() - 1);
  }

  /** CSV headers are matched without regard to case and surrounding whitespace. */
  public static String normalizeName(String name) {
    return name.strip().toLowerCase(Locale.ROOT);
  }
}
