package io.ecstream.server.holder;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.ecstream.core.coding.ErasureCode;
import io.ecstream.core.model.Learner;
import io.ecstream.protocol.v1.PackedEvents;
import io.ecstream.server.metadata.JobCatalog;
import io.ecstream.server.payload.MicroBatch;
import io.ecstream.server.payload.PayloadFormat;
import io.ecstream.server.payload.Rows;
import io.ecstream.server.runtime.Network;
import io.ecstream.server.training.TrainingRun;
import io.ecstream.server.wire.ModelVersion;
import io.ecstream.server.wire.NodeMessage;
import io.ecstream.server.wire.OrderedBatch;
import io.ecstream.server.wire.PackedRows;
import io.ecstream.server.wire.Piece;
import io.ecstream.server.wire.Pieces;
import io.ecstream.server.wire.RecordId;
import io.ecstream.server.wire.Trainer;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Turns the payloads of a dispatch into manifests and pieces, and sends them. Thread-safe. */
final class DispatchEncoder {
  /**
   * The parity of a run is split into messages of this size plus one piece. Of values that fit no
   * grid it is larger than the run, and a processor could not hold it at once.
   */
  private static final int TARGET_PARITY_MESSAGE_BYTES = 2 << 20;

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
  void sendPieces(Dispatch dispatch, List<LoadedBatch> allBatches, List<ModelVersion> versions) {
    long firstBatch = versions.isEmpty() ? 0 : versions.getFirst().getBatches(0);
    List<LoadedBatch> batches =
        allBatches.stream().filter(batch -> batch.entry().getBatch() >= firstBatch).toList();
    ErasureCode code =
        ErasureCode.of(dataPieceCount, dispatch.processorIds().size() - dataPieceCount);
    // With k = 1 every parity piece equals the data piece, whose packed form is smaller.
    int packedPieceCount = dataPieceCount == 1 ? code.getPieceCount() : dataPieceCount;
    boolean includesLabels = dispatch.trainer() == Trainer.TRAINER_PROCESSORS;
    List<List<Piece>> piecesByBatch =
        batches.stream().map(batch -> createDataPieces(code, batch, includesLabels)).toList();
    for (int pieceIndex = 0; pieceIndex < packedPieceCount; pieceIndex++) {
      List<Piece> dataPieces = selectPieces(piecesByBatch, pieceIndex % dataPieceCount);
      sendToProcessor(dispatch, versions, pieceIndex, dataPieces);
    }
    if (packedPieceCount < code.getPieceCount()) {
      sendParityPieces(dispatch, versions, code, batches);
    }
  }

  private static List<Piece> createDataPieces(
      ErasureCode code, LoadedBatch batch, boolean includesLabels) {
    boolean hasGradient = includesLabels && batch.entry().getLabelledCount() > 0;
    Rows rows = hasGradient ? batch.rows() : batch.rows().dropLabels();
    List<Piece> pieces = new ArrayList<>();
    for (PackedRows part : rows.splitRows(code.computeFirstRows(rows.features().getRowCount()))) {
      pieces.add(Piece.newBuilder().setBatch(batch.entry().getBatch()).setRows(part).build());
    }
    return pieces;
  }

  private void sendParityPieces(
      Dispatch dispatch, List<ModelVersion> versions, ErasureCode code, List<LoadedBatch> batches) {
    List<List<Piece>> piecesByBatch = new ArrayList<>();
    int messageBytes = 0;
    for (Iterator<LoadedBatch> iterator = batches.iterator(); iterator.hasNext(); ) {
      List<Piece> pieces = createParityPieces(code, iterator.next(), dispatch.learner());
      piecesByBatch.add(pieces);
      messageBytes += pieces.getLast().getParity().size();
      if (messageBytes >= TARGET_PARITY_MESSAGE_BYTES || !iterator.hasNext()) {
        for (int index = 0; index < pieces.size(); index++) {
          int pieceIndex = code.getDataPieceCount() + index;
          sendToProcessor(dispatch, versions, pieceIndex, selectPieces(piecesByBatch, index));
        }
        piecesByBatch.clear();
        messageBytes = 0;
      }
    }
  }

  private static List<Piece> createParityPieces(
      ErasureCode code, LoadedBatch batch, Learner learner) {
    List<Piece> pieces = new ArrayList<>();
    for (ByteBuffer parity : code.encodeParity(batch.rows().readStandardizedColumns(learner))) {
      pieces.add(
          Piece.newBuilder()
              .setBatch(batch.entry().getBatch())
              .setParity(UnsafeByteOperations.unsafeWrap(parity))
              .build());
    }
    return pieces;
  }

  private static List<Piece> selectPieces(List<List<Piece>> piecesByBatch, int index) {
    return piecesByBatch.stream().map(pieces -> pieces.get(index)).toList();
  }

  private void sendToProcessor(
      Dispatch dispatch, List<ModelVersion> versions, int pieceIndex, List<Piece> pieces) {
    Pieces.Builder message =
        Pieces.newBuilder()
            // Under the coded plan, the replies have the gradients.
            .addAllSinkIds(
                dispatch.trainer() == Trainer.TRAINER_PROCESSORS
                    ? dispatch.sinks().allIds()
                    : dispatch.sinks().decoderIds())
            .setDispatchId(dispatch.id())
            .setDataPieceCount(dataPieceCount)
            .addAllVersions(versions)
            .setPieceIndex(pieceIndex)
            .addAllPieces(pieces);
    if (pieces.getFirst().hasRows()) {
      message.setRowParameters(
          UnsafeByteOperations.unsafeWrap(dispatch.learner().getRowParameters()));
    }
    network.send(
        dispatch.processorIds().get(pieceIndex),
        NodeMessage.newBuilder().setPieces(message).build());
  }
}
