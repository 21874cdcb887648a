package io.ecstream.core.model;

import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The keys {@code crosses} and {@code hash_bits} of a job.
 *
 * @param bits the table of hashed weights has 2^bits entries
 */
public record HashSettings(List<Cross> crosses, int bits) {
  public static final int MIN_BITS = 4;

  public static final int MAX_BITS = 22;

  /** journal/large-models.md has the measurements. */
  private static final int DEFAULT_BITS = 20;

  /** The most hashed columns and crosses together. So many weights have an exact float64 sum. */
  public static final int MAX_TERMS = 512;

  public static final HashSettings DEFAULTS = new HashSettings(List.of(), DEFAULT_BITS);

  /** Two hashed columns, each pair of whose values has a weight. */
  public record Cross(String first, String second) {
    public List<String> listColumns() {
      return List.of(first, second);
    }
  }

  public HashSettings {
    crosses = List.copyOf(crosses);
    if (bits < MIN_BITS || bits > MAX_BITS) {
      throw new IllegalArgumentException(
          "hash_bits is %d; use a number from %d to %d, since this release keeps at most %d hashed weights"
              .formatted(bits, MIN_BITS, MAX_BITS, 1 << MAX_BITS));
    }
  }

  /** Throws {@link IllegalArgumentException} unless these settings fit {@code features}. */
  void validateFeatures(List<Feature> features) {
    List<String> names = features.stream().filter(Feature::isHashed).map(Feature::name).toList();
    if (names.isEmpty() && !equals(DEFAULTS)) {
      throw new IllegalArgumentException(
          "crosses and hash_bits need a feature with hashed: true; add one, or remove them");
    }
    if (names.size() + crosses.size() > MAX_TERMS) {
      throw new IllegalArgumentException(
          "the job has %d hashed columns and %d crosses; use at most %d together"
              .formatted(names.size(), crosses.size(), MAX_TERMS));
    }
    Set<Set<String>> pairs = new HashSet<>();
    for (Cross cross : crosses) {
      Set<String> pair = Set.copyOf(cross.listColumns());
      if (pair.size() < 2 || !names.containsAll(pair) || !pairs.add(pair)) {
        throw new IllegalArgumentException(
            "crosses: %s is listed twice, or does not name two different columns of the hashed ones %s"
                .formatted(cross.listColumns(), names));
      }
    }
    HashLayout.validateRegions(features, bits);
  }
}
