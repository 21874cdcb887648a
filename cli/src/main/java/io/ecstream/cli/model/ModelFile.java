package io.ecstream.cli.model;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.ecstream.config.EnumNames;
import io.ecstream.config.ModelMessages;
import io.ecstream.core.model.CategoryMatch;
import io.ecstream.core.model.ConversionRule;
import io.ecstream.core.model.Feature;
import io.ecstream.core.model.HashSettings;
import io.ecstream.core.model.Job;
import io.ecstream.core.model.Learner;
import io.ecstream.core.model.Model;
import io.ecstream.core.model.OptimizerSettings;
import io.ecstream.protocol.CoefficientArrays;
import io.ecstream.protocol.v1.Coefficients;
import io.ecstream.protocol.v1.ExportModelResponse;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Formats and reads the JSON form of a model, which docs/reference/files.md describes. */
public final class ModelFile {
  private static final List<String> MODEL_KEYS =
      List.of(
          "loss",
          "version",
          "next_batch",
          "features",
          "weights",
          "intercept",
          "crosses",
          "hashed_weights",
          "latest_values",
          "state");
  private static final List<String> FEATURE_KEYS =
      List.of("name", "offset", "scale", "column", "category", "match", "hashed", "keep_latest");
  private static final ObjectMapper MAPPER =
      new ObjectMapper()
          .enable(JsonParser.Feature.STRICT_DUPLICATE_DETECTION)
          .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS.mappedFeature())
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

  /**
   * A parsed file.
   *
   * @param model converted to the job; with a reset optimizer state if {@code state} is null
   */
  public record Content(Model model, long nextBatch, @Nullable TrainingState state) {}

  private ModelFile() {}

  public static String formatModel(Job job, ExportModelResponse model) {
    return createDocument(job, model).toPrettyString() + "\n";
  }

  static String formatModelWithState(
      Job job, ExportModelResponse model, Map<Long, Job> earlierJobsByEpoch) {
    ObjectNode document = createDocument(job, model);
    new TrainingState(
            model.getNextOffset(),
            model.getJobEpoch(),
            model.getIsFrozen(),
            job.optimizer(),
            model.getOptimizerStateList(),
            earlierJobsByEpoch)
        .writeState(document.putObject("state"));
    return document.toPrettyString() + "\n";
  }

  private static ObjectNode createDocument(Job job, ExportModelResponse model) {
    ObjectNode document =
        MAPPER
            .createObjectNode()
            .put("loss", EnumNames.format(job.loss()))
            .put("version", model.getModelVersion())
            .put("next_batch", model.getNextBatch());
    ArrayNode features = document.putArray("features");
    for (Feature feature : job.features()) {
      ObjectNode entry =
          features
              .addObject()
              .put("name", feature.name())
              .put("offset", feature.offset())
              .put("scale", feature.scale());
      if (feature.category() != null) {
        entry.put("column", feature.getColumn()).put("category", feature.category());
      }
      if (feature.isHashed()) {
        entry.put("hashed", true).put("keep_latest", feature.keepLatest());
      }
      if (feature.match() != CategoryMatch.LOOSE) {
        entry.put("match", EnumNames.format(feature.match()));
      }
    }
    model.getCoefficients().getWeightsList().forEach(document.putArray("weights")::add);
    document.put("intercept", model.getCoefficients().getIntercept());
    if (job.hasHashedColumns()) {
      document.set("crosses", formatCrosses(job));
      model
          .getCoefficients()
          .getHashedWeightsList()
          .forEach(document.putArray("hashed_weights")::add);
      ArrayNode latestValues = document.putArray("latest_values");
      model
          .getCoefficients()
          .getLatestValuesList()
          .forEach(value -> latestValues.add(value.longValue()));
    }
    return document;
  }

  /**
   * Reads a model, and matches its weights to the job's features by name.
   *
   * @throws IllegalArgumentException if the file is not a model of {@code job}
   */
  public static Content readModel(Path file, Job job) throws IOException {
    return readModel(file, job, ConversionRule.WHOLE_STATE);
  }

  public static Content readModel(Path file, Job job, ConversionRule rule) throws IOException {
    try {
      return parseContent(MAPPER.readTree(Files.readAllBytes(file)), job, rule);
    } catch (JsonProcessingException e) {
      String line = e.getLocation() == null ? "" : ", line " + e.getLocation().getLineNr();
      throw new IllegalArgumentException(
          "%s%s: invalid JSON: %s".formatted(file, line, e.getOriginalMessage()), e);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(file + ": " + e.getMessage(), e);
    }
  }

  private static Content parseContent(JsonNode document, Job job, ConversionRule rule) {
    Learner learner = new Learner(job);
    Coefficients coefficients =
        CoefficientArrays.toMessage(parseCoefficients(document, job)).toBuilder()
            .addAllHashedWeights(getNumbers(document, "hashed_weights"))
            .addAllLatestValues(getNumbers(document, "latest_values"))
            .build();
    checkHashing(document, job);
    Model model =
        ModelMessages.importModel(
            learner, document.path("version").asLong(), coefficients, List.of());
    long nextBatch = document.path("next_batch").asLong();
    if (!document.has("state")) {
      return new Content(model, nextBatch, null);
    }
    TrainingState state = TrainingState.parseState(document.get("state"));
    if (!List.copyOf(indexFeatures(document).keySet()).equals(job.getFeatureNames())) {
      throw new IllegalArgumentException(
          "with a state, features must be in the job's order; remove the state");
    }
    Job origin =
        new Job(
            job.features(),
            Collections.nCopies(job.getFeatureCount(), 0.0),
            0,
            job.loss(),
            state.optimizer(),
            job.maxBatchEvents(),
            job.columns(),
            job.hashing(),
            List.of(),
            job.labelScale());
    if (state.optimizerState().isEmpty()
        && state.optimizer().type() != OptimizerSettings.Type.SGD) {
      throw new IllegalArgumentException(
          "state.optimizer_state has 0 values; remove the state to reset it");
    }
    model =
        ModelMessages.importModel(
            new Learner(origin), model.getVersion(), coefficients, state.optimizerState());
    return new Content(
        learner.convertModel(model, origin, model.getVersion(), rule), nextBatch, state);
  }

  private static JsonNode formatCrosses(Job job) {
    return MAPPER.valueToTree(
        job.hashing().crosses().stream().map(HashSettings.Cross::listColumns).toList());
  }

  /** The index of a hashed weight depends on the columns that expire, and on their order. */
  private static void checkHashing(JsonNode model, Job job) {
    List<Feature> hashedFeatures = new ArrayList<>();
    for (JsonNode entry : model.path("features")) {
      if (entry.path("hashed").asBoolean()) {
        hashedFeatures.add(
            Feature.createHashed(entry.path("name").asText(), entry.path("keep_latest").asInt()));
      }
    }
    if (!hashedFeatures.equals(job.listHashedFeatures())
        || (job.hasHashedColumns() && !model.path("crosses").equals(formatCrosses(job)))) {
      throw new IllegalArgumentException(
          "the hashed columns, their order, their keep_latest or the crosses differ from the job's; import a model of the job that 'ecstream job show' prints");
    }
  }

  private static List<Double> getNumbers(JsonNode model, String key) {
    List<Double> numbers = new ArrayList<>();
    model
        .path(key)
        .forEach(value -> numbers.add(getNumber(value, key + "[" + numbers.size() + "]")));
    return numbers;
  }

  private static double[] parseCoefficients(JsonNode model, Job job) {
    checkKeys(model, "the model", MODEL_KEYS);
    String loss = EnumNames.format(job.loss());
    if (model.has("loss") && !model.get("loss").asText().equals(loss)) {
      throw new IllegalArgumentException(
          "loss is %s, but the job's is \"%s\"".formatted(model.get("loss"), loss));
    }
    Map<String, Integer> indexes = indexFeatures(model);
    double[] coefficients = new double[job.getFeatureCount() + 1];
    for (int jobIndex = 0; jobIndex < job.getFeatureCount(); jobIndex++) {
      Feature feature = job.features().get(jobIndex);
      Integer index = indexes.remove(feature.name());
      if (index == null) {
        throw new IllegalArgumentException(
            "features lacks the job's feature '%s'; add it, with weight 0 to ignore it"
                .formatted(feature.name()));
      }
      checkScaling(model.get("features").get(index), feature);
      coefficients[jobIndex] = getNumber(model.get("weights").get(index), "weights[" + index + "]");
    }
    if (!indexes.isEmpty()) {
      throw new IllegalArgumentException(
          "the job does not have the features " + String.join(", ", indexes.keySet()));
    }
    coefficients[job.getFeatureCount()] = getNumber(model.path("intercept"), "intercept");
    return coefficients;
  }

  private static Map<String, Integer> indexFeatures(JsonNode model) {
    JsonNode features = model.path("features");
    JsonNode weights = model.path("weights");
    if (!features.isArray() || !weights.isArray() || features.size() != weights.size()) {
      throw new IllegalArgumentException(
          "features and weights must be lists of equal length; found %d features and %d weights"
              .formatted(features.size(), weights.size()));
    }
    Map<String, Integer> indexes = new LinkedHashMap<>();
    for (int index = 0; index < features.size(); index++) {
      checkKeys(features.get(index), "features[" + index + "]", FEATURE_KEYS);
      String name = features.get(index).path("name").asText();
      if (indexes.put(name, index) != null) {
        throw new IllegalArgumentException("features has the name '%s' twice".formatted(name));
      }
    }
    return indexes;
  }

  private static void checkScaling(JsonNode entry, Feature expected) {
    String suffix = " of feature '" + expected.name() + "'";
    double offset = entry.has("offset") ? getNumber(entry.get("offset"), "offset" + suffix) : 0;
    double scale = entry.has("scale") ? getNumber(entry.get("scale"), "scale" + suffix) : 1;
    if (offset != expected.offset() || scale != expected.scale()) {
      throw new IllegalArgumentException(
          "feature '%s' has offset %s and scale %s, but the job's has %s and %s; train on features standardized as in 'ecstream model export'"
              .formatted(expected.name(), offset, scale, expected.offset(), expected.scale()));
    }
  }

  static void checkKeys(JsonNode node, String description, List<String> knownKeys) {
    if (!node.isObject()) {
      throw new IllegalArgumentException(
          "%s must be an object with the keys %s".formatted(description, knownKeys));
    }
    for (Map.Entry<String, JsonNode> property : node.properties()) {
      if (!knownKeys.contains(property.getKey())) {
        throw new IllegalArgumentException(
            "%s has the unknown key '%s'; the keys are %s"
                .formatted(description, property.getKey(), knownKeys));
      }
    }
  }

  static double getNumber(JsonNode node, String description) {
    if (!node.isNumber()) {
      throw new IllegalArgumentException(
          "%s is %s, expected a number"
              .formatted(description, node.isMissingNode() ? "missing" : node));
    }
    return node.doubleValue();
  }
}
