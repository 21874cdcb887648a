package io.ecstream.core.model;

import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Optimizer settings that train a second model on the job's labels, and affect no result. */
public record Challenger(String name, OptimizerSettings optimizer) {
  public static final int MAX_COUNT = 4;

  /** Stands for the job's own optimizer in a comparison with the challengers. */
  public static final String SERVED_NAME = "served";

  public Challenger {
    if (!name.matches("\\w[\\w.-]{0,63}") || name.equals(SERVED_NAME)) {
      throw new IllegalArgumentException(
          "the challenger name '%s' is invalid; use up to 64 of A-Z, a-z, 0-9, '_' and, after the first, '.' and '-', but not '%s'"
              .formatted(name, SERVED_NAME));
    }
  }

  static void validateList(List<Challenger> challengers) {
    if (challengers.size() > MAX_COUNT) {
      throw new IllegalArgumentException(
          "challengers has %d entries; list at most %d".formatted(challengers.size(), MAX_COUNT));
    }
    Set<String> names = new HashSet<>();
    for (Challenger challenger : challengers) {
      if (!names.add(challenger.name())) {
        throw new IllegalArgumentException(
            "challengers: the name '%s' is a duplicate; rename or remove one"
                .formatted(challenger.name()));
      }
    }
  }
}
