package io.ecstream.server.processor;

import static io.ecstream.server.runtime.Timeouts.PIECE_TIMEOUT_NANOS;
import static io.ecstream.server.runtime.Timeouts.PROCESSOR_POLL_INTERVAL_NANOS;

import com.google.protobuf.ByteString;
import io.ecstream.core.numeric.LittleEndian;
import io.ecstream.server.runtime.Environment;
import io.ecstream.server.runtime.PeerMonitor;
import io.ecstream.server.runtime.Role;
import io.ecstream.server.wire.HistoryPosition;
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
import java.util.Objects;
import java.util.Set;

/**
 * Multiplies coded pieces by model versions. A holder sends both in one message, except in an early
 * dispatch and under the {@code coded} plan. Then each version follows from both sinks, and
 * whichever of a piece and its version is first waits for the other. Replies go to both sinks.
 * Nothing here needs to survive: a piece that is lost or evicted is an erasure.
 */
public final class ProcessorRole implements Role {
  /** The bound on the pieces and versions that wait. */
  private static final int MAX_WAITING_BYTES = 24 << 20;

  private static final int ENTRY_OVERHEAD_BYTES = 256;

  /** The other sink's versions come within this many dispatches, unless that sink has stalled. */
  private static final int MAX_ANSWERED_DISPATCHES = 256;

  /**
   * The model that scores a piece.
   *
   * @param batch the number of the piece's micro-batch in the history of {@code position}
   */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  private record Version(long batch, double[] coefficients, HistoryPosition position) {}

  /** A message of pieces, which is retained until all of them are answered. */
  private static final class WaitingPieces {
    final Pieces message;
    int answeredCount;

    WaitingPieces(Pieces message) {
      this.message = message;
    }
  }

  /** What has arrived of one dispatch and is not answered, by the numbers that its pieces use. */
  private static final class WaitingDispatch {
    final long startNanos;
    final Map<Long, Version> versionsByBatch = new HashMap<>();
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
  private final LinkedHashMap<Long, WaitingDispatch> answeredDispatches = new LinkedHashMap<>();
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
    removedMembers.recordMemberMessage(environment.getNanoTime());
    switch (message.getKindCase()) {
      case REMOVAL_NOTICE ->
          removedMembers.recordReport(message.getRemovalNotice().getRemovedIdsList());
      case PIECES -> handlePieces(message);
      case MODEL_VERSIONS ->
          handleModelVersions(message.getModelVersions(), message.getHistoryPosition());
      case PING -> environment.getNetwork().send(senderId, PeerMonitor.PONG);
      default -> {}
    }
  }

  @Override
  public long poll() {
    evictDispatches();
    removedMembers.expireReports();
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
    dispatch.pieces.add(new WaitingPieces(pieces));
    answerReadyPieces(pieces.getDispatchId(), dispatch);
  }

  private void answerAllPieces(NodeMessage request) {
    Pieces pieces = request.getPieces();
    PieceReplies.Builder replies = PieceReplies.newBuilder();
    double[] coefficients = {};
    for (int index = 0; index < pieces.getBatchesCount(); index++) {
      if (!pieces.getCoefficients(index).isEmpty()) {
        coefficients = decodeCoefficients(pieces.getCoefficients(index));
      }
      multiplier.addReply(pieces, index, pieces.getBatches(index), coefficients, replies);
    }
    sendReplies(pieces, replies, request.getHistoryPosition());
  }

  private void handleModelVersions(ModelVersions versions, HistoryPosition position) {
    WaitingDispatch dispatch = getDispatch(versions.getDispatchId());
    int batchCount = 0;
    for (ModelVersion version : versions.getVersionsList()) {
      double[] coefficients = null;
      for (long batch : version.getBatchesList()) {
        long pieceBatch =
            versions.getEarlyIndexesCount() > 0 ? versions.getEarlyIndexes(batchCount++) : batch;
        if (dispatch.versionedBatches.add(pieceBatch)) {
          if (coefficients == null) {
            coefficients = decodeCoefficients(version.getCoefficients());
          }
          dispatch.versionsByBatch.put(pieceBatch, new Version(batch, coefficients, position));
        }
      }
    }
    answerReadyPieces(versions.getDispatchId(), dispatch);
  }

  private static double[] decodeCoefficients(ByteString coefficients) {
    return LittleEndian.decodeDoubles(coefficients.asReadOnlyByteBuffer());
  }

  private WaitingDispatch getDispatch(long dispatchId) {
    return dispatches.computeIfAbsent(
        dispatchId,
        _ ->
            Objects.requireNonNullElseGet(
                answeredDispatches.remove(dispatchId),
                () -> new WaitingDispatch(environment.getNanoTime())));
  }

  private void answerReadyPieces(long dispatchId, WaitingDispatch dispatch) {
    long byteCount = 0;
    for (Iterator<WaitingPieces> iterator = dispatch.pieces.iterator(); iterator.hasNext(); ) {
      WaitingPieces pieces = iterator.next();
      pieces.answeredCount += answerPieces(pieces.message, dispatch.versionsByBatch);
      if (pieces.answeredCount == pieces.message.getBatchesCount()) {
        iterator.remove();
      } else {
        byteCount += pieces.message.getSerializedSize();
      }
    }
    for (Version version : dispatch.versionsByBatch.values()) {
      byteCount += (long) version.coefficients().length * Double.BYTES;
    }
    if (byteCount > 0) {
      byteCount += ENTRY_OVERHEAD_BYTES * (1L + dispatch.versionedBatches.size());
    } else {
      dispatches.remove(dispatchId);
      answeredDispatches.put(dispatchId, dispatch);
      if (answeredDispatches.size() > MAX_ANSWERED_DISPATCHES) {
        answeredDispatches.pollFirstEntry();
      }
    }
    waitingBytes += byteCount - dispatch.chargedBytes;
    dispatch.chargedBytes = byteCount;
    evictDispatches();
  }

  /** Answers the pieces that have a version, removes those versions, and returns their number. */
  private int answerPieces(Pieces pieces, Map<Long, Version> versionsByBatch) {
    int previousCount = versionsByBatch.size();
    Map<HistoryPosition, PieceReplies.Builder> repliesByPosition = new LinkedHashMap<>();
    for (int index = 0; index < pieces.getBatchesCount(); index++) {
      Version version = versionsByBatch.remove(pieces.getBatches(index));
      if (version != null) {
        PieceReplies.Builder replies =
            repliesByPosition.computeIfAbsent(version.position(), _ -> PieceReplies.newBuilder());
        multiplier.addReply(pieces, index, version.batch(), version.coefficients(), replies);
      }
    }
    repliesByPosition.forEach((position, replies) -> sendReplies(pieces, replies, position));
    return previousCount - versionsByBatch.size();
  }

  private void sendReplies(Pieces pieces, PieceReplies.Builder replies, HistoryPosition position) {
    replies
        .setDispatchId(pieces.getDispatchId())
        .setDataPieceCount(pieces.getDataPieceCount())
        .setPieceIndex(pieces.getPieceIndex());
    NodeMessage message =
        NodeMessage.newBuilder()
            .setPieceReplies(replies.build())
            .setHistoryPosition(position)
            .build();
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
