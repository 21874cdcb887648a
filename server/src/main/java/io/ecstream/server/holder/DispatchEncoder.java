package io.ecstream.server.holder;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.ecstream.core.coding.ErasureCode;
import io.ecstream.protocol.Columns;
import io.ecstream.protocol.v1.EventColumns;
import io.ecstream.server.runtime.Network;
import io.ecstream.server.runtime.Protobufs;
import io.ecstream.server.wire.Dispatch;
import io.ecstream.server.wire.Manifest;
import io.ecstream.server.wire.Manifests;
import io.ecstream.server.wire.NodeMessage;
import io.ecstream.server.wire.OrderedBatch;
import io.ecstream.server.wire.Piece;
import io.ecstream.server.wire.Pieces;
import java.nio.ByteBuffer;
import java.nio.DoubleBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Turns the payloads of a dispatch into manifests and pieces, and sends them. Thread-safe. */
final class DispatchEncoder {
  /**
   * Rows that span the whole exponent range inflate parity up to 40 times. Parity past this size is
   * left out, which is an erasure: the data pieces alone still decode.
   */
  private static final int MAX_PARITY_BYTES_PER_MESSAGE = 8 << 20;

  private final Network network;
  private final int featureCount;

  private record MicroBatch(OrderedBatch position, EventColumns events) {}

  DispatchEncoder(Network network, int featureCount) {
    this.network = network;
    this.featureCount = featureCount;
  }

  void sendDispatch(String sinkId, Dispatch dispatch, Map<Long, ByteString> payloadsByBatch) {
    List<MicroBatch> batches = new ArrayList<>();
    Manifests.Builder manifests = Manifests.newBuilder().setDispatchId(dispatch.getDispatchId());
    for (OrderedBatch position : dispatch.getBatchesList()) {
      ByteString payload = payloadsByBatch.get(position.getBatch());
      if (payload == null) {
        manifests.addMissingBatches(position.getBatch());
      } else {
        MicroBatch batch = new MicroBatch(position, selectAcceptedEvents(position, payload));
        batches.add(batch);
        manifests.addManifests(createManifest(batch, dispatch.getSendsTrainingRows()));
      }
    }
    // The manifests go first, so that the sink computes the updates while the parity is encoded.
    network.send(sinkId, NodeMessage.newBuilder().setManifests(manifests).build());
    if (dispatch.getProcessorIdsCount() > 0 && !batches.isEmpty()) {
      sendPieces(sinkId, dispatch, batches);
    }
  }

  private void sendPieces(String sinkId, Dispatch dispatch, List<MicroBatch> batches) {
    int dataPieceCount = dispatch.getDataPieceCount();
    ErasureCode code =
        ErasureCode.of(dataPieceCount, dispatch.getProcessorIdsCount() - dataPieceCount);
    for (int pieceIndex = 0; pieceIndex < dataPieceCount; pieceIndex++) {
      List<Piece> pieces = new ArrayList<>();
      for (MicroBatch batch : batches) {
        pieces.add(createDataPiece(code, pieceIndex, batch, !dispatch.getSendsTrainingRows()));
      }
      sendToProcessor(sinkId, dispatch, pieceIndex, pieces);
    }
    List<List<Optional<ByteBuffer>>> parityByBatch = new ArrayList<>();
    for (MicroBatch batch : batches) {
      parityByBatch.add(
          code.encodeParity(
              batch.events().getFeatures().asReadOnlyByteBuffer(),
              featureCount,
              MAX_PARITY_BYTES_PER_MESSAGE / batches.size()));
    }
    for (int parityIndex = 0; parityIndex < code.getParityPieceCount(); parityIndex++) {
      List<Piece> pieces = new ArrayList<>();
      for (int index = 0; index < batches.size(); index++) {
        Piece.Builder piece = Piece.newBuilder().setBatch(batches.get(index).position().getBatch());
        parityByBatch
            .get(index)
            .get(parityIndex)
            .ifPresent(
                rows -> pieces.add(piece.setRows(UnsafeByteOperations.unsafeWrap(rows)).build()));
      }
      sendToProcessor(sinkId, dispatch, dataPieceCount + parityIndex, pieces);
    }
  }

  private void sendToProcessor(
      String sinkId, Dispatch dispatch, int pieceIndex, List<Piece> pieces) {
    Pieces.Builder message =
        Pieces.newBuilder()
            .setSinkId(sinkId)
            .setDispatchId(dispatch.getDispatchId())
            .setPieceIndex(pieceIndex)
            .setIsParity(pieceIndex >= dispatch.getDataPieceCount())
            .addAllPieces(pieces);
    network.send(
        dispatch.getProcessorIds(pieceIndex), NodeMessage.newBuilder().setPieces(message).build());
  }

  private Piece createDataPiece(
      ErasureCode code, int pieceIndex, MicroBatch batch, boolean includesLabels) {
    int eventCount = batch.position().getEventCount();
    int firstRow = code.getFirstRow(pieceIndex, eventCount);
    int endRow = code.getFirstRow(pieceIndex + 1, eventCount);
    EventColumns events = batch.events();
    Piece.Builder piece =
        Piece.newBuilder()
            .setBatch(batch.position().getBatch())
            .setRows(sliceRows(events.getFeatures(), featureCount, firstRow, endRow));
    if (includesLabels && batch.position().getLabelledCount() > 0) {
      piece
          .setLabels(sliceRows(events.getLabels(), 1, firstRow, endRow))
          .setSampleWeights(sliceRows(events.getSampleWeights(), 1, firstRow, endRow));
    }
    return piece.build();
  }

  private Manifest createManifest(MicroBatch batch, boolean includesTrainingRows) {
    EventColumns events = batch.events();
    Manifest.Builder manifest =
        Manifest.newBuilder()
            .setBatch(batch.position().getBatch())
            .setEvents(events.toBuilder().clearFeatures().clearSampleWeights());
    if (includesTrainingRows && batch.position().getLabelledCount() > 0) {
      manifest.setTrainingRows(
          EventColumns.newBuilder()
              .setLabels(selectLabelledRows(batch, events.getLabels(), 1))
              .setSampleWeights(selectLabelledRows(batch, events.getSampleWeights(), 1))
              .setFeatures(selectLabelledRows(batch, events.getFeatures(), featureCount)));
    }
    return manifest.build();
  }

  private static EventColumns selectAcceptedEvents(OrderedBatch position, ByteString payload) {
    EventColumns events = Protobufs.parseMessage(EventColumns.parser(), payload);
    if (position.getAcceptedRowsCount() == 0) {
      return events;
    }
    return Columns.concatenateEvents(
        position.getAcceptedRowsList().stream()
            .map(rows -> Columns.sliceEvents(events, rows.getFirstRow(), rows.getRowCount()))
            .toList());
  }

  private static ByteString selectLabelledRows(MicroBatch batch, ByteString column, int width) {
    OrderedBatch position = batch.position();
    if (column.isEmpty() || position.getLabelledCount() == position.getEventCount()) {
      return column;
    }
    DoubleBuffer labels = Columns.viewColumn(batch.events().getLabels()).asDoubleBuffer();
    ByteBuffer selected = ByteBuffer.allocate(position.getLabelledCount() * width * Double.BYTES);
    for (int row = 0; row < position.getEventCount(); row++) {
      if (!Double.isNaN(labels.get(row))) {
        sliceRows(column, width, row, row + 1).copyTo(selected);
      }
    }
    return UnsafeByteOperations.unsafeWrap(selected.array());
  }

  /** Returns rows of a float64 column that has {@code width} values per row, or none. */
  private static ByteString sliceRows(ByteString column, int width, int firstRow, int endRow) {
    int rowBytes = width * Double.BYTES;
    return column.isEmpty() ? column : column.substring(firstRow * rowBytes, endRow * rowBytes);
  }
}
