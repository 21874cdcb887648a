package io.ecstream.cli.csv;

import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.LineDelimiter;
import de.siegmar.fastcsv.writer.QuoteStrategy;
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
    writeResults(batch.getMessage(), new EventView(batch.getMessage().getEvents()), 0, rowCount);
  }

  /** Writes the first {@code rowCount} results of {@code batch}, whose events start at firstRow. */
  public void writeResults(ResultBatch batch, EventView events, int firstRow, int rowCount) {
    ByteBuffer predictions = Columns.viewColumn(batch.getPredictions());
    String batchNumber = Long.toString(batch.getBatch());
    String modelVersion = Long.toString(batch.getModelVersion());
    for (int row = firstRow; row < firstRow + rowCount; row++) {
      CsvWriter.CsvWriterRecord record = writer.writeRecord();
      record.writeField(Long.toString(batch.getFirstOffset() + row - firstRow));
      record.writeField(batchNumber).writeField(modelVersion);
      writeText(record, FormulaEscaping.escapeName(events.getStream(row)));
      if (events.hasTextId(row)) {
        writeText(record, FormulaEscaping.escapeId(events.formatId(row)));
      } else {
        record.writeField(events.formatId(row));
      }
      record.writeField(formatOptionalNumber(events.getLabel(row)));
      // Since Java 19, this is the shortest decimal that parses to the same bits.
      record.writeField(Double.toString(predictions.getDouble()));
      if (format == ResultFormat.WITH_SERVED_PREDICTION) {
        record.writeField(formatOptionalNumber(events.getServedPrediction(row)));
      }
      record.endRecord();
    }
  }

  public void flush() throws IOException {
    writer.flush();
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
