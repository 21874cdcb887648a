package io.ecstream.config.fields;

import io.ecstream.config.JobDescriptions;
import io.ecstream.core.model.InputColumns;
import io.ecstream.core.model.LabelValues;
import io.ecstream.protocol.InvalidEventException;
import io.ecstream.protocol.v1.JobDescription;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Maps the names of an input to the fields of an event. Case is ignored, and a space or a hyphen
 * equals an underscore. The stream, the id and the label may also have the name of an earlier job,
 * or the default name. Immutable.
 */
public final class FieldNames {
  // The indexes of the fields. The current feature columns follow, then those of earlier jobs.
  public static final int UNKNOWN = -1;
  public static final int STREAM = 0;
  public static final int EVENT_ID = 1;
  public static final int LABEL = 2;
  public static final int SAMPLE_WEIGHT = 3;
  public static final int SERVED_PREDICTION = 4;
  public static final int FIRST_FEATURE = 5;

  /** A job without features whose columns have the default names. */
  public static final FieldNames DEFAULTS =
      new FieldNames(List.of(JobDescription.getDefaultInstance()));

  /** A name of {@code field} in the job that is {@code age} jobs before the current one. */
  private record Alias(String name, int field, int age, @Nullable LabelValues labelValues) {}

  private final JobDescription job;
  private final List<FeatureColumn> featureColumns;
  private final int streamFeatureField;
  private final List<String> currentNames = new ArrayList<>();
  private final Map<String, Alias> exactAliases = new HashMap<>();
  private final Map<String, Alias> normalizedAliases = new HashMap<>();

  /** The field indexes of the features of each job. */
  private final List<BitSet> featureSets = new ArrayList<>();

  /** {@code jobs} are those that a cluster has had, and the last is the current one. */
  public FieldNames(List<JobDescription> jobs) {
    job = jobs.getLast();
    featureColumns = FeatureColumn.listColumns(job);
    currentNames.addAll(listColumnNames(JobDescriptions.getColumns(job)));
    List<String> streamColumns =
        job.getFeaturesList().stream()
            .filter(feature -> JobDescriptions.isStreamCategory(job, feature))
            .map(JobDescription.Feature::getColumn)
            .toList();
    streamFeatureField =
        IntStream.range(0, featureColumns.size())
            .filter(index -> streamColumns.contains(featureColumns.get(index).getName()))
            .map(index -> FIRST_FEATURE + index)
            .findFirst()
            .orElse(UNKNOWN);
    if (streamFeatureField != UNKNOWN) {
      addAlias(new Alias(getName(STREAM), STREAM, 0, null));
      addAlias(new Alias(streamColumns.getFirst(), STREAM, 0, null));
    }
    for (int age = 0; age < jobs.size(); age++) {
      JobDescription source = jobs.get(jobs.size() - 1 - age);
      // The features come first, since a job can have one with the name served_prediction.
      addFeatures(source, age);
      addColumns(JobDescriptions.getColumns(source), age);
    }
    addColumns(InputColumns.DEFAULTS, jobs.size());
  }

  /** Returns the form in which two names are compared if they are not equal. */
  public static String normalizeName(String name) {
    return InputColumns.normalizeColumnName(name);
  }

  /** Returns the current job. */
  public JobDescription getJob() {
    return job;
  }

  public int getFieldCount() {
    return currentNames.size();
  }

  /** Returns the index after the last feature column of the current job. */
  public int getFeatureEndIndex() {
    return FIRST_FEATURE + featureColumns.size();
  }

  /** Returns the columns of the fields from {@link #FIRST_FEATURE} up to that index. */
  public List<FeatureColumn> getFeatureColumns() {
    return featureColumns;
  }

  /** Returns whether {@code field} is a text column of the current job. */
  public boolean isCategorical(int field) {
    return field >= FIRST_FEATURE
        && field < getFeatureEndIndex()
        && getFeatureColumn(field).isCategorical();
  }

  /** Returns the column of {@code field}, which is a feature of the current job. */
  public FeatureColumn getFeatureColumn(int field) {
    return featureColumns.get(field - FIRST_FEATURE);
  }

  /**
   * Returns the text column whose value is the stream, or {@link #UNKNOWN}. No name maps to it,
   * since its name maps to {@link #STREAM}.
   */
  public int getStreamFeatureField() {
    return streamFeatureField;
  }

  public String getName(int field) {
    return currentNames.get(field);
  }

  /** Returns the field that {@code name} denotes unless the input has a better match for it. */
  public int findField(String name) {
    Alias alias = findAlias(name);
    return alias == null ? UNKNOWN : alias.field();
  }

  /** Returns the spelling of the classes in the job that has {@code name} as its label. */
  public @Nullable LabelValues findLabelValues(String name) {
    Alias alias = findAlias(name);
    return alias == null ? null : alias.labelValues();
  }

  /**
   * Returns the job's names of the columns that {@link #matchNames} selects, and the current name
   * where {@code names} has none.
   */
  public InputColumns selectColumns(List<String> names) {
    int[] indexes = matchNames(names, "columns");
    String[] selected = new String[LABEL + 1];
    for (int field = 0; field <= LABEL; field++) {
      Alias alias = indexes[field] < 0 ? null : findAlias(names.get(indexes[field]));
      selected[field] = alias == null ? getName(field) : alias.name();
    }
    return new InputColumns(
        selected[STREAM], selected[EVENT_ID], selected[LABEL], findLabelValues(selected[LABEL]));
  }

  /**
   * Returns the index in {@code names} of each field, or -1. The name of the newest job is
   * preferred, and then an exact match.
   *
   * @param noun what a message calls the names, in the plural
   * @throws InvalidEventException if two names match a current field equally well
   */
  public int[] matchNames(List<String> names, String noun) {
    int[] indexes = new int[getFieldCount()];
    int[] ranks = new int[getFieldCount()];
    int[] tiedIndexes = new int[getFieldCount()];
    Arrays.fill(indexes, -1);
    Arrays.fill(ranks, Integer.MAX_VALUE);
    for (int index = 0; index < names.size(); index++) {
      Alias alias = findAlias(names.get(index));
      if (alias == null) {
        continue;
      }
      int rank = 2 * alias.age() + (alias.name().equals(names.get(index)) ? 0 : 1);
      if (rank < ranks[alias.field()]) {
        ranks[alias.field()] = rank;
        indexes[alias.field()] = index;
        tiedIndexes[alias.field()] = 0;
      } else if (rank == ranks[alias.field()]) {
        tiedIndexes[alias.field()] = index;
      }
    }
    for (int field = 0; field < getFeatureEndIndex(); field++) {
      if (tiedIndexes[field] > 0) {
        throw new InvalidEventException(
            "%s %d and %d are both named '%s'; rename or remove one"
                .formatted(noun, indexes[field] + 1, tiedIndexes[field] + 1, getName(field)));
      }
    }
    return indexes;
  }

  /** Returns whether {@code presentFields} has all features of the current or an earlier job. */
  public boolean hasFeaturesOfAnyJob(BitSet presentFields) {
    for (BitSet features : featureSets) {
      BitSet absentFeatures = (BitSet) features.clone();
      absentFeatures.andNot(presentFields);
      if (absentFeatures.isEmpty()) {
        return true;
      }
    }
    return false;
  }

  private @Nullable Alias findAlias(String name) {
    Alias alias = exactAliases.get(name);
    return alias != null ? alias : normalizedAliases.get(normalizeName(name));
  }

  private void addFeatures(JobDescription source, int age) {
    BitSet features = new BitSet();
    for (FeatureColumn column : FeatureColumn.listColumns(source)) {
      // Two columns of one job may differ only in a space, a hyphen or an underscore.
      Alias alias = age == 0 ? null : findAlias(column.getName());
      if (alias == null) {
        alias = new Alias(column.getName(), currentNames.size(), age, null);
        currentNames.add(column.getName());
        addAlias(alias);
      }
      features.set(alias.field());
    }
    featureSets.add(features);
  }

  private void addColumns(InputColumns columns, int age) {
    List<String> names = listColumnNames(columns);
    for (int field = 0; field < names.size(); field++) {
      if (age == 0 || findAlias(names.get(field)) == null) {
        addAlias(
            new Alias(names.get(field), field, age, field == LABEL ? columns.labelValues() : null));
      }
    }
  }

  private void addAlias(Alias alias) {
    // Jackson interns the names that it reads, which makes their comparison cheap.
    exactAliases.putIfAbsent(alias.name().intern(), alias);
    normalizedAliases.putIfAbsent(normalizeName(alias.name()), alias);
  }

  private static List<String> listColumnNames(InputColumns columns) {
    return List.of(
        columns.stream(), columns.eventId(), columns.label(), "sample_weight", "served_prediction");
  }
}
