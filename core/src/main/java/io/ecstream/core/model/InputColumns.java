package io.ecstream.core.model;

import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The names under which input files and records hold an event's stream, id and label. */
public record InputColumns(String stream, String eventId, String label) {
  public static final InputColumns DEFAULTS = new InputColumns("stream", "event_id", "label");

  /**
   * Throws {@link IllegalArgumentException} unless the columns and features have distinct names.
   */
  void validateNames(List<Feature> features) {
    Set<String> usedNames = new HashSet<>();
    features.forEach(feature -> usedNames.add(Feature.normalizeName(feature.name())));
    usedNames.add("sample_weight");
    for (String name : List.of(stream, eventId, label)) {
      if (name.isBlank() || !usedNames.add(Feature.normalizeName(name))) {
        throw new IllegalArgumentException(
            "columns: the name '%s' is blank or used twice; the stream, the event_id, the label, the sample_weight and each feature need separate columns"
                .formatted(name));
      }
    }
  }
}
