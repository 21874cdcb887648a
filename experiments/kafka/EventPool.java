import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Bytes;
import io.ecstream.core.model.Job;
import io.ecstream.protocol.Columns;
import io.ecstream.protocol.EventView;
import io.ecstream.verify.workload.SyntheticData;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.utils.Utils;

/** Events as a function of their id, which selects a row of a seeded pool. Thread-safe. */
final class EventPool {
  private static final int ROW_COUNT = 200_000;
  static final int PARTITION_COUNT =
      Integer.parseInt(System.getenv().getOrDefault("PARTITION_COUNT", "8"));
  static final List<Integer> ALL_PARTITIONS = IntStream.range(0, PARTITION_COUNT).boxed().toList();
  private static final int FEATURE_COUNT = 40;

  final Job job;
  private final ByteBuffer features;
  private final byte[][] keys = new byte[ROW_COUNT][];
  private final byte[] partitions = new byte[ROW_COUNT];
  private final double[] labels = new double[ROW_COUNT];
  private final byte[][] fields = new byte[ROW_COUNT][];

  EventPool(String dataName, int labelPercent) {
    job = createJob(dataName);
    var rows = parseData(dataName).createRows(job, 1, ROW_COUNT);
    var view = new EventView(rows);
    features = Columns.viewColumn(rows.getFeatures());
    IntStream.range(0, ROW_COUNT)
        .parallel()
        .forEach(
            row -> {
              keys[row] = view.getStream(row).getBytes(UTF_8);
              partitions[row] = (byte) (Utils.toPositive(Utils.murmur2(keys[row])) % PARTITION_COUNT);
              labels[row] = row % 100 < labelPercent ? view.getLabel(row) : Double.NaN;
              fields[row] = encodeFields(row);
            });
  }

  static Job createJob(String dataName) {
    return parseData(dataName).createJob(FEATURE_COUNT);
  }

  byte[] getKey(long id) {
    return keys[getRow(id)];
  }

  double getLabel(long id) {
    return labels[getRow(id)];
  }

  ByteBuffer viewFeatures(long id) {
    return features.slice(getRow(id) * FEATURE_COUNT * Double.BYTES, FEATURE_COUNT * Double.BYTES);
  }

  byte[] encodeEvent(long id) {
    return Bytes.concat(("{\"event_id\":" + id).getBytes(UTF_8), fields[getRow(id)]);
  }

  ProducerRecord<byte[], byte[]> createRecord(String topic, long id) {
    return new ProducerRecord<>(topic, getKey(id), encodeEvent(id));
  }

  /** Returns the choice of Kafka's default partitioner. */
  int getPartition(long id) {
    return partitions[getRow(id)];
  }

  PartitionIds listIds(List<Integer> selected) {
    return new PartitionIds(
        IntStream.range(0, ROW_COUNT).filter(row -> selected.contains(getPartition(row))).toArray());
  }

  /** Splits {@code selected} into at most {@code groupCount} groups with similar event counts. */
  List<List<Integer>> groupPartitions(List<Integer> selected, int groupCount) {
    int[] rowCounts = new int[PARTITION_COUNT];
    IntStream.range(0, ROW_COUNT).forEach(row -> rowCounts[getPartition(row)]++);
    List<List<Integer>> groups =
        Stream.<List<Integer>>generate(ArrayList::new)
            .limit(Math.min(groupCount, selected.size()))
            .toList();
    Comparator<List<Integer>> byRowCount =
        Comparator.comparingInt(group -> group.stream().mapToInt(index -> rowCounts[index]).sum());
    selected.stream()
        .sorted(Comparator.comparingInt(partition -> -rowCounts[partition]))
        .forEachOrdered(partition -> Collections.min(groups, byRowCount).add(partition));
    return groups;
  }

  /** The ascending ids of some partitions. Not thread-safe. */
  static final class PartitionIds {
    private final int[] rows;
    private int nextIndex;
    private long firstId;

    private PartitionIds(int[] rows) {
      this.rows = rows;
    }

    long takeId() {
      if (nextIndex == rows.length) {
        nextIndex = 0;
        firstId += ROW_COUNT;
      }
      return firstId + rows[nextIndex++];
    }
  }

  private static SyntheticData parseData(String name) {
    return SyntheticData.valueOf(name.toUpperCase(Locale.ROOT));
  }

  private static int getRow(long id) {
    return (int) (id % ROW_COUNT);
  }

  private byte[] encodeFields(int row) {
    StringBuilder json = new StringBuilder(",\"label\":").append(formatNumber(labels[row]));
    for (int index = 0; index < FEATURE_COUNT; index++) {
      double value = features.getDouble((row * FEATURE_COUNT + index) * Double.BYTES);
      json.append(",\"" + job.features().get(index).name() + "\":" + formatNumber(value));
    }
    return (json + "}").getBytes(UTF_8);
  }

  private static String formatNumber(double value) {
    if (Double.isNaN(value)) {
      return "null";
    }
    return value == (long) value ? Long.toString((long) value) : Double.toString(value);
  }
}
