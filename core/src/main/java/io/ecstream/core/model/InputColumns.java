package io.ecstream.core.model;

import java.text.Normalizer;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The names under which input files and records hold an event's stream, id and label.
 *
 * @param labelValues how the column {@code label} spells the classes; null for 0 and 1
 */
public record InputColumns(
    String stream, String eventId, String label, @Nullable LabelValues labelValues) {
  public static final InputColumns DEFAULTS = new InputColumns("stream", "event_id", "label");

  /** How an input may spell the classes if the job has no label values. */
  private static final List<LabelValues> STANDARD_SPELLINGS =
      List.of(
          new LabelValues("0", "1"),
          new LabelValues("-1", "1"),
          new LabelValues("false", "true"),
          new LabelValues("f", "t"),
          new LabelValues("no", "yes"),
          new LabelValues("n", "y"));

  public InputColumns(String stream, String eventId, String label) {
    this(stream, eventId, label, null);
  }

  public InputColumns withLabelValues(@Nullable LabelValues values) {
    return new InputColumns(stream, eventId, label, values);
  }

  /**
   * Throws {@link IllegalArgumentException} unless the columns and features have distinct names.
   * Only the stream's column may also have categories or be hashed.
   */
  void validateNames(List<Feature> features) {
    Set<String> usedNames = new HashSet<>();
    for (Feature feature : features) {
      String column = Feature.normalizeName(feature.getColumn());
      if ((feature.category() == null && !feature.isHashed())
          || !column.equals(Feature.normalizeName(stream))) {
        usedNames.add(column);
      }
    }
    usedNames.add("sample_weight");
    for (String name : List.of(stream, eventId, label)) {
      if (name.isBlank() || !usedNames.add(Feature.normalizeName(name))) {
        throw new IllegalArgumentException(
            "columns: the name '%s' is blank or used twice; the stream, the event_id, the label, the sample_weight and each feature need separate columns, except that the stream's column may have categories or be hashed"
                .formatted(name));
      }
    }
  }

  /** Throws {@link IllegalArgumentException} if a label value has another class in {@code next}. */
  public void validateSuccessor(InputColumns next) {
    if (!normalizeColumnName(label).equals(normalizeColumnName(next.label))) {
      return;
    }
    for (LabelValues values : listSpellings()) {
      for (LabelValues nextValues : next.listSpellings()) {
        if (nextValues.findLabel(values.negative()) == 1
            || nextValues.findLabel(values.positive()) == 0) {
          throw new IllegalArgumentException(
              "a job update cannot move a value of the column '%s' to the other class, since the model and running producers have '%s' as 0 and '%s' as 1; keep them or start a new cluster"
                  .formatted(label, values.negative(), values.positive()));
        }
      }
    }
  }

  /** Returns whether {@code other} has the same label column and label values. */
  public boolean hasSameLabels(InputColumns other) {
    return label.equals(other.label) && Objects.equals(labelValues, other.labelValues);
  }

  private List<LabelValues> listSpellings() {
    return labelValues == null ? STANDARD_SPELLINGS : List.of(labelValues);
  }

  /** Returns the form in which two column names are compared if they are not equal. */
  public static String normalizeColumnName(String name) {
    return Normalizer.normalize(name, Normalizer.Form.NFC)
        .replace("\ufeff", "")
        .replace('\u00a0', ' ')
        .strip()
        .toLowerCase(Locale.ROOT)
        .replace(' ', '_')
        .replace('-', '_');
  }
}
