package io.ecstream.cli.csv;

import io.ecstream.config.JobDescriptions;
import io.ecstream.config.fields.FieldNames;
import io.ecstream.core.model.InputColumns;
import io.ecstream.core.model.LabelValues;
import io.ecstream.protocol.v1.JobDescription;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The indexes of a header's columns other than the features; -1 for an absent column.
 *
 * @param labelValues those of the job, if {@code label} is the column that the job names
 */
public record EventLayout(
    int stream,
    int eventId,
    int label,
    int sampleWeight,
    int servedPrediction,
    @Nullable LabelValues labelValues) {
  static final String SERVED_PREDICTION = "served_prediction";

  /**
   * Finds each column under its name in {@code names}, or else under its default name.
   *
   * @throws CsvException if {@code names} has a non-default stream or id, and neither is found
   */
  public static EventLayout findColumns(CsvHeader header, InputColumns names) {
    return findColumns(
        header, JobDescriptions.replaceColumns(JobDescription.getDefaultInstance(), names));
  }

  /** Like the other overload, but never takes a feature of {@code job} as another column. */
  static EventLayout findColumns(CsvHeader header, JobDescription job) {
    FieldNames fields = new FieldNames(List.of(job));
    InputColumns names = header.selectColumns(fields);
    int label = header.findColumn(names.label());
    // The merged features of earlier jobs can include the label column, which hides its values.
    InputColumns jobNames = JobDescriptions.getColumns(job);
    InputColumns labelSource = names.label().equals(jobNames.label()) ? jobNames : names;
    return new EventLayout(
        findIdentifier(header, names.stream(), InputColumns.DEFAULTS.stream()),
        findIdentifier(header, names.eventId(), InputColumns.DEFAULTS.eventId()),
        label,
        header.findColumn("sample_weight"),
        fields.findField(SERVED_PREDICTION) == FieldNames.SERVED_PREDICTION
            ? header.findColumn(SERVED_PREDICTION)
            : -1,
        label < 0 ? null : labelSource.labelValues());
  }

  public IntStream listIndexes() {
    return IntStream.of(stream, eventId, label, sampleWeight, servedPrediction);
  }

  private static int findIdentifier(CsvHeader header, String name, String defaultName) {
    return name.equals(defaultName) ? header.findColumn(name) : header.getColumns(List.of(name))[0];
  }
}
