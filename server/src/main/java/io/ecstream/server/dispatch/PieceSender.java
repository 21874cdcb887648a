package io.ecstream.server.dispatch;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.ecstream.core.coding.ErasureCode;
import io.ecstream.server.dispatch.DispatchEncoder.LoadedBatch;
import io.ecstream.server.payload.Rows;
import io.ecstream.server.runtime.Network;
import io.ecstream.server.wire.ModelVersion;
import io.ecstream.server.wire.NodeMessage;
import io.ecstream.server.wire.Pieces;
import io.ecstream.server.wire.Trainer;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Encodes the micro-batches of one dispatch as pieces, and sends each processor its own. */
final class PieceSender {
  /**
   * The parity of a run is split into messages of this size plus one piece. Of values that fit no
   * grid it is larger than the run, and a processor could not hold it at once.
   */
  private static final int TARGET_PARITY_MESSAGE_BYTES = 2 << 20;

  private final Network network;
  private final Dispatch dispatch;
  private final ErasureCode code;
  private final Map<Long, ByteString> coefficientsByBatch = new HashMap<>();

  PieceSender(Network network, Dispatch dispatch, int dataPieceCount, List<ModelVersion> versions) {
    this.network = network;
    this.dispatch = dispatch;
    code = ErasureCode.of(dataPieceCount, dispatch.processorIds().size() - dataPieceCount);
    for (ModelVersion version : versions) {
      for (int index = 0; index < version.getBatchesCount(); index++) {
        coefficientsByBatch.put(version.getBatches(index), version.getCoefficients());
      }
    }
  }

  void sendPieces(List<LoadedBatch> allBatches) {
    List<LoadedBatch> batches = new ArrayList<>(allBatches);
    if (!coefficientsByBatch.isEmpty()) {
      batches.removeIf(batch -> !coefficientsByBatch.containsKey(batch.entry().getBatch()));
    }
    // With k = 1 every parity piece equals the data piece, whose packed form is smaller.
    int dataPieceCount = code.getDataPieceCount();
    int packedPieceCount = dataPieceCount == 1 ? code.getPieceCount() : dataPieceCount;
    List<Pieces.Builder> messages = encodeDataPieces(batches);
    Pieces header = createHeader(batches);
    for (int index = 0; index < packedPieceCount; index++) {
      sendMessage(index, header, messages.get(index % dataPieceCount));
    }
    if (packedPieceCount < code.getPieceCount()) {
      sendParityPieces(batches);
    }
  }

  private List<Pieces.Builder> encodeDataPieces(List<LoadedBatch> batches) {
    List<Pieces.Builder> messages = createMessages(code.getDataPieceCount());
    for (LoadedBatch batch : batches) {
      Rows rows = batch.rows();
      int[] firstRows = code.computeFirstRows(rows.features().getRowCount());
      rows.addDataPieces(firstRows, messages);
      if (dispatch.trainer() == Trainer.TRAINER_PROCESSORS) {
        (batch.entry().getLabelledCount() > 0 ? rows : rows.dropLabels())
            .addPieceLabels(firstRows, messages);
      }
    }
    ByteString rowParameters =
        UnsafeByteOperations.unsafeWrap(dispatch.learner().getRowParameters());
    messages.forEach(message -> message.setRowParameters(rowParameters));
    return messages;
  }

  private void sendParityPieces(List<LoadedBatch> batches) {
    int parityCount = code.getPieceCount() - code.getDataPieceCount();
    for (int endIndex = 0; endIndex < batches.size(); ) {
      int startIndex = endIndex;
      List<Pieces.Builder> messages = createMessages(parityCount);
      int messageBytes = 0;
      while (endIndex < batches.size() && messageBytes < TARGET_PARITY_MESSAGE_BYTES) {
        messageBytes += addParityPieces(batches.get(endIndex++).rows(), messages);
      }
      Pieces header = createHeader(batches.subList(startIndex, endIndex));
      for (int index = 0; index < parityCount; index++) {
        sendMessage(code.getDataPieceCount() + index, header, messages.get(index));
      }
    }
  }

  /** Returns the size of the last piece. */
  private int addParityPieces(Rows rows, List<Pieces.Builder> messages) {
    int index = 0;
    int pieceBytes = 0;
    for (ByteBuffer parity : code.encodeParity(rows.readStandardizedColumns(dispatch.learner()))) {
      messages.get(index++).addContents(UnsafeByteOperations.unsafeWrap(parity));
      pieceBytes = parity.remaining();
    }
    return pieceBytes;
  }

  private static List<Pieces.Builder> createMessages(int messageCount) {
    List<Pieces.Builder> messages = new ArrayList<>(messageCount);
    for (int index = 0; index < messageCount; index++) {
      messages.add(Pieces.newBuilder());
    }
    return messages;
  }

  /** Returns the fields that all processors' messages for {@code batches} have in common. */
  private Pieces createHeader(List<LoadedBatch> batches) {
    Pieces.Builder header =
        Pieces.newBuilder()
            // Under the coded plan, the replies have the gradients.
            .addAllSinkIds(
                dispatch.trainer() == Trainer.TRAINER_PROCESSORS
                    ? dispatch.sinks().allIds()
                    : dispatch.sinks().decoderIds())
            .setDispatchId(dispatch.id())
            .setDataPieceCount(code.getDataPieceCount());
    ByteString previous = null;
    for (LoadedBatch batch : batches) {
      header.addBatches(batch.entry().getBatch());
      ByteString coefficients = coefficientsByBatch.get(batch.entry().getBatch());
      if (coefficients != null) {
        header.addCoefficients(coefficients.equals(previous) ? ByteString.EMPTY : coefficients);
        previous = coefficients;
      }
    }
    return header.build();
  }

  private void sendMessage(int pieceIndex, Pieces header, Pieces.Builder pieces) {
    network.send(
        dispatch.processorIds().get(pieceIndex),
        NodeMessage.newBuilder()
            .setPieces(
                header.toBuilder().mergeFrom(pieces.build()).setPieceIndex(pieceIndex).build())
            .build());
  }
}
