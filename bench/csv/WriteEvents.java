import io.ecstream.protocol.Columns;
import io.ecstream.protocol.EventView;
import io.ecstream.protocol.v1.EventColumns;
import io.ecstream.verify.workload.SyntheticData;
import java.io.IOException;
import java.io.Writer;
import java.math.BigDecimal;
import java.nio.DoubleBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Writes the rows of `ecstream bench` as an input CSV. Arguments: freight|gaussian COUNT FILE. */
final class WriteEvents {
  private static final int FEATURE_COUNT = 40;
  private static final int DISTINCT_ROW_COUNT = 100_003;
  private static final int EVENTS_PER_LABEL = 50;

  public static void main(String[] arguments) throws IOException {
    SyntheticData data = SyntheticData.valueOf(arguments[0].toUpperCase(Locale.ROOT));
    int eventCount = Integer.parseInt(arguments[1]);
    var job = data.createJob(FEATURE_COUNT);
    EventColumns rows = data.createRows(job, 1, DISTINCT_ROW_COUNT);
    EventView view = new EventView(rows);
    DoubleBuffer values = Columns.viewColumn(rows.getFeatures()).asDoubleBuffer();
    List<String> features =
        IntStream.range(0, DISTINCT_ROW_COUNT)
            .parallel()
            .mapToObj(row -> formatFeatures(values, row))
            .toList();
    try (Writer writer = Files.newBufferedWriter(Path.of(arguments[2]))) {
      writer.write("stream,event_id,label," + String.join(",", job.getFeatureNames()) + "\n");
      for (int id = 0; id < eventCount; id++) {
        int row = id % DISTINCT_ROW_COUNT;
        String label = id % EVENTS_PER_LABEL == 0 ? formatNumber(view.getLabel(row)) : "";
        writer.write(view.getStream(row) + "," + id + "," + label + "," + features.get(row) + "\n");
      }
    }
  }

  private static String formatFeatures(DoubleBuffer values, int row) {
    return IntStream.range(0, FEATURE_COUNT)
        .mapToObj(column -> formatNumber(values.get(row * FEATURE_COUNT + column)))
        .collect(Collectors.joining(","));
  }

  private static String formatNumber(double value) {
    return Double.isNaN(value)
        ? ""
        : BigDecimal.valueOf(value).stripTrailingZeros().toPlainString();
  }
}
