package io.ecstream.config;

import io.ecstream.core.model.CategoryMatch;
import io.ecstream.core.model.Challenger;
import io.ecstream.core.model.Feature;
import io.ecstream.core.model.HashSettings;
import io.ecstream.core.model.HashSettings.Cross;
import io.ecstream.core.model.InputColumns;
import io.ecstream.core.model.Job;
import io.ecstream.core.model.LabelScale;
import io.ecstream.core.model.LabelValues;
import io.ecstream.core.model.Loss;
import io.ecstream.core.model.OptimizerSettings;
import java.nio.file.Path;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Reads and formats job files, which docs/reference/configuration.md describes. */
public final class JobFile {
  private JobFile() {}

  /**
   * Reads a job from YAML or JSON.
   *
   * @throws ConfigException if the file is unreadable or invalid
   */
  public static Job read(Path file) {
    return parseJob(YamlValue.read(file));
  }

  /** Like {@link #read}, for the text of a job file. */
  public static Job parseText(String text) {
    return parseJob(YamlValue.parseText("job_file", text));
  }

  /** Parses the value of a job file's {@code optimizer} key. */
  public static OptimizerSettings parseOptimizerText(String text) {
    return parseOptimizer(YamlValue.parseText("optimizer", text), OptimizerSettings.DEFAULTS);
  }

  /** Returns YAML that {@link #read} parses to an equal job. */
  public static String format(Job job) {
    return YamlFormatter.format(toDocument(job));
  }

  static Job parseJob(YamlValue value) {
    YamlMapping job =
        value.asMapping(
            List.of(
                "features",
                "loss",
                "label_scale",
                "initial_model",
                "optimizer",
                "batch",
                "columns",
                "crosses",
                "hash_bits",
                "challengers"));
    List<Feature> features =
        job.getRequired("features").asList().stream()
            .flatMap(entry -> parseFeatures(entry).stream())
            .toList();
    Loss loss = job.getOptional("loss").map(name -> name.asEnum(Loss.class)).orElse(Loss.LOGISTIC);
    double labelScale = job.getDouble("label_scale", LabelScale.DEFAULT);
    Optional<YamlMapping> model =
        job.getOptional("initial_model").map(v -> v.asMapping(List.of("intercept", "weights")));
    double intercept = model.map(mapping -> mapping.getDouble("intercept", 0)).orElse(0.0);
    List<Double> weights =
        model
            .flatMap(mapping -> mapping.getOptional("weights"))
            .map(list -> list.asList().stream().map(YamlValue::asFiniteDouble).toList())
            .orElse(Collections.nCopies(features.size(), 0.0));
    OptimizerSettings optimizer =
        job.getOptional("optimizer")
            .map(entry -> parseOptimizer(entry, OptimizerSettings.DEFAULTS))
            .orElse(OptimizerSettings.DEFAULTS);
    int maxBatchEvents =
        job.getOptional("batch")
            .flatMap(batch -> batch.asMapping(List.of("max_events")).getOptional("max_events"))
            .map(YamlValue::asInt)
            .orElse(Job.DEFAULT_MAX_BATCH_EVENTS);
    InputColumns columns =
        job.getOptional("columns").map(JobFile::parseColumns).orElse(InputColumns.DEFAULTS);
    List<Cross> crosses =
        job.getOptional("crosses").map(YamlValue::asList).orElse(List.of()).stream()
            .map(JobFile::parseCross)
            .toList();
    int hashBits =
        job.getOptional("hash_bits").map(YamlValue::asInt).orElse(HashSettings.DEFAULTS.bits());
    List<Challenger> challengers =
        job.getOptional("challengers").map(YamlValue::asList).orElse(List.of()).stream()
            .map(entry -> parseChallenger(entry, optimizer))
            .toList();
    return value.callWithLocation(
        () ->
            new Job(
                features,
                weights,
                intercept,
                loss,
                optimizer,
                maxBatchEvents,
                columns,
                new HashSettings(crosses, hashBits),
                challengers,
                labelScale));
  }

  private static Challenger parseChallenger(YamlValue value, OptimizerSettings jobOptimizer) {
    YamlMapping entry = value.asMapping(List.of("name", "optimizer"));
    String name = entry.getRequired("name").asText();
    OptimizerSettings optimizer = parseOptimizer(entry.getRequired("optimizer"), jobOptimizer);
    return value.callWithLocation(() -> new Challenger(name, optimizer));
  }

  private static Cross parseCross(YamlValue value) {
    List<YamlValue> names = value.asList();
    if (names.size() != 2) {
      throw value.createError("expected two hashed columns, such as [customer, date]");
    }
    return new Cross(names.getFirst().asText(), names.getLast().asText());
  }

  private static Feature parseHashedFeature(YamlValue value, YamlMapping entry) {
    if (Stream.of("offset", "scale", "categories", "match")
        .anyMatch(key -> entry.getOptional(key).isPresent())) {
      throw value.createError(
          "a hashed column has no offset, scale, categories or match; remove them");
    }
    Optional<Integer> keepLatest = entry.getOptional("keep_latest").map(YamlValue::asInt);
    if (keepLatest.isPresent() && keepLatest.get() == 0) {
      throw value.createError("keep_latest is 0; use at least 1, or remove it to keep every value");
    }
    return value.callWithLocation(
        () -> Feature.createHashed(entry.getRequired("name").asText(), keepLatest.orElse(0)));
  }

  private static InputColumns parseColumns(YamlValue value) {
    YamlMapping columns =
        value.asMapping(List.of("stream", "event_id", "label", "negative_label", "positive_label"));
    UnaryOperator<String> getName =
        key -> columns.getOptional(key).map(YamlValue::asText).orElse(key);
    return new InputColumns(
        getName.apply("stream"),
        getName.apply("event_id"),
        getName.apply("label"),
        value.callWithLocation(() -> parseLabelValues(columns)).orElse(null));
  }

  private static Optional<LabelValues> parseLabelValues(YamlMapping columns) {
    return columns
        .getOptional("negative_label")
        .or(() -> columns.getOptional("positive_label"))
        .map(
            _ ->
                new LabelValues(
                    columns.getRequired("negative_label").asText(),
                    columns.getRequired("positive_label").asText()));
  }

  /**
   * Returns the feature of a numeric or hashed column, or one for each category of a text column.
   */
  private static List<Feature> parseFeatures(YamlValue value) {
    YamlMapping entry =
        value.asMapping(
            List.of("name", "offset", "scale", "categories", "match", "hashed", "keep_latest"));
    if (entry.getOptional("hashed").map(YamlValue::asBoolean).orElse(false)) {
      return List.of(parseHashedFeature(value, entry));
    }
    if (entry.getOptional("keep_latest").isPresent()) {
      throw value.createError(
          "keep_latest applies to a hashed column; add hashed: true, or remove it");
    }
    String name = entry.getRequired("name").asText();
    YamlValue categories = entry.getOptional("categories").orElse(null);
    Optional<CategoryMatch> match =
        entry.getOptional("match").map(rule -> rule.asEnum(CategoryMatch.class));
    if (categories == null) {
      if (match.isPresent()) {
        throw value.createError("match applies to categories; add them, or remove match");
      }
      return value.callWithLocation(
          () ->
              List.of(
                  new Feature(name, entry.getDouble("offset", 0), entry.getDouble("scale", 1))));
    }
    if (entry.getOptional("offset").or(() -> entry.getOptional("scale")).isPresent()) {
      throw value.createError("categories are not scaled; remove offset and scale");
    }
    if (categories.asList().isEmpty()) {
      throw categories.createError("the list is empty; add a category, or remove the feature");
    }
    return value.callWithLocation(
        () ->
            categories.asList().stream()
                .map(
                    category ->
                        Feature.createIndicator(
                            name, category.asText(), match.orElse(CategoryMatch.LOOSE)))
                .toList());
  }

  /** An omitted key has the value of {@code base}, or with another type, its default. */
  private static OptimizerSettings parseOptimizer(YamlValue value, OptimizerSettings base) {
    YamlMapping optimizer =
        value.asMapping(List.of("type", "learning_rate", "l1", "l2", "gradient_clip"));
    OptimizerSettings.Type type =
        optimizer
            .getOptional("type")
            .map(name -> name.asEnum(OptimizerSettings.Type.class))
            .orElse(base.type());
    OptimizerSettings defaults =
        type == base.type() ? base : OptimizerSettings.createDefaults(type);
    return value.callWithLocation(
        () ->
            new OptimizerSettings(
                type,
                optimizer.getDouble("learning_rate", defaults.learningRate()),
                optimizer.getDouble("l1", defaults.l1()),
                optimizer.getDouble("l2", defaults.l2()),
                optimizer.getDouble("gradient_clip", defaults.gradientClip())));
  }

  static Map<String, Object> toDocument(Job job) {
    Map<String, Object> document = new LinkedHashMap<>();
    if (!job.columns().equals(InputColumns.DEFAULTS)) {
      document.put("columns", toEntry(job.columns()));
    }
    document.put(
        "features",
        job.features().stream()
            .collect(
                Collectors.groupingBy(Feature::getColumn, LinkedHashMap::new, Collectors.toList()))
            .values()
            .stream()
            .map(JobFile::toEntry)
            .toList());
    if (!job.hashing().crosses().isEmpty()) {
      document.put("crosses", job.hashing().crosses().stream().map(Cross::listColumns).toList());
    }
    if (job.hasHashedColumns()) {
      document.put("hash_bits", job.hashing().bits());
    }
    document.put("loss", EnumNames.format(job.loss()));
    if (job.labelScale() != LabelScale.DEFAULT) {
      document.put("label_scale", job.labelScale());
    }
    Double zero = 0.0;
    // Without a list of zeros, a feature or a category is added in one place.
    boolean hasWeights = !job.initialWeights().stream().allMatch(zero::equals);
    if (hasWeights || !zero.equals(job.initialIntercept())) {
      Map<String, Object> model = new LinkedHashMap<>();
      model.put("intercept", job.initialIntercept());
      if (hasWeights) {
        model.put("weights", job.initialWeights());
      }
      document.put("initial_model", model);
    }
    document.put("optimizer", toEntry(job.optimizer()));
    if (!job.challengers().isEmpty()) {
      document.put("challengers", job.challengers().stream().map(JobFile::toEntry).toList());
    }
    document.put("batch", Map.of("max_events", job.maxBatchEvents()));
    return document;
  }

  private static Map<String, Object> toEntry(Challenger challenger) {
    Map<String, Object> entry = new LinkedHashMap<>();
    entry.put("name", challenger.name());
    entry.put("optimizer", toEntry(challenger.optimizer()));
    return entry;
  }

  private static Map<String, Object> toEntry(InputColumns columns) {
    Map<String, Object> entry = new LinkedHashMap<>();
    entry.put("stream", columns.stream());
    entry.put("event_id", columns.eventId());
    entry.put("label", columns.label());
    entry.entrySet().removeIf(column -> column.getKey().equals(column.getValue()));
    LabelValues values = columns.labelValues();
    if (values != null) {
      entry.put("negative_label", values.negative());
      entry.put("positive_label", values.positive());
    }
    return entry;
  }

  private static Map<String, Object> toEntry(List<Feature> columnFeatures) {
    Feature first = columnFeatures.getFirst();
    Map<String, Object> entry = new LinkedHashMap<>();
    entry.put("name", first.getColumn());
    if (first.isHashed()) {
      entry.put("hashed", true);
      if (first.keepLatest() > 0) {
        entry.put("keep_latest", first.keepLatest());
      }
    } else if (first.category() == null) {
      entry.put("offset", first.offset());
      entry.put("scale", first.scale());
    } else {
      if (first.match() != CategoryMatch.LOOSE) {
        entry.put("match", EnumNames.format(first.match()));
      }
      entry.put("categories", columnFeatures.stream().map(Feature::category).toList());
    }
    return entry;
  }

  public static Map<String, Object> toEntry(OptimizerSettings optimizer) {
    Map<String, Object> entry = new LinkedHashMap<>();
    entry.put("type", EnumNames.format(optimizer.type()));
    entry.put("learning_rate", optimizer.learningRate());
    entry.put("l1", optimizer.l1());
    entry.put("l2", optimizer.l2());
    entry.put("gradient_clip", optimizer.gradientClip());
    return entry;
  }
}
