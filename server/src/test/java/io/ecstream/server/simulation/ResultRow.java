package io.ecstream.server.simulation;

import io.ecstream.protocol.Columns;
import io.ecstream.protocol.EventView;
import io.ecstream.protocol.v1.ResultBatch;
import io.ecstream.protocol.v1.StreamFilter;
import io.ecstream.server.results.ResultStore;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** One result, for comparing what a subscriber of some streams receives with the reference run. */
record ResultRow(
    long offset,
    long batch,
    long modelVersion,
    String stream,
    String id,
    double label,
    double servedPrediction,
    long predictionBits) {

  static boolean matchesFilter(StreamFilter filter, String stream) {
    return filter.getNamesList().contains(stream)
        || filter.getPrefixesList().stream().anyMatch(stream::startsWith);
  }

  static List<ResultRow> listExpectedRows(
      SimulatedCluster cluster,
      long startOffset,
      long endOffset,
      Predicate<String> includesStream) {
    List<ResultRow> rows = new ArrayList<>();
    long offset = startOffset;
    while (offset < endOffset) {
      ResultBatch batch = cluster.history.getExpectedResults().getBatchAt(offset);
      EventView events = new EventView(batch.getEvents());
      for (; offset < Math.min(endOffset, ResultStore.getEndOffset(batch)); offset++) {
        int row = (int) (offset - batch.getFirstOffset());
        if (includesStream.test(events.getStream(row))) {
          rows.add(readRow(batch, events, row));
        }
      }
    }
    return rows;
  }

  static Stream<ResultRow> streamRows(ResultBatch run) {
    EventView events = new EventView(run.getEvents());
    return IntStream.range(0, Columns.countResults(run)).mapToObj(row -> readRow(run, events, row));
  }

  private static ResultRow readRow(ResultBatch rows, EventView events, int row) {
    return new ResultRow(
        rows.getFirstOffset() + row,
        rows.getBatch(),
        rows.getModelVersion(),
        events.getStream(row),
        events.formatId(row),
        events.getLabel(row),
        events.getServedPrediction(row),
        Columns.viewColumn(rows.getPredictions()).getLong(row * Long.BYTES));
  }
}
