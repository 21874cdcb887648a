package io.ecstream.cli.csv;

import io.ecstream.core.model.InputColumns;
import io.ecstream.core.model.LabelValues;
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
    InputColumns defaults = InputColumns.DEFAULTS;
    return new EventLayout(
        findIdentifier(header, names.stream(), defaults.stream()),
        findIdentifier(header, names.eventId(), defaults.eventId()),
        findEither(header, names.label(), defaults.label()),
        header.findColumn("sample_weight"),
        header.findColumn(SERVED_PREDICTION),
        header.findColumn(names.label()) < 0 ? null : names.labelValues());
  }

  public IntStream listIndexes() {
    return IntStream.of(stream, eventId, label, sampleWeight, servedPrediction);
  }

  private static int findIdentifier(CsvHeader header, String name, String defaultName) {
    int column = findEither(header, name, defaultName);
    return column >= 0 || name.equals(defaultName) ? column : header.getColumns(List.of(name))[0];
  }

  private static int findEither(CsvHeader header, String name, String defaultName) {
    int column = header.findColumn(name);
    return column >= 0 ? column : header.findColumn(defaultName);
  }
}
