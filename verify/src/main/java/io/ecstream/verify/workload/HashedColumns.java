package io.ecstream.verify.workload;

import io.ecstream.core.model.Feature;
import io.ecstream.core.model.HashSettings;
import io.ecstream.core.model.HashSettings.Cross;
import io.ecstream.core.model.Job;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** The hashed columns of the synthetic data. */
final class HashedColumns {
  private static final int DAY_COUNT = 8;

  private static final List<Feature> FEATURES =
      List.of(
          Feature.createHashed("customer", 0),
          Feature.createHashed("carrier", 0),
          Feature.createHashed("origin", 0),
          Feature.createHashed("destination", 0),
          Feature.createHashed("day", 4));

  private HashedColumns() {}

  /** Returns a job with default settings, these further features, and all their crosses. */
  static Job addColumns(Job job) {
    List<Cross> crosses = new ArrayList<>();
    for (int index = 0; index < FEATURES.size(); index++) {
      for (Feature second : FEATURES.subList(index + 1, FEATURES.size())) {
        crosses.add(new Cross(FEATURES.get(index).name(), second.name()));
      }
    }
    return Job.withDefaults(Stream.concat(job.features().stream(), FEATURES.stream()).toList())
        .withHashing(new HashSettings(crosses, HashSettings.MAX_BITS));
  }

  /**
   * Returns the number of a value, whose frequency is about inversely proportional to it. The value
   * of a column that expires changes with {@code rowShare}, from 0 to 1.
   */
  static int drawRank(Feature feature, double rowShare, SplittableRandom random) {
    if (feature.keepLatest() > 0) {
      return (int) (rowShare * DAY_COUNT + random.nextDouble());
    }
    int valueCount =
        switch (feature.name()) {
          case "customer" -> 100_000;
          case "carrier" -> 30;
          default -> 300;
        };
    return (int) StrictMath.pow(valueCount + 1, random.nextDouble());
  }
}
