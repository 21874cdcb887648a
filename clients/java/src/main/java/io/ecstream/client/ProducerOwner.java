package io.ecstream.client;

import com.google.protobuf.ByteString;
import io.ecstream.protocol.v1.CursorUpdate;
import io.ecstream.protocol.v1.IngestGrpc;
import io.ecstream.protocol.v1.OpenProducerRequest;
import io.ecstream.protocol.v1.OpenProducerResponse;
import io.ecstream.protocol.v1.ProduceRequest;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicLong;

/** The calls that identify one instance of a producer id by its owner token. */
final class ProducerOwner {
  /** The largest uint64. With this expected_epoch, OpenProducer only reports the state. */
  static final long UNREACHABLE_EPOCH = -1;

  private final UnaryCaller caller;
  private final OpenProducerRequest template;
  private final PendingResults pendingResults = new PendingResults();
  private final AtomicLong cursorUpdateCount = new AtomicLong();

  ProducerOwner(UnaryCaller caller, String producerId) {
    this.caller = caller;
    this.template =
        OpenProducerRequest.newBuilder()
            .setProducerId(producerId)
            .setOwnerToken(UnaryCaller.createToken())
            .build();
  }

  String getProducerId() {
    return template.getProducerId();
  }

  /**
   * Fences earlier instances. Returns the id, the new epoch, its owner token, and the committed
   * sequence and cursor.
   */
  ProduceRequest openEpoch() throws InterruptedException {
    OpenProducerRequest.Builder request = template.toBuilder();
    OpenProducerResponse response;
    do {
      response = caller.callMethod(IngestGrpc.getOpenProducerMethod(), request.build());
      request.setExpectedEpoch(response.getEpoch());
    } while (!response.getIsOpened());
    return ProduceRequest.newBuilder()
        .setProducerId(getProducerId())
        .setEpoch(response.getEpoch())
        .setOwnerToken(template.getOwnerToken())
        .setFirstSequence(response.getCommittedSequence())
        .setCursor(response.getCursor())
        .build();
  }

  /**
   * Ends this instance's {@code epoch}, so that none of its attempts can commit any more. If the
   * response has {@code is_opened}, its committed sequence is the final one of that epoch.
   */
  CompletableFuture<OpenProducerResponse> fenceEpoch(long epoch) {
    return startCall(
        template.toBuilder()
            .setOwnerToken(UnaryCaller.createToken())
            .setExpectedEpoch(epoch)
            .setExpectedOwnerToken(template.getOwnerToken())
            .build());
  }

  /** Replaces the cursor at {@code committedSequence}, if the response has {@code is_opened}. */
  OpenProducerResponse updateCursor(long committedSequence, ByteString cursor)
      throws InterruptedException {
    OpenProducerRequest request =
        template.toBuilder()
            .setCursorUpdate(
                CursorUpdate.newBuilder()
                    .setCommittedSequence(committedSequence)
                    .setUpdateNumber(cursorUpdateCount.incrementAndGet())
                    .setCursor(cursor))
            .build();
    return UnaryCaller.awaitResult(startCall(request));
  }

  /**
   * Returns a failure unless the cluster confirms within {@code timeout} that it has this
   * instance's events below {@code sequence}. A restore from a backup can have discarded them.
   */
  Optional<ClientException> verifySequence(long sequence, Duration timeout) {
    String problem;
    try {
      OpenProducerRequest request =
          template.toBuilder().setExpectedEpoch(UNREACHABLE_EPOCH).build();
      OpenProducerResponse response =
          caller
              .withTimeout(timeout)
              .callMethodAsync(IngestGrpc.getOpenProducerMethod(), request)
              .join();
      long ownerSequence =
          response.hasOwnerSequence()
              ? response.getOwnerSequence()
              : response.getCommittedSequence();
      if (ownerSequence >= sequence) {
        return Optional.empty();
      }
      problem =
          "the cluster records only %d of them for this instance, so it was restored from a backup, or the producer id was deleted or opened more than 16 times since"
              .formatted(ownerSequence);
    } catch (CompletionException e) {
      problem =
          "the cluster has not confirmed that no restore from a backup has discarded them (%s)"
              .formatted(Objects.requireNonNull(e.getCause()).getMessage());
    }
    return Optional.of(
        new UnknownOutcomeException(
            "%d events of producer '%s' were acknowledged, but %s; open the producer again to learn its committed sequence"
                .formatted(sequence, getProducerId(), problem)));
  }

  /** Fails the unanswered calls, whose channels may stay open for other producers. */
  void cancelCalls() {
    pendingResults.failResults();
  }

  private CompletableFuture<OpenProducerResponse> startCall(OpenProducerRequest request) {
    var result = caller.callMethodAsync(IngestGrpc.getOpenProducerMethod(), request);
    pendingResults.tryAddResult(result);
    return result;
  }
}
