package io.ecstream.config;

import io.ecstream.core.model.CategoryMatch;
import io.ecstream.core.model.Feature;
import io.ecstream.core.model.HashSettings;
import io.ecstream.core.model.HashSettings.Cross;
import io.ecstream.core.model.InputColumns;
import io.ecstream.core.model.Job;
import io.ecstream.core.model.LabelValues;
import io.ecstream.protocol.v1.JobDescription;
import java.util.List;

/** Converts a job to its message in the public API. */
public final class JobDescriptions {
  /** This many of the longest stream names and 4 MiB of features fit the API's 8 MiB message. */
  private static final int MAX_REQUEST_EVENTS = 3800;

  private JobDescriptions() {}

  /** Returns the part of {@code job} that clients use. */
  public static JobDescription describeJob(Job job) {
    JobDescription.Builder description =
        JobDescription.newBuilder()
            .setMaxRequestEvents(Math.min(job.getBatchEventLimit(), MAX_REQUEST_EVENTS))
            .setLoss(
                switch (job.loss()) {
                  case LOGISTIC -> JobDescription.Loss.LOSS_LOGISTIC;
                  case SQUARED -> JobDescription.Loss.LOSS_SQUARED;
                });
    job.features().forEach(feature -> description.addFeatures(describeFeature(feature)));
    if (job.hasHashedColumns()) {
      description.setHashBits(job.hashing().bits());
    }
    for (Cross cross : job.hashing().crosses()) {
      description.addCrossesBuilder().setFirst(cross.first()).setSecond(cross.second());
    }
    return job.columns().equals(InputColumns.DEFAULTS)
        ? description.build()
        : replaceColumns(description.build(), job.columns());
  }

  private static JobDescription.Feature describeFeature(Feature feature) {
    JobDescription.Feature.Builder description =
        JobDescription.Feature.newBuilder()
            .setName(feature.name())
            .setOffset(feature.offset())
            .setScale(feature.scale());
    if (feature.isHashed()) {
      description.setColumn(feature.name()).setIsHashed(true).setKeepLatest(feature.keepLatest());
    } else if (feature.category() != null) {
      description
          .setColumn(feature.getColumn())
          .setCategory(feature.category())
          .setIsExact(feature.match() == CategoryMatch.EXACT);
    }
    return description.build();
  }

  public static List<Feature> listFeatures(JobDescription job) {
    return job.getFeaturesList().stream().map(JobDescriptions::createFeature).toList();
  }

  private static Feature createFeature(JobDescription.Feature feature) {
    if (feature.getIsHashed()) {
      return Feature.createHashed(feature.getName(), feature.getKeepLatest());
    }
    return feature.getCategory().isEmpty()
        ? new Feature(feature.getName(), feature.getOffset(), feature.getScale())
        : Feature.createIndicator(feature.getColumn(), feature.getCategory(), getMatch(feature));
  }

  public static HashSettings getHashSettings(JobDescription job) {
    return job.getHashBits() == 0
        ? HashSettings.DEFAULTS
        : new HashSettings(
            job.getCrossesList().stream()
                .map(cross -> new Cross(cross.getFirst(), cross.getSecond()))
                .toList(),
            job.getHashBits());
  }

  /** Returns whether {@code feature} is a category of a text column, or a hashed one. */
  public static boolean isText(JobDescription.Feature feature) {
    return feature.getIsHashed() || !feature.getCategory().isEmpty();
  }

  public static CategoryMatch getMatch(JobDescription.Feature feature) {
    return feature.getIsExact() ? CategoryMatch.EXACT : CategoryMatch.LOOSE;
  }

  /**
   * Returns whether {@code feature} is a category or the hash of the stream column of {@code job}.
   */
  public static boolean isStreamCategory(JobDescription job, JobDescription.Feature feature) {
    return Feature.normalizeName(feature.getColumn())
        .equals(Feature.normalizeName(getColumns(job).stream()));
  }

  /** Returns the name of the input column from which {@code feature} is read. */
  public static String getColumnName(JobDescription.Feature feature) {
    return feature.getCategory().isEmpty() ? feature.getName() : feature.getColumn();
  }

  public static JobDescription replaceColumns(JobDescription job, InputColumns columns) {
    LabelValues values = columns.labelValues();
    return job.toBuilder()
        .setStreamColumn(columns.stream())
        .setIdColumn(columns.eventId())
        .setLabelColumn(columns.label())
        .setNegativeLabel(values == null ? "" : values.negative())
        .setPositiveLabel(values == null ? "" : values.positive())
        .build();
  }

  public static InputColumns getColumns(JobDescription job) {
    InputColumns defaults = InputColumns.DEFAULTS;
    return new InputColumns(
        job.getStreamColumn().isEmpty() ? defaults.stream() : job.getStreamColumn(),
        job.getIdColumn().isEmpty() ? defaults.eventId() : job.getIdColumn(),
        job.getLabelColumn().isEmpty() ? defaults.label() : job.getLabelColumn(),
        job.getPositiveLabel().isEmpty()
            ? null
            : new LabelValues(job.getNegativeLabel(), job.getPositiveLabel()));
  }
}
