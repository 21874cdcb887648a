package io.ecstream.cli.csv;

import io.ecstream.client.Event;
import io.ecstream.client.EventColumnsBuilder;
import io.ecstream.config.JobDescriptions;
import io.ecstream.config.fields.FieldValues;
import io.ecstream.protocol.Columns;
import io.ecstream.protocol.EventValidator;
import io.ecstream.protocol.InvalidEventException;
import io.ecstream.protocol.v1.EventColumns;
import io.ecstream.protocol.v1.JobDescription;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Converts blocks of rows to validated events of one job. Thread-safe. */
final class EventParser {
  /**
   * The events of a block, up to its first invalid row.
   *
   * @param epochSeconds the time of each event, NaN for a row of empty values; empty without a time
   *     column
   * @param failure the fault of that row, if there is one
   * @param minusOneLine the first line with the binary label -1, or 0
   * @param unterminatedLine the line of the last event if no line break follows it, or 0
   * @param lines the line of each event
   * @param identities that of each parsed row; empty without an identity parser
   * @param sums covers the numeric features and the label
   * @param emptyRows the events that are rows of empty values
   * @param emptyIdLinesByRow the events whose field in the id column is empty; their id is 0
   * @param faultsByRow the events that are refused unless they are committed
   */
  @SuppressWarnings("ArrayRecordComponent")
  record ParsedBlock(
      EventColumns events,
      double[] epochSeconds,
      @Nullable CsvException failure,
      long minusOneLine,
      long unterminatedLine,
      long[] lines,
      List<RowIdentity> identities,
      TotalsSumCheck.Block sums,
      BitSet emptyRows,
      NavigableMap<Integer, Long> emptyIdLinesByRow,
      NavigableMap<Integer, CsvException> faultsByRow) {

    int countNonemptyEvents(int firstRow) {
      return (int)
          IntStream.range(firstRow, lines.length).filter(row -> !emptyRows.get(row)).count();
    }

    /** Returns the events before {@code row}, which is invalid for {@code cause}. */
    ParsedBlock truncateEvents(int row, CsvException cause) {
      return new ParsedBlock(
          Columns.sliceEvents(events, 0, row),
          Arrays.copyOf(epochSeconds, Math.min(row, epochSeconds.length)),
          cause,
          minusOneLine,
          0,
          Arrays.copyOf(lines, row),
          identities,
          sums,
          emptyRows,
          emptyIdLinesByRow,
          faultsByRow);
    }
  }

  private final CsvOptions options;
  private final CsvHeader header;
  private final EventValidator validator;
  private final boolean hasBinaryLabels;
  private final EventLayout layout;
  private final int timeColumn;
  private final FeatureParser featureParser;

  /** The indexes of the features that are not text. */
  private final int[] numericFeatures;

  /** The names of those features, and then that of the label. */
  private final List<String> summedNames;

  EventParser(CsvHeader header, EventLayout layout, CsvOptions options, JobSelection selection) {
    JobDescription job = selection.parsedJob();
    this.options = options;
    this.header = header;
    validator = new EventValidator(job);
    hasBinaryLabels = job.getLoss() == JobDescription.Loss.LOSS_LOGISTIC;
    this.layout = layout;
    featureParser = new FeatureParser(header, selection);
    numericFeatures =
        IntStream.range(0, job.getFeaturesCount())
            .filter(index -> !JobDescriptions.isText(job.getFeatures(index)))
            .toArray();
    summedNames =
        Stream.concat(
                Arrays.stream(numericFeatures).mapToObj(index -> job.getFeatures(index).getName()),
                Stream.of(JobDescriptions.getColumns(job).label()))
            .toList();
    timeColumn =
        options.timeColumn == null ? -1 : header.getColumns(List.of(options.timeColumn))[0];
  }

  int[] getNumberColumns() {
    return IntStream.concat(
            featureParser.listNumberIndexes(),
            IntStream.of(layout.label(), layout.sampleWeight(), layout.servedPrediction()))
        .filter(column -> column >= 0)
        .toArray();
  }

  int[] getTextColumns() {
    return featureParser.listTextIndexes().toArray();
  }

  RowSequencer createSequencer(CommittedPrefix prefix) {
    return new RowSequencer(
        header, layout.eventId(), prefix, new TotalsSumCheck(header, summedNames));
  }

  boolean hasCategory(List<String> fields) {
    return featureParser.hasCategory(fields);
  }

  ParsedBlock parseBlock(
      UnparsedRows block, @Nullable Function<CsvRow, RowIdentity> identityParser) {
    List<RowIdentity> identities = new ArrayList<>();
    EventCollector collector = new EventCollector();
    CsvException failure = null;
    try {
      boolean hasNul = block.hasNul();
      block.forEachRow(
          row -> {
            if (hasNul) {
              requireNoNul(row);
            }
            collector.addRow(row, block.enclosesTextRows(row));
            if (identityParser != null) {
              identities.add(identityParser.apply(row));
            }
          });
    } catch (CsvException e) {
      // The other fields of a row of totals may be invalid too.
      failure = collector.faultsByRow.getOrDefault(collector.rowCount, e);
    }
    return new ParsedBlock(
        collector.events.takeColumns(),
        collector.epochSeconds.build().toArray(),
        failure,
        collector.minusOneLine,
        collector.lastLine == block.getUnterminatedLine() ? collector.lastLine : 0,
        collector.lines.build().toArray(),
        identities,
        collector.sums,
        collector.emptyRows,
        collector.emptyIdLinesByRow,
        collector.faultsByRow);
  }

  /** Checks the used columns of {@code row}. */
  private void requireNoNul(CsvRow row) {
    IntStream columns = IntStream.concat(featureParser.listHeaderIndexes(), layout.listIndexes());
    for (int column : IntStream.concat(columns, IntStream.of(timeColumn)).toArray()) {
      if (column >= 0 && row.getText(column).indexOf('\0') >= 0) {
        throw new CsvException(
            header.inputName(),
            row.getLine(),
            "column '%s' %s".formatted(header.names().get(column), RecordSplitter.NUL_FAULT));
      }
    }
  }

  private final class EventCollector {
    private final EventColumnsBuilder events = new EventColumnsBuilder();
    private final double[] features = new double[featureParser.getFeatureCount()];
    private final DoubleStream.Builder epochSeconds = DoubleStream.builder();
    private final LongStream.Builder lines = LongStream.builder();
    private final double[] numbers = new double[summedNames.size()];
    private final TotalsCaptions captions = new TotalsCaptions();
    private final TotalsSumCheck.Block sums = new TotalsSumCheck.Block(layout.eventId() >= 0);
    private final BitSet emptyRows = new BitSet();
    private final NavigableMap<Integer, Long> emptyIdLinesByRow = new TreeMap<>();
    private final NavigableMap<Integer, CsvException> faultsByRow = new TreeMap<>();
    private int rowCount;
    private long minusOneLine;
    private long lastLine;

    void addRow(CsvRow row, boolean enclosesTextRows) {
      CsvException fault =
          enclosesTextRows
              ? new CsvException(header.inputName(), row.getLine(), RecordSplitter.QUOTE_FAULT)
              : findFault(row);
      if (fault != null) {
        faultsByRow.put(rowCount, fault);
      }
      if (layout.eventId() < 0 || !row.isFieldBlank(layout.eventId())) {
        addEvent(row, layout.eventId());
        return;
      }
      try {
        addEvent(row, -1);
      } catch (CsvException _) {
        throw IdParser.createEmptyIdException(header, layout.eventId(), row.getLine());
      }
      emptyIdLinesByRow.put(rowCount - 1, row.getLine());
    }

    private @Nullable CsvException findFault(CsvRow row) {
      CsvException fault =
          options.refusesTotalsRows() ? captions.findFault(row, layout.eventId()) : null;
      if (fault == null && layout.eventId() >= 0) {
        fault = IdParser.findFault(row, layout.eventId());
      }
      return fault != null ? fault : featureParser.findRoundedCode(row);
    }

    private void addEvent(CsvRow row, int idColumn) {
      String stream =
          layout.stream() < 0 ? FieldValues.DEFAULT_STREAM : row.getDecodedText(layout.stream());
      String textId = idColumn < 0 ? null : IdParser.findTextId(row, idColumn);
      long eventId = idColumn < 0 || textId != null ? 0 : row.getInteger(idColumn);
      double servedPrediction = readOptionalNumber(row, layout.servedPrediction());
      double label = parseLabel(row);
      double sampleWeight =
          FieldValues.resolveSampleWeight(readOptionalNumber(row, layout.sampleWeight()));
      featureParser.parseFeatures(row, features);
      Event event =
          new Event(stream, eventId, label, sampleWeight, features, textId, servedPrediction);
      try {
        event.validateValues(validator);
        if (!options.allowsLabelsWithoutFeatures) {
          featureParser.requireFeatureWithLabel(label, features);
        }
      } catch (InvalidEventException e) {
        throw new CsvException(header.inputName(), row.getLine(), e.getReason());
      }
      if (timeColumn >= 0) {
        epochSeconds.add(
            row.isBlank() ? Double.NaN : TimeParser.parseEpochSeconds(row, timeColumn));
      }
      events.addEvent(event);
      if (options.refusesTotalsRows()) {
        Arrays.setAll(
            numbers,
            index -> index < numericFeatures.length ? features[numericFeatures[index]] : label);
        sums.addRow(row, numbers);
      }
      if (row.isBlank()) {
        emptyRows.set(rowCount);
      }
      rowCount++;
      lastLine = row.getLine();
      lines.add(lastLine);
    }

    private static double readOptionalNumber(CsvRow row, int column) {
      return column < 0 ? Double.NaN : row.getNumber(column);
    }

    private double parseLabel(CsvRow row) {
      double label = options.readLabel(row, layout);
      if (hasBinaryLabels && label == -1 && minusOneLine == 0) {
        minusOneLine = row.getLine();
      }
      return normalizeLabel(label);
    }
  }

  /**
   * Returns the label of {@code row} under {@code otherLayout}; NaN if it is missing or invalid.
   */
  double findLabel(CsvRow row, EventLayout otherLayout) {
    try {
      return normalizeLabel(options.readLabel(row, otherLayout));
    } catch (CsvException _) {
      return Double.NaN;
    }
  }

  private double normalizeLabel(double label) {
    return hasBinaryLabels && (label == 0 || label == -1) ? 0 : label;
  }
}
