package io.ecstream.cli.csv;

import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.LineDelimiter;
import de.siegmar.fastcsv.writer.QuoteStrategy;
import io.ecstream.client.ResultColumns;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** Formats results as CSV. The same result always gives the same bytes. */
public final class ResultCsvWriter {
  public static final List<String> COLUMNS =
      List.of("offset", "batch", "model_version", "stream", "event_id", "label", "probability");
  public static final String HEADER_LINE = String.join(",", COLUMNS) + "\n";

  private static final int STREAM_COLUMN = COLUMNS.indexOf("stream");

  /** Quotes a stream name that a reader could take for a number, or trim. */
  private static final QuoteStrategy STREAM_QUOTING =
      new QuoteStrategy() {
        @Override
        public boolean quoteValue(int line, int column, String value) {
          return column == STREAM_COLUMN
              && (!Character.isLetter(value.charAt(0))
                  || Character.isWhitespace(value.charAt(value.length() - 1)));
        }
      };

  private final CsvWriter writer;

  public ResultCsvWriter(OutputStream output) {
    writer =
        CsvWriter.builder()
            .lineDelimiter(LineDelimiter.LF)
            .quoteStrategy(STREAM_QUOTING)
            .build(output, StandardCharsets.UTF_8);
  }

  public void writeHeader() {
    writer.writeRecord(COLUMNS);
  }

  /** Writes the first {@code rowCount} results of {@code batch}. */
  public void writeResults(ResultColumns batch, int rowCount) {
    String batchNumber = Long.toString(batch.getBatch());
    String modelVersion = Long.toString(batch.getModelVersion());
    for (int row = 0; row < rowCount; row++) {
      writer.writeRecord(
          Long.toString(batch.getFirstOffset() + row),
          batchNumber,
          modelVersion,
          FormulaEscaping.escapeName(batch.getStream(row)),
          Long.toString(batch.getEventId(row)),
          formatLabel(batch.getLabel(row)),
          // Since Java 19, this is the shortest decimal that parses to the same bits.
          Double.toString(batch.getPrediction(row)));
    }
  }

  public void flush() throws IOException {
    writer.flush();
  }

  private static String formatLabel(double label) {
    if (Double.isNaN(label)) {
      return "";
    }
    return label == (int) label ? Integer.toString((int) label) : Double.toString(label);
  }
}
