package io.ecstream.server.metadata;

import io.ecstream.core.model.Learner;
import io.ecstream.core.model.TableReference;
import io.ecstream.server.metadata.models.TableRegistry;
import io.ecstream.server.metadata.order.BatchOrder;
import io.ecstream.server.wire.OrderedBatch;

/** What a micro-batch in flight counts against a sink's window and a holder's dispatch. */
public record BatchMemory(JobCatalog jobs, int dataPieceCount) {
  /** The table of an import or rollback, and the two arrays of the versions that follow it. */
  private static final int RESTORED_TABLE_ARRAY_COUNT = 3;

  /**
   * Returns the largest of payload, unpacked results and unpacked features, which bounds the
   * manifest and the data pieces. The features count in whole stripes of k rows, because each
   * processor is sent the model, which is as large as a row.
   */
  public long computeBytes(OrderedBatch entry) {
    int featureCount = jobs.getLearner(entry.getJobEpoch()).getFeatureCount();
    long stripeCount = Math.ceilDiv(entry.getEventCount(), dataPieceCount);
    return Math.max(
        Math.max(BatchOrder.estimatePayloadBytes(entry), entry.getResultBytes()),
        stripeCount * dataPieceCount * featureCount * Double.BYTES);
  }

  /**
   * Returns the bytes of {@code entry} in the window of {@code sinkPair}. Of another pair's
   * micro-batch, a sink receives only the labelled rows, which stay packed. Either way, it keeps a
   * model version.
   */
  public long computeWindowBytes(OrderedBatch entry, int sinkPair) {
    Learner learner = jobs.getLearner(entry.getJobEpoch());
    long rowBytes;
    if (entry.getSinkPair() == sinkPair || !entry.hasRecord()) {
      rowBytes = computeBytes(entry);
    } else {
      long modelBytes =
          entry.getLabelledCount() > 0 ? (long) learner.getFeatureCount() * Double.BYTES : 0;
      rowBytes =
          modelBytes
              + BatchOrder.estimatePayloadBytes(entry)
                  * entry.getLabelledCount()
                  / entry.getEventCount();
    }
    return rowBytes
        + learner.boundHashedUpdateBytes(entry.getLabelledCount())
        + boundRestoredTableBytes(entry);
  }

  private static long boundRestoredTableBytes(OrderedBatch entry) {
    TableReference table =
        entry.getRestoredModel().isEmpty()
            ? null
            : TableRegistry.findReference(entry.getRestoredModel());
    return table == null ? 0 : (long) RESTORED_TABLE_ARRAY_COUNT * Long.BYTES * table.size();
  }
}
