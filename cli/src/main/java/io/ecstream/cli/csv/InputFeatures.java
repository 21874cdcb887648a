package io.ecstream.cli.csv;

import io.ecstream.config.JobDescriptions;
import io.ecstream.config.fields.FieldNames;
import io.ecstream.core.model.FeatureMapping;
import io.ecstream.core.model.InputColumns;
import io.ecstream.protocol.v1.JobDescription;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Selects the feature columns of an input for a cluster that has had several jobs. */
public final class InputFeatures {
  private InputFeatures() {}

  /**
   * Returns those of {@code jobs} whose features are all in {@code header}. If there is none, it
   * returns the last job, so that the parser reports which of its columns are missing. Where the
   * header lacks a job's stream, id or label column, the name from an earlier job is used.
   */
  public static List<JobDescription> findMatchingJobs(CsvHeader header, List<JobDescription> jobs) {
    if (jobs.size() == 1) {
      return jobs;
    }
    List<JobDescription> matches = new ArrayList<>();
    for (int index = 0; index < jobs.size(); index++) {
      JobDescription job = jobs.get(index);
      if (hasFeatureColumns(header, job)) {
        matches.add(JobDescriptions.replaceColumns(job, selectColumns(header, jobs, index)));
      }
    }
    return matches.isEmpty() ? List.of(jobs.getLast()) : matches;
  }

  public static boolean hasFeatureColumns(CsvHeader header, JobDescription job) {
    return listColumnNames(job).stream().allMatch(name -> header.findColumn(name) >= 0);
  }

  /** Returns the newest names that {@code header} has, for the features of job {@code index}. */
  private static InputColumns selectColumns(
      CsvHeader header, List<JobDescription> jobs, int index) {
    List<JobDescription> namingJobs = new ArrayList<>(jobs.subList(0, index + 1));
    InputColumns earlier = header.selectColumns(new FieldNames(namingJobs));
    for (JobDescription later : jobs.subList(index + 1, jobs.size())) {
      namingJobs.add(later.toBuilder().clearFeatures().build());
    }
    InputColumns newest = header.selectColumns(new FieldNames(namingJobs));
    InputColumns labelSource = header.findColumn(newest.label()) >= 0 ? newest : earlier;
    return new InputColumns(
        header.findColumn(newest.stream()) >= 0 ? newest.stream() : earlier.stream(),
        header.findColumn(newest.eventId()) >= 0 ? newest.eventId() : earlier.eventId(),
        labelSource.label(),
        labelSource.labelValues());
  }

  /**
   * Returns the last of {@code jobs}, with the features that only the others have appended. A
   * category that two jobs match differently is two features of one name, as is a column that only
   * one job hashes.
   */
  public static JobDescription mergeFeatures(List<JobDescription> jobs) {
    record Key(String name, boolean isExact, boolean isHashed) {}
    Map<Key, JobDescription.Feature> featuresByKey = new LinkedHashMap<>();
    for (JobDescription job : jobs.reversed()) {
      job.getFeaturesList()
          .forEach(
              feature ->
                  featuresByKey.putIfAbsent(
                      new Key(feature.getName(), feature.getIsExact(), feature.getIsHashed()),
                      feature));
    }
    return jobs.getLast().toBuilder()
        .clearFeatures()
        .addAllFeatures(featuresByKey.values())
        .build();
  }

  /** Returns the mapping from the features of {@code source} to those of {@code target}. */
  public static FeatureMapping mapFeatures(JobDescription source, JobDescription target) {
    return FeatureMapping.matchFeatures(
        JobDescriptions.listFeatures(source), JobDescriptions.listFeatures(target));
  }

  /** Returns {@code job} without the features that {@code header} lacks, unless it lacks all. */
  public static JobDescription retainColumns(CsvHeader header, JobDescription job) {
    List<JobDescription.Feature> features =
        job.getFeaturesList().stream()
            .filter(feature -> header.findColumn(JobDescriptions.getColumnName(feature)) >= 0)
            .toList();
    return features.isEmpty()
        ? job
        : job.toBuilder().clearFeatures().addAllFeatures(features).build();
  }

  /** Returns the names of the columns from which the features of {@code job} are read. */
  static List<String> listColumnNames(JobDescription job) {
    return job.getFeaturesList().stream().map(JobDescriptions::getColumnName).distinct().toList();
  }

  public static List<String> listNames(JobDescription job) {
    return job.getFeaturesList().stream().map(JobDescription.Feature::getName).toList();
  }
}
