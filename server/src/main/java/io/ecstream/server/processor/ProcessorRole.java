package io.ecstream.server.processor;

import static io.ecstream.server.runtime.Timeouts.PIECE_TIMEOUT_NANOS;
import static io.ecstream.server.runtime.Timeouts.PROCESSOR_POLL_INTERVAL_NANOS;

import com.google.protobuf.ByteString;
import io.ecstream.core.numeric.LittleEndian;
import io.ecstream.server.runtime.Environment;
import io.ecstream.server.runtime.PeerMonitor;
import io.ecstream.server.runtime.Role;
import io.ecstream.server.wire.ModelVersion;
import io.ecstream.server.wire.ModelVersions;
import io.ecstream.server.wire.NodeMessage;
import io.ecstream.server.wire.PieceReplies;
import io.ecstream.server.wire.Pieces;
import io.micrometer.core.instrument.Counter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Multiplies coded pieces by model versions. A holder sends both in one message, except under the
 * {@code coded} plan. Then each version follows from both sinks, and whichever of a piece and its
 * version is first waits for the other. Replies go to both sinks. Nothing here needs to survive: a
 * piece that is lost or evicted is an erasure.
 */
public final class ProcessorRole implements Role {
  /** The bound on the pieces and versions that wait. */
  private static final int MAX_WAITING_BYTES = 24 << 20;

  private static final int ENTRY_OVERHEAD_BYTES = 256;

  /** A message of pieces, which is retained until all of them are answered. */
  private static final class WaitingPieces {
    final NodeMessage message;
    int answeredCount;

    WaitingPieces(NodeMessage message) {
      this.message = message;
    }
  }

  /** What has arrived of one dispatch and is not answered. */
  private static final class WaitingDispatch {
    final long startNanos;
    final Map<Long, double[]> coefficientsByBatch = new HashMap<>();
    final List<WaitingPieces> pieces = new ArrayList<>();

    /** The micro-batches whose version has come, so that the other sink's copy is ignored. */
    final Set<Long> versionedBatches = new HashSet<>();

    long chargedBytes;

    WaitingDispatch(long startNanos) {
      this.startNanos = startNanos;
    }
  }

  private final Environment environment;
  private final PieceMultiplier multiplier = new PieceMultiplier();
  private final LinkedHashMap<Long, WaitingDispatch> dispatches = new LinkedHashMap<>();
  private final RemovedMembers removedMembers = new RemovedMembers();
  private final Counter pieceCounter;
  private long waitingBytes;

  public ProcessorRole(Environment environment) {
    this.environment = environment;

    pieceCounter =
        Counter.builder("ecstream.processor.pieces")
            .description("Pieces answered")
            .register(environment.getMeterRegistry());
  }

  /** Returns the removed sources and sinks, whose messages this processor ignores. */
  public List<String> getRemovedIds() {
    return removedMembers.getIds();
  }

  @Override
  public void handleMessage(String senderId, NodeMessage message) {
    if (getRemovedIds().contains(senderId)) {
      return;
    }
    switch (message.getKindCase()) {
      case REMOVAL_NOTICE ->
          removedMembers.recordReport(
              message.getRemovalNotice().getRemovedIdsList(), environment.getNanoTime());
      case PIECES -> handlePieces(message);
      case MODEL_VERSIONS -> handleModelVersions(message.getModelVersions());
      case PING -> environment.getNetwork().send(senderId, PeerMonitor.PONG);
      default -> {}
    }
  }

  @Override
  public long poll() {
    evictDispatches();
    removedMembers.expireReports(environment.getNanoTime());
    return PROCESSOR_POLL_INTERVAL_NANOS;
  }

  @Override
  public boolean isHealthy() {
    return true;
  }

  private void handlePieces(NodeMessage message) {
    Pieces pieces = message.getPieces();
    if (pieces.getCoefficientsCount() > 0) {
      answerAllPieces(message);
      return;
    }
    WaitingDispatch dispatch = getDispatch(pieces.getDispatchId());
    dispatch.pieces.add(new WaitingPieces(message));
    answerReadyPieces(dispatch);
  }

  private void answerAllPieces(NodeMessage request) {
    Pieces pieces = request.getPieces();
    PieceReplies.Builder replies = PieceReplies.newBuilder();
    double[] coefficients = {};
    for (int index = 0; index < pieces.getBatchesCount(); index++) {
      if (!pieces.getCoefficients(index).isEmpty()) {
        coefficients = decodeCoefficients(pieces.getCoefficients(index));
      }
      multiplier.addReply(pieces, index, coefficients, replies);
    }
    sendReplies(request, replies);
  }

  private void handleModelVersions(ModelVersions versions) {
    WaitingDispatch dispatch = getDispatch(versions.getDispatchId());
    for (ModelVersion version : versions.getVersionsList()) {
      double[] coefficients = decodeCoefficients(version.getCoefficients());
      for (long batch : version.getBatchesList()) {
        if (dispatch.versionedBatches.add(batch)) {
          dispatch.coefficientsByBatch.put(batch, coefficients);
        }
      }
    }
    answerReadyPieces(dispatch);
  }

  private static double[] decodeCoefficients(ByteString coefficients) {
    return LittleEndian.decodeDoubles(coefficients.asReadOnlyByteBuffer());
  }

  private WaitingDispatch getDispatch(long dispatchId) {
    return dispatches.computeIfAbsent(
        dispatchId, _ -> new WaitingDispatch(environment.getNanoTime()));
  }

  private void answerReadyPieces(WaitingDispatch dispatch) {
    long byteCount = ENTRY_OVERHEAD_BYTES * (1L + dispatch.versionedBatches.size());
    for (Iterator<WaitingPieces> iterator = dispatch.pieces.iterator(); iterator.hasNext(); ) {
      WaitingPieces pieces = iterator.next();
      pieces.answeredCount += answerPieces(pieces.message, dispatch.coefficientsByBatch);
      if (pieces.answeredCount == pieces.message.getPieces().getBatchesCount()) {
        iterator.remove();
      } else {
        byteCount += pieces.message.getSerializedSize();
      }
    }
    for (double[] coefficients : dispatch.coefficientsByBatch.values()) {
      byteCount += (long) coefficients.length * Double.BYTES;
    }
    waitingBytes += byteCount - dispatch.chargedBytes;
    dispatch.chargedBytes = byteCount;
    evictDispatches();
  }

  /** Answers the pieces that have coefficients, removes those, and returns their number. */
  private int answerPieces(NodeMessage request, Map<Long, double[]> coefficientsByBatch) {
    Pieces pieces = request.getPieces();
    PieceReplies.Builder replies = PieceReplies.newBuilder();
    for (int index = 0; index < pieces.getBatchesCount(); index++) {
      double[] coefficients = coefficientsByBatch.remove(pieces.getBatches(index));
      if (coefficients != null) {
        multiplier.addReply(pieces, index, coefficients, replies);
      }
    }
    if (replies.getRepliesCount() > 0) {
      sendReplies(request, replies);
    }
    return replies.getRepliesCount();
  }

  private void sendReplies(NodeMessage request, PieceReplies.Builder replies) {
    Pieces pieces = request.getPieces();
    replies
        .setDispatchId(pieces.getDispatchId())
        .setDataPieceCount(pieces.getDataPieceCount())
        .setPieceIndex(pieces.getPieceIndex());
    // The replies replace the pieces, and keep their history_position.
    NodeMessage message = request.toBuilder().setPieceReplies(replies.build()).build();
    for (String sinkId : pieces.getSinkIdsList()) {
      environment.getNetwork().send(sinkId, message);
    }
    pieceCounter.increment(replies.getRepliesCount());
  }

  private void evictDispatches() {
    while (!dispatches.isEmpty()) {
      WaitingDispatch oldest = dispatches.firstEntry().getValue();
      if (waitingBytes <= MAX_WAITING_BYTES
          && environment.getNanoTime() - oldest.startNanos < PIECE_TIMEOUT_NANOS) {
        return;
      }
      dispatches.pollFirstEntry();
      waitingBytes -= oldest.chargedBytes;
    }
  }
}
