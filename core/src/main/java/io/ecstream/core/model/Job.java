package io.ecstream.core.model;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Everything that determines the results of an ordered sequence of micro-batches.
 *
 * @param columns only used to read inputs, and therefore not part of the fingerprint
 * @param challengers affect no result until one is {@linkplain #promoteChallenger promoted}
 * @param labelScale see {@link LabelScale}
 */
public record Job(
    List<Feature> features,
    List<Double> initialWeights,
    double initialIntercept,
    Loss loss,
    OptimizerSettings optimizer,
    int maxBatchEvents,
    InputColumns columns,
    HashSettings hashing,
    List<Challenger> challengers,
    double labelScale) {
  public static final int DEFAULT_MAX_BATCH_EVENTS = 500;
  public static final int MAX_BATCH_FEATURE_BYTES = 4 << 20;
  public static final int MAX_FEATURES = 16_384;
  public static final int MAX_BATCH_EVENTS = 100_000;

  /** Throws {@link IllegalArgumentException} with a message that names the job file's key. */
  public Job {
    features = List.copyOf(features);
    initialWeights = List.copyOf(initialWeights);
    validateFeatures(features);
    if (initialWeights.size() != features.size()) {
      throw new IllegalArgumentException(
          "initial_model.weights has %d values for %d features; give one weight for each feature, where each category counts as one"
              .formatted(initialWeights.size(), features.size()));
    }
    if (maxBatchEvents < 1 || maxBatchEvents > MAX_BATCH_EVENTS) {
      throw new IllegalArgumentException(
          "batch.max_events is %d; use a number from 1 to %d"
              .formatted(maxBatchEvents, MAX_BATCH_EVENTS));
    }
    LabelScale.validateScale(labelScale, loss);
    optimizer.validateRanges(labelScale);
    validateOptimizer(optimizer, features, initialWeights, initialIntercept, maxBatchEvents);
    challengers = List.copyOf(challengers);
    Challenger.validateList(challengers);
    for (Challenger challenger : challengers) {
      try {
        challenger.optimizer().validateRanges(labelScale);
        validateOptimizer(
            challenger.optimizer(), features, initialWeights, initialIntercept, maxBatchEvents);
      } catch (IllegalArgumentException e) {
        throw new IllegalArgumentException(
            "challenger '%s': %s".formatted(challenger.name(), e.getMessage()), e);
      }
    }
    columns.validateNames(features);
    hashing.validateFeatures(features);
    if (columns.labelValues() != null && loss != Loss.LOGISTIC) {
      throw new IllegalArgumentException(
          "columns.negative_label and columns.positive_label need the logistic loss; remove them");
    }
  }

  /** Creates a job without challengers, with the default label scale. */
  public Job(
      List<Feature> features,
      List<Double> initialWeights,
      double initialIntercept,
      Loss loss,
      OptimizerSettings optimizer,
      int maxBatchEvents,
      InputColumns columns,
      HashSettings hashing) {
    this(
        features,
        initialWeights,
        initialIntercept,
        loss,
        optimizer,
        maxBatchEvents,
        columns,
        hashing,
        List.of(),
        LabelScale.DEFAULT);
  }

  /** Creates a job with the default column names. */
  public Job(
      List<Feature> features,
      List<Double> initialWeights,
      double initialIntercept,
      Loss loss,
      OptimizerSettings optimizer,
      int maxBatchEvents) {
    this(
        features,
        initialWeights,
        initialIntercept,
        loss,
        optimizer,
        maxBatchEvents,
        InputColumns.DEFAULTS,
        HashSettings.DEFAULTS);
  }

  /** Returns the job with {@code features} and every default. */
  public static Job withDefaults(List<Feature> features) {
    return new Job(
        features,
        Collections.nCopies(features.size(), 0.0),
        0,
        Loss.LOGISTIC,
        OptimizerSettings.DEFAULTS,
        DEFAULT_MAX_BATCH_EVENTS);
  }

  public Job withOptimizer(OptimizerSettings settings) {
    return new Job(
        features,
        initialWeights,
        initialIntercept,
        loss,
        settings,
        maxBatchEvents,
        columns,
        hashing,
        challengers,
        labelScale);
  }

  public Job withMaxBatchEvents(int eventCount) {
    return new Job(
        features,
        initialWeights,
        initialIntercept,
        loss,
        optimizer,
        eventCount,
        columns,
        hashing,
        challengers,
        labelScale);
  }

  public Job withColumns(InputColumns names) {
    return new Job(
        features,
        initialWeights,
        initialIntercept,
        loss,
        optimizer,
        maxBatchEvents,
        names,
        hashing,
        challengers,
        labelScale);
  }

  public Job withHashing(HashSettings settings) {
    return new Job(
        features,
        initialWeights,
        initialIntercept,
        loss,
        optimizer,
        maxBatchEvents,
        columns,
        settings,
        challengers,
        labelScale);
  }

  public Job withChallengers(List<Challenger> list) {
    return new Job(
        features,
        initialWeights,
        initialIntercept,
        loss,
        optimizer,
        maxBatchEvents,
        columns,
        hashing,
        list,
        labelScale);
  }

  /**
   * Returns this job with the optimizer of the challenger {@code name}, and without that
   * challenger.
   *
   * @throws IllegalArgumentException if it has no such challenger
   */
  public Job promoteChallenger(String name) {
    for (Challenger challenger : challengers) {
      if (challenger.name().equals(name)) {
        return withOptimizer(challenger.optimizer())
            .withChallengers(
                challengers.stream().filter(other -> !other.equals(challenger)).toList());
      }
    }
    throw new IllegalArgumentException(
        "the job has no challenger '%s'; its challengers are %s"
            .formatted(name, challengers.stream().map(Challenger::name).toList()));
  }

  public boolean hasHashedColumns() {
    return features.stream().anyMatch(Feature::isHashed);
  }

  public List<Feature> listHashedFeatures() {
    return features.stream().filter(Feature::isHashed).toList();
  }

  /**
   * Returns whether a model of this job keeps its hashed weights when it is converted to {@code
   * other}.
   */
  public boolean hasSameHashLayout(Job other) {
    return labelScale == other.labelScale
        && new HashLayout(this).hasSameIndexes(new HashLayout(other));
  }

  private static void validateOptimizer(
      OptimizerSettings optimizer,
      List<Feature> features,
      List<Double> initialWeights,
      double initialIntercept,
      int maxBatchEvents) {
    for (int index = 0; index < initialWeights.size(); index++) {
      validateWeight(
          features.get(index),
          optimizer,
          "initial_model.weights[" + index + "]",
          initialWeights.get(index));
    }
    optimizer.validateCoefficient("initial_model.intercept", initialIntercept);
    optimizer.validateWeightDecay(maxBatchEvents);
    if (optimizer.l1() != 0 && features.stream().anyMatch(Feature::isHashed)) {
      throw new IllegalArgumentException(
          "optimizer.l1 does not apply to hashed columns; remove it, or give them categories instead");
    }
  }

  /** Refuses a dense weight from which an update could overflow, or which has no effect. */
  static void validateWeight(
      Feature feature, OptimizerSettings optimizer, String key, double weight) {
    optimizer.validateCoefficient(key, weight);
    if (feature.isHashed() && weight != 0) {
      throw new IllegalArgumentException(
          "%s is %s, but '%s' is hashed and has no dense weight; use 0"
              .formatted(key, weight, feature.name()));
    }
  }

  public int getFeatureCount() {
    return features.size();
  }

  public List<String> getFeatureNames() {
    return features.stream().map(Feature::name).toList();
  }

  /**
   * Returns whether both jobs read the same features, in the same order, from the same columns, and
   * match or hash their text in the same way.
   */
  public boolean hasSameInputs(Job other) {
    return getFeatureNames().equals(other.getFeatureNames())
        && listFeatureColumns().equals(other.listFeatureColumns())
        && listCategoryMatches().equals(other.listCategoryMatches())
        && Arrays.equals(
            HashLayout.listFeatureIndexes(features), HashLayout.listFeatureIndexes(other.features))
        && columns.equals(other.columns);
  }

  private List<CategoryMatch> listCategoryMatches() {
    return features.stream().map(Feature::match).toList();
  }

  private List<String> listFeatureColumns() {
    return features.stream().map(Feature::getColumn).toList();
  }

  /** Throws {@link IllegalArgumentException} unless {@code next} may replace this job. */
  public void validateSuccessor(Job next) {
    validateComputationSuccessor(next);
    columns.validateSuccessor(next.columns);
    next.getFeatureNames().forEach(Job::validateEncoding);
    List.of(next.columns.stream(), next.columns.eventId(), next.columns.label())
        .forEach(Job::validateEncoding);
    LabelValues values = next.columns.labelValues();
    if (values != null) {
      List.of(values.negative(), values.positive()).forEach(Job::validateEncoding);
    }
  }

  /** Omits the rules on input columns, which an update by an earlier release may violate. */
  void validateComputationSuccessor(Job next) {
    if (next.loss != loss) {
      throw new IllegalArgumentException(
          "a job update cannot change the loss, which defines the labels; keep it or start a new cluster");
    }
    if (next.maxBatchEvents != maxBatchEvents) {
      throw new IllegalArgumentException(
          "a job update cannot change batch.max_events from %d to %d, since running producers size their requests by it; keep it"
              .formatted(maxBatchEvents, next.maxBatchEvents));
    }
  }

  /** Throws {@link IllegalArgumentException} unless {@code eventCount} events fit a micro-batch. */
  public void validateBatchCapacity(int eventCount) {
    if (getBatchEventLimit() < eventCount) {
      throw new IllegalArgumentException(
          "%d events of %d features exceed the %d bytes of a micro-batch; use fewer features"
              .formatted(eventCount, getFeatureCount(), MAX_BATCH_FEATURE_BYTES));
    }
  }

  /** Stored as UTF-8, two such names can become equal, and no node could then read the job. */
  private static void validateEncoding(String name) {
    if (!StandardCharsets.UTF_8.newEncoder().canEncode(name)) {
      throw new IllegalArgumentException(
          "the name '%s' has an unpaired surrogate, so it has no UTF-8 encoding; rename it"
              .formatted(name));
    }
  }

  /**
   * Returns {@code maxBatchEvents}, reduced so that a micro-batch has at most 4 MiB of features.
   */
  public int getBatchEventLimit() {
    return Math.min(maxBatchEvents, MAX_BATCH_FEATURE_BYTES / (features.size() * Double.BYTES));
  }

  /** Returns a digest that covers everything but {@code columns}, and is equal in all releases. */
  public String computeFingerprint() {
    return JobFingerprint.computeFingerprint(this);
  }

  private static void validateFeatures(List<Feature> features) {
    if (features.isEmpty() || features.size() > MAX_FEATURES) {
      throw new IllegalArgumentException(
          "features has %d entries; list from 1 to %d, where each category counts as one"
              .formatted(features.size(), MAX_FEATURES));
    }
    Set<String> names = new HashSet<>();
    Set<String> normalizedNames = new HashSet<>();
    for (Feature feature : features) {
      boolean ignoresCase = feature.match() == CategoryMatch.LOOSE;
      if (!names.add(feature.name())
          || (ignoresCase && !normalizedNames.add(Feature.normalizeName(feature.name())))) {
        throw new IllegalArgumentException(
            "features: the name '%s' is a duplicate%s; rename or remove one%s"
                .formatted(
                    feature.name(),
                    ignoresCase ? " (case is ignored)" : "",
                    ignoresCase && feature.category() != null ? ", or set match: exact" : ""));
      }
    }
    validateColumns(features);
  }

  /** Requires one entry of the job file for each column, with categories that differ in value. */
  private static void validateColumns(List<Feature> features) {
    Set<String> columns = new HashSet<>();
    Set<String> categories = new HashSet<>();
    String previousTextColumn = null;
    for (Feature feature : features) {
      String column = feature.getColumn();
      String category = feature.category();
      if (category == null || !column.equals(previousTextColumn)) {
        categories.clear();
        if (!columns.add(Feature.normalizeName(column))) {
          throw new IllegalArgumentException(
              "features: the name '%s' is a duplicate (case is ignored); list all its categories in one entry"
                  .formatted(column));
        }
      }
      if (category != null && !categories.add(feature.match().normalizeText(category))) {
        throw new IllegalArgumentException(
            "features: the category '%s' of '%s' is a duplicate %s"
                .formatted(
                    category,
                    column,
                    feature.match() == CategoryMatch.LOOSE
                        ? "(case is ignored, and numbers match by value); remove it, or set match: exact"
                        : "(surrounding spaces, the Unicode form of accents and an integer's .0 are ignored); remove it"));
      }
      previousTextColumn = category == null ? null : column;
    }
  }
}
