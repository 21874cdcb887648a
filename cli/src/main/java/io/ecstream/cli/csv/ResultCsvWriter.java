package io.ecstream.cli.csv;

import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.LineDelimiter;
import de.siegmar.fastcsv.writer.QuoteStrategy;
import io.ecstream.client.Result;
import io.ecstream.client.ResultColumns;
import io.ecstream.protocol.Columns;
import io.ecstream.protocol.EventView;
import io.ecstream.protocol.v1.ResultBatch;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;

/** Formats results as CSV. The same result always gives the same bytes. */
public final class ResultCsvWriter {
  private final ResultFormat format;
  private final CsvWriter writer;

  /** Whether the field that is being written is a stream name or a text id. */
  private boolean isTextField;

  public ResultCsvWriter(OutputStream output, ResultFormat format) {
    this.format = format;
    // Quotes text that a reader could take for a number, or trim.
    QuoteStrategy quoting =
        new QuoteStrategy() {
          @Override
          public boolean quoteValue(int line, int column, String value) {
            return isTextField
                && (!Character.isLetter(value.charAt(0))
                    || Character.isWhitespace(value.charAt(value.length() - 1)));
          }
        };
    writer =
        CsvWriter.builder()
            .lineDelimiter(LineDelimiter.LF)
            .quoteStrategy(quoting)
            .build(output, StandardCharsets.UTF_8);
  }

  public void writeHeader() {
    writer.writeRecord(format.getColumns());
  }

  /** Writes the first {@code rowCount} results of {@code batch}. */
  public void writeResults(ResultColumns batch, int rowCount) {
    String batchNumber = Long.toString(batch.getBatch());
    String modelVersion = Long.toString(batch.getModelVersion());
    for (int row = 0; row < rowCount; row++) {
      writeResult(batch.getResult(row), batchNumber, modelVersion);
    }
  }

  /** Writes the first {@code rowCount} results of {@code batch}, whose events start at firstRow. */
  public void writeResults(ResultBatch batch, EventView events, int firstRow, int rowCount) {
    ByteBuffer predictions = Columns.viewColumn(batch.getPredictions());
    String batchNumber = Long.toString(batch.getBatch());
    String modelVersion = Long.toString(batch.getModelVersion());
    for (int row = firstRow; row < firstRow + rowCount; row++) {
      writeResult(
          new Result(
              batch.getFirstOffset() + row - firstRow,
              batch.getBatch(),
              batch.getModelVersion(),
              events.getStream(row),
              events.hasTextId(row) ? 0 : events.getEventId(row),
              events.getLabel(row),
              predictions.getDouble(),
              events.findTextId(row),
              events.getServedPrediction(row)),
          batchNumber,
          modelVersion);
    }
  }

  public void flush() throws IOException {
    writer.flush();
  }

  /** The caller formats the fields that a micro-batch's results share. */
  private void writeResult(Result result, String batchNumber, String modelVersion) {
    CsvWriter.CsvWriterRecord record = writer.writeRecord();
    record.writeField(Long.toString(result.offset()));
    record.writeField(batchNumber).writeField(modelVersion);
    writeText(record, FormulaEscaping.escapeName(result.stream()));
    if (result.textId() != null) {
      writeText(record, FormulaEscaping.escapeId(result.formatId()));
    } else {
      record.writeField(result.formatId());
    }
    record.writeField(formatOptionalNumber(result.label()));
    // Since Java 19, this is the shortest decimal that parses to the same bits.
    record.writeField(Double.toString(result.prediction()));
    if (format == ResultFormat.WITH_SERVED_PREDICTION) {
      record.writeField(formatOptionalNumber(result.servedPrediction()));
    }
    record.endRecord();
  }

  private void writeText(CsvWriter.CsvWriterRecord record, String text) {
    isTextField = true;
    record.writeField(text);
    isTextField = false;
  }

  private static String formatOptionalNumber(double value) {
    if (Double.isNaN(value)) {
      return "";
    }
    return value == (int) value ? Integer.toString((int) value) : Double.toString(value);
  }
}
