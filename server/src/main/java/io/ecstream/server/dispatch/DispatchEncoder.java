package io.ecstream.server.dispatch;

import com.google.protobuf.ByteString;
import io.ecstream.core.model.Learner;
import io.ecstream.protocol.v1.PackedEvents;
import io.ecstream.server.metadata.JobCatalog;
import io.ecstream.server.payload.MicroBatch;
import io.ecstream.server.payload.PayloadFormat;
import io.ecstream.server.payload.Rows;
import io.ecstream.server.runtime.Network;
import io.ecstream.server.training.TrainingRun;
import io.ecstream.server.wire.ModelVersion;
import io.ecstream.server.wire.OrderedBatch;
import io.ecstream.server.wire.RecordId;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Turns the payloads of a dispatch into manifests and pieces, and sends them. Thread-safe. */
final class DispatchEncoder {
  private final Network network;
  private final JobCatalog jobs;

  private final int dataPieceCount;

  record LoadedBatch(OrderedBatch entry, PackedEvents resultColumns, Rows rows) {}

  DispatchEncoder(Network network, JobCatalog jobs, int dataPieceCount) {
    this.network = network;
    this.jobs = jobs;

    this.dataPieceCount = dataPieceCount;
  }

  List<LoadedBatch> loadBatches(Dispatch dispatch, Map<RecordId, ByteString> payloads) {
    long jobEpoch = dispatch.entries().getFirst().getJobEpoch();
    Map<RecordId, List<OrderedBatch>> entriesByRecord = new LinkedHashMap<>();
    for (OrderedBatch entry : dispatch.entries()) {
      entriesByRecord.computeIfAbsent(entry.getRecord().getId(), _ -> new ArrayList<>()).add(entry);
    }
    List<LoadedBatch> batches = new ArrayList<>();
    entriesByRecord.forEach(
        (id, entries) -> {
          ByteString payload = Objects.requireNonNull(payloads.get(id));
          Iterator<OrderedBatch> iterator = entries.iterator();
          for (MicroBatch batch :
              PayloadFormat.readMicroBatches(
                  entries, payload, epoch -> jobs.getMapping(epoch, jobEpoch))) {
            batches.add(new LoadedBatch(iterator.next(), batch.resultColumns(), batch.rows()));
          }
        });
    return batches;
  }

  static TrainingRun createTrainingRun(Dispatch dispatch, List<LoadedBatch> batches) {
    Learner learner = dispatch.learner();
    // The labels of a frozen micro-batch are not in its labelled_count.
    List<Rows> rows =
        batches.stream()
            .map(
                batch ->
                    batch.entry().getLabelledCount() == 0
                        ? Rows.createEmpty(learner.getFeatureCount())
                        : batch.rows().selectLabelledRows().standardizeRows(learner))
            .toList();
    return new TrainingRun(learner, dispatch.getFirstBatch(), rows, dispatch.sinks().allIds());
  }

  /**
   * Sends the pieces of the micro-batches that {@code versions} score, since a sink omits those
   * that it has finished. Without versions, sends all.
   */
  void sendPieces(Dispatch dispatch, List<LoadedBatch> batches, List<ModelVersion> versions) {
    new PieceSender(network, dispatch, dataPieceCount, versions).sendPieces(batches);
  }
}
