package io.ecstream.cli.csv;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.ecstream.protocol.Columns;
import io.ecstream.protocol.EventValidator;
import io.ecstream.protocol.InvalidEventException;
import io.ecstream.protocol.v1.EventColumns;
import io.ecstream.protocol.v1.JobDescription;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Converts blocks of rows to validated events of one job. Thread-safe. */
final class EventParser {
  /**
   * The events of a block, up to its first invalid row.
   *
   * @param failure the fault of that row, if there is one
   * @param zeroLabelLine the first line with the binary label 0, or 0
   * @param negativeLabelLine the first line with the binary label -1, or 0
   */
  record ParsedBlock(
      EventColumns events,
      @Nullable CsvException failure,
      long zeroLabelLine,
      long negativeLabelLine) {}

  private final String inputName;
  private final EventValidator validator;
  private final boolean hasBinaryLabels;
  private final int streamColumn;
  private final int eventIdColumn;
  private final int labelColumn;
  private final int sampleWeightColumn;
  private final int[] featureColumns;

  EventParser(CsvHeader header, JobDescription job) {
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
    ColumnBuffers buffers = new ColumnBuffers(block.getMaxRowCount());
    CsvException failure = null;
    try {
      block.forEachRow(buffers::addRow);
    } catch (CsvException e) {
      failure = e;
    }
    // The validator checks column by column, so the rows before an invalid one are checked again.
    EventColumns events = buffers.toEvents();
    while (true) {
      try {
        validator.validateColumns(events);
        return new ParsedBlock(events, failure, buffers.zeroLabelLine, buffers.negativeLabelLine);
      } catch (InvalidEventException e) {
        failure = new CsvException(inputName, buffers.lines[e.getEventIndex()], e.getReason());
        events = Columns.sliceEvents(events, 0, e.getEventIndex());
      }
    }
  }

  private final class ColumnBuffers {
    private final ByteArrayOutputStream streamNames = new ByteArrayOutputStream();
    private final ByteBuffer streamLengths;
    private final ByteBuffer eventIds;
    private final ByteBuffer labels;
    private final ByteBuffer sampleWeights;
    private final ByteBuffer features;
    private final long[] lines;
    private int rowCount;
    private long zeroLabelLine;
    private long negativeLabelLine;

    ColumnBuffers(int capacity) {
      streamLengths = allocateColumn(capacity * Character.BYTES);
      eventIds = allocateColumn(capacity * Long.BYTES);
      labels = allocateColumn(capacity * Double.BYTES);
      sampleWeights = allocateColumn(sampleWeightColumn < 0 ? 0 : capacity * Double.BYTES);
      features = allocateColumn(capacity * featureColumns.length * Double.BYTES);
      lines = new long[capacity];
    }

    void addRow(CsvRow row) {
      byte[] stream = row.getUtf8(streamColumn);
      if (stream.length > EventValidator.MAX_STREAM_BYTES) {
        throw row.createException(
            streamColumn,
            "has %d bytes, the limit is %d"
                .formatted(stream.length, EventValidator.MAX_STREAM_BYTES));
      }
      streamLengths.putChar((char) stream.length);
      eventIds.putLong(row.getInteger(eventIdColumn));
      labels.putDouble(parseLabel(row));
      if (sampleWeightColumn >= 0) {
        double weight = row.getNumber(sampleWeightColumn);
        sampleWeights.putDouble(Double.isNaN(weight) ? 1 : weight);
      }
      for (int column : featureColumns) {
        features.putDouble(row.getNumber(column));
      }
      streamNames.writeBytes(stream);
      lines[rowCount++] = row.getLine();
    }

    private double parseLabel(CsvRow row) {
      double label = row.getNumber(labelColumn);
      if (!hasBinaryLabels || (label != 0 && label != -1)) {
        return label;
      }
      if (label == 0 && zeroLabelLine == 0) {
        zeroLabelLine = row.getLine();
      } else if (label == -1 && negativeLabelLine == 0) {
        negativeLabelLine = row.getLine();
      }
      return 0;
    }

    /** Returns the complete rows. */
    EventColumns toEvents() {
      return EventColumns.newBuilder()
          .setStreamLengths(wrapColumn(streamLengths))
          .setStreamNames(UnsafeByteOperations.unsafeWrap(streamNames.toByteArray()))
          .setEventIds(wrapColumn(eventIds))
          .setLabels(wrapColumn(labels))
          .setSampleWeights(wrapColumn(sampleWeights))
          .setFeatures(wrapColumn(features))
          .build();
    }

    private static ByteBuffer allocateColumn(int byteCount) {
      return ByteBuffer.allocate(byteCount).order(ByteOrder.LITTLE_ENDIAN);
    }

    @SuppressWarnings("ByteBufferBackingArray")
    private ByteString wrapColumn(ByteBuffer column) {
      int rowBytes = column.capacity() / lines.length;
      return UnsafeByteOperations.unsafeWrap(column.array(), 0, rowCount * rowBytes);
    }
  }
}
