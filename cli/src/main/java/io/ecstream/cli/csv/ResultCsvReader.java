package io.ecstream.cli.csv;

import io.ecstream.client.Result;
import io.ecstream.core.model.InputColumns;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads a result CSV. Background threads parse ahead of the caller. */
public final class ResultCsvReader implements Closeable {
  private static final int BLOCK_ROW_COUNT = 2048;

  private final CsvInput input;
  private final BlockPipeline<List<Result>> blocks;
  private Iterator<Result> rows = Collections.emptyIterator();

  public ResultCsvReader(Path file) throws IOException {
    List<String> names = ResultFormat.DEFAULT.getColumns();
    input = CsvInput.open(file, new CsvOptions(), _ -> names);
    input.allowNul();
    int[] columns = input.getHeader().getColumns(names);
    EventLayout layout = EventLayout.findColumns(input.getHeader(), InputColumns.DEFAULTS);
    int[] numberColumns = {columns[5], columns[6]};
    blocks =
        input.parseBlocks(
            BLOCK_ROW_COUNT,
            layout,
            numberColumns,
            block -> parseRows(block, columns, layout.servedPrediction()));
  }

  public boolean hasServedPredictions() {
    return input.getHeader().findColumn(EventLayout.SERVED_PREDICTION) >= 0;
  }

  /** Returns the next row, or null at the end. */
  public @Nullable Result readResult() throws InterruptedException {
    while (!rows.hasNext()) {
      List<Result> block = blocks.takeBlock();
      if (block == null) {
        return null;
      }
      rows = block.iterator();
    }
    return rows.next();
  }

  private static List<Result> parseRows(UnparsedRows block, int[] columns, int servedColumn) {
    List<Result> parsedRows = new ArrayList<>(block.getMaxRowCount());
    block.forEachRow(
        row -> {
          String textId = IdParser.findTextId(row, columns[4]);
          parsedRows.add(
              new Result(
                  row.getInteger(columns[0]),
                  row.getInteger(columns[1]),
                  row.getInteger(columns[2]),
                  FormulaEscaping.unescapeName(row.getText(columns[3])),
                  textId == null ? row.getInteger(columns[4]) : 0,
                  row.getNumber(columns[5]),
                  row.getNumber(columns[6]),
                  textId == null ? null : FormulaEscaping.unescapeName(textId),
                  servedColumn < 0 ? Double.NaN : row.getNumber(servedColumn)));
        });
    return parsedRows;
  }

  @Override
  public void close() throws IOException {
    blocks.close();
    input.close();
  }
}
