package io.ecstream.cli.csv;

import io.ecstream.client.Event;
import io.ecstream.client.EventColumnsBuilder;
import io.ecstream.protocol.EventValidator;
import io.ecstream.protocol.InvalidEventException;
import io.ecstream.protocol.v1.EventColumns;
import io.ecstream.protocol.v1.JobDescription;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Converts blocks of rows to validated events of one job. Thread-safe. */
final class EventParser {
  /**
   * The events of a block, up to its first invalid row.
   *
   * @param failure the fault of that row, if there is one
   * @param minusOneLine the first line with the binary label -1, or 0
   * @param unterminatedLine the line of the last event if no line break follows it, or 0
   */
  record ParsedBlock(
      EventColumns events,
      @Nullable CsvException failure,
      long minusOneLine,
      long unterminatedLine) {}

  private final CsvOptions options;
  private final String inputName;
  private final EventValidator validator;
  private final boolean hasBinaryLabels;
  private final int streamColumn;
  private final int eventIdColumn;
  private final int labelColumn;
  private final int sampleWeightColumn;
  private final int[] featureColumns;

  EventParser(CsvHeader header, CsvOptions options, JobDescription job) {
    this.options = options;
    inputName = header.inputName();
    validator = new EventValidator(job);
    hasBinaryLabels = job.getLoss() == JobDescription.Loss.LOSS_LOGISTIC;
    streamColumn = header.findColumn(EventCsvReader.STREAM);
    eventIdColumn = header.findColumn(EventCsvReader.EVENT_ID);
    labelColumn = header.findColumn(EventCsvReader.LABEL);
    sampleWeightColumn = header.findColumn(EventCsvReader.SAMPLE_WEIGHT);
    featureColumns =
        header.getColumns(
            job.getFeaturesList().stream().map(JobDescription.Feature::getName).toList());
  }

  int[] getNumberColumns() {
    return IntStream.concat(
            Arrays.stream(featureColumns), IntStream.of(labelColumn, sampleWeightColumn))
        .filter(column -> column >= 0)
        .toArray();
  }

  ParsedBlock parseBlock(RowBlock block) {
    EventCollector collector = new EventCollector();
    CsvException failure = null;
    try {
      block.forEachRow(collector::addRow);
    } catch (CsvException e) {
      failure = e;
    }
    return new ParsedBlock(
        collector.events.takeColumns(),
        failure,
        collector.minusOneLine,
        collector.lastLine == block.getUnterminatedLine() ? collector.lastLine : 0);
  }

  private final class EventCollector {
    private final EventColumnsBuilder events = new EventColumnsBuilder();
    private final double[] features = new double[featureColumns.length];
    private long minusOneLine;
    private long lastLine;

    void addRow(CsvRow row) {
      String stream = row.getDecodedText(streamColumn);
      long eventId = row.getInteger(eventIdColumn);
      double label = parseLabel(row);
      double sampleWeight = parseSampleWeight(row);
      for (int index = 0; index < features.length; index++) {
        features[index] = row.getNumber(featureColumns[index]);
      }
      try {
        validator.validateEvent(stream, eventId, label, sampleWeight, features);
      } catch (InvalidEventException e) {
        throw new CsvException(inputName, row.getLine(), e.getReason());
      }
      events.addEvent(new Event(stream, eventId, label, sampleWeight, features));
      lastLine = row.getLine();
    }

    private double parseSampleWeight(CsvRow row) {
      double weight = sampleWeightColumn < 0 ? 1 : row.getNumber(sampleWeightColumn);
      return Double.isNaN(weight) ? 1 : weight;
    }

    private double parseLabel(CsvRow row) {
      double label = options.readLabel(row, labelColumn);
      if (!hasBinaryLabels || (label != 0 && label != -1)) {
        return label;
      }
      if (label == -1 && minusOneLine == 0) {
        minusOneLine = row.getLine();
      }
      return 0;
    }
  }
}
