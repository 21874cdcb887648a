import io.ecstream.client.ResultColumns;
import io.ecstream.core.model.ReferenceRun;
import io.ecstream.core.numeric.LittleEndian;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * Compares each prediction of a new cluster with the bits of a reference run on the pool's rows. A
 * result is also wrong unless it has its partition's next id. For one thread.
 */
final class PredictionCheck {
  /** By partition, over the offsets and the reference's predictions. */
  final long[] digests = new long[EventPool.PARTITION_COUNT];

  long resultCount;
  long wrongCount;

  private final EventPool pool;
  private final ReferenceRun reference;
  private final List<ResultColumns> batchParts = new ArrayList<>();
  private final List<EventPool.PartitionIds> ids;
  private ByteBuffer rows = LittleEndian.allocateBytes(0);

  PredictionCheck(EventPool pool) {
    this.pool = pool;
    this.reference = new ReferenceRun(pool.job);
    this.ids = EventPool.ALL_PARTITIONS.stream().map(List::of).map(pool::listIds).toList();
  }

  static long extendDigest(long digest, long offset, double prediction) {
    return Long.rotateLeft(digest + offset, 29) * 0x9e3779b97f4a7c15L
        + Double.doubleToRawLongBits(prediction);
  }

  void addResults(ResultColumns part) {
    if (!batchParts.isEmpty() && batchParts.getFirst().getBatch() != part.getBatch()) {
      checkBatch();
    }
    batchParts.add(part);
  }

  /** Checks the added results of the last micro-batch. */
  void checkBatch() {
    int rowCount = batchParts.stream().mapToInt(ResultColumns::getRowCount).sum();
    int byteCount = rowCount * pool.job.getFeatureCount() * Double.BYTES;
    rows = rows.capacity() < byteCount ? LittleEndian.allocateBytes(byteCount) : rows.clear();
    ByteBuffer labels = LittleEndian.allocateBytes(rowCount * Double.BYTES);
    for (ResultColumns part : batchParts) {
      for (int row = 0; row < part.getRowCount(); row++) {
        long id = part.getEventId(row);
        rows.put(pool.viewFeatures(id));
        labels.putDouble(pool.getLabel(id));
      }
    }
    reference.getLearner().standardizeRows(rows.flip());
    double[] expected = reference.processBatch(rows, labels.flip(), LittleEndian.allocateBytes(0));
    int index = 0;
    for (ResultColumns part : batchParts) {
      for (int row = 0; row < part.getRowCount(); row++, index++) {
        long id = part.getEventId(row);
        int partition = pool.getPartition(id);
        boolean isNextId = ids.get(partition).takeId() == id;
        wrongCount += isNextId && part.getPrediction(row) == expected[index] ? 0 : 1;
        digests[partition] =
            extendDigest(digests[partition], part.getFirstOffset() + row, expected[index]);
      }
    }
    resultCount += rowCount;
    batchParts.clear();
  }
}
