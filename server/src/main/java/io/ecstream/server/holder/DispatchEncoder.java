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
import io.ecstream.server.wire.Dispatch;
import io.ecstream.server.wire.Manifest;
import io.ecstream.server.wire.Manifests;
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
import java.util.function.Consumer;

/** Turns the payloads of a dispatch into manifests and pieces, and sends them. Thread-safe. */
final class DispatchEncoder {
  /**
   * The parity of a run is split into messages of this size plus one piece. Of values that fit no
   * grid it is larger than the run, and a processor could not hold it at once.
   */
  private static final int TARGET_PARITY_MESSAGE_BYTES = 2 << 20;

  private final Network network;
  private final JobCatalog jobs;

  private final Consumer<TrainingRun> trainer;

  private record LoadedBatch(OrderedBatch entry, PackedEvents resultColumns, Rows rows) {}

  /** {@code trainer} gets the labelled rows of dispatches that this node is to train on. */
  DispatchEncoder(Network network, JobCatalog jobs, Consumer<TrainingRun> trainer) {
    this.network = network;
    this.jobs = jobs;
    this.trainer = trainer;
  }

  void sendDispatch(
      String sinkId, Dispatch dispatch, Learner learner, Map<RecordId, ByteString> payloads) {
    List<LoadedBatch> batches = loadBatches(dispatch, payloads);
    Manifests.Builder manifests = Manifests.newBuilder().setDispatchId(dispatch.getDispatchId());
    for (OrderedBatch entry : dispatch.getBatchesList()) {
      if (!payloads.containsKey(entry.getRecord().getId())) {
        manifests.addMissingBatches(entry.getBatch());
      }
    }
    for (LoadedBatch batch : batches) {
      Manifest.Builder manifest =
          Manifest.newBuilder().setBatch(batch.entry().getBatch()).setEvents(batch.resultColumns());
      if (dispatch.getTrainer() == Trainer.TRAINER_SINK && batch.entry().getLabelledCount() > 0) {
        manifest.setTrainingRows(batch.rows().selectLabelledRows().packRows());
      }
      manifests.addManifests(manifest);
    }
    // The manifests go first, so that the sink computes the updates while the pieces are encoded.
    network.send(sinkId, NodeMessage.newBuilder().setManifests(manifests).build());
    if (dispatch.getTrainer() == Trainer.TRAINER_HOLDER) {
      createTrainingRuns(sinkId, dispatch, learner, batches).forEach(trainer);
    }
    if (dispatch.getProcessorIdsCount() > 0 && !batches.isEmpty()) {
      sendPieces(sinkId, dispatch, learner, batches);
    }
  }

  private List<LoadedBatch> loadBatches(Dispatch dispatch, Map<RecordId, ByteString> payloads) {
    long jobEpoch = dispatch.getBatches(0).getJobEpoch();
    Map<RecordId, List<OrderedBatch>> entriesByRecord = new LinkedHashMap<>();
    for (OrderedBatch entry : dispatch.getBatchesList()) {
      entriesByRecord.computeIfAbsent(entry.getRecord().getId(), _ -> new ArrayList<>()).add(entry);
    }
    List<LoadedBatch> batches = new ArrayList<>();
    entriesByRecord.forEach(
        (id, entries) -> {
          ByteString payload = payloads.get(id);
          if (payload != null) {
            Iterator<OrderedBatch> iterator = entries.iterator();
            for (MicroBatch batch :
                PayloadFormat.readMicroBatches(
                    entries, payload, epoch -> jobs.getMapping(epoch, jobEpoch))) {
              batches.add(new LoadedBatch(iterator.next(), batch.resultColumns(), batch.rows()));
            }
          }
        });
    return batches;
  }

  /** A hedge can skip micro-batches, so a dispatch may have several runs. */
  private List<TrainingRun> createTrainingRuns(
      String sinkId, Dispatch dispatch, Learner learner, List<LoadedBatch> batches) {
    List<TrainingRun> runs = new ArrayList<>();
    for (LoadedBatch batch : batches) {
      long number = batch.entry().getBatch();
      if (runs.isEmpty() || runs.getLast().getEndBatch() != number) {
        runs.add(
            new TrainingRun(sinkId, dispatch.getDispatchId(), learner, number, new ArrayList<>()));
      }
      // The labels of a frozen micro-batch are not in its labelled_count.
      runs.getLast()
          .rowsByBatch()
          .add(
              batch.entry().getLabelledCount() == 0
                  ? Rows.createEmpty(learner.getFeatureCount())
                  : batch.rows().selectLabelledRows().standardizeRows(learner));
    }
    return runs;
  }

  private void sendPieces(
      String sinkId, Dispatch dispatch, Learner learner, List<LoadedBatch> batches) {
    int dataPieceCount = dispatch.getDataPieceCount();
    ErasureCode code =
        ErasureCode.of(dataPieceCount, dispatch.getProcessorIdsCount() - dataPieceCount);
    // With k = 1 every parity piece equals the data piece, whose packed form is smaller.
    int packedPieceCount = dataPieceCount == 1 ? code.getPieceCount() : dataPieceCount;
    boolean includesLabels = dispatch.getTrainer() == Trainer.TRAINER_PROCESSORS;
    List<List<Piece>> piecesByBatch =
        batches.stream().map(batch -> createDataPieces(code, batch, includesLabels)).toList();
    for (int pieceIndex = 0; pieceIndex < packedPieceCount; pieceIndex++) {
      List<Piece> dataPieces = selectPieces(piecesByBatch, pieceIndex % dataPieceCount);
      sendToProcessor(sinkId, dispatch, learner, pieceIndex, dataPieces);
    }
    if (packedPieceCount < code.getPieceCount()) {
      sendParityPieces(sinkId, dispatch, learner, code, batches);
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
      String sinkId,
      Dispatch dispatch,
      Learner learner,
      ErasureCode code,
      List<LoadedBatch> batches) {
    List<List<Piece>> piecesByBatch = new ArrayList<>();
    int messageBytes = 0;
    for (Iterator<LoadedBatch> iterator = batches.iterator(); iterator.hasNext(); ) {
      List<Piece> pieces = createParityPieces(code, iterator.next(), learner);
      piecesByBatch.add(pieces);
      messageBytes += pieces.getLast().getParity().size();
      if (messageBytes >= TARGET_PARITY_MESSAGE_BYTES || !iterator.hasNext()) {
        for (int index = 0; index < pieces.size(); index++) {
          int pieceIndex = code.getDataPieceCount() + index;
          sendToProcessor(
              sinkId, dispatch, learner, pieceIndex, selectPieces(piecesByBatch, index));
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
      String sinkId, Dispatch dispatch, Learner learner, int pieceIndex, List<Piece> pieces) {
    Pieces.Builder message =
        Pieces.newBuilder()
            .setSinkId(sinkId)
            .setDispatchId(dispatch.getDispatchId())
            .setPieceIndex(pieceIndex)
            .addAllPieces(pieces);
    if (pieces.getFirst().hasRows()) {
      message.setRowParameters(UnsafeByteOperations.unsafeWrap(learner.getRowParameters()));
    }
    network.send(
        dispatch.getProcessorIds(pieceIndex), NodeMessage.newBuilder().setPieces(message).build());
  }
}
