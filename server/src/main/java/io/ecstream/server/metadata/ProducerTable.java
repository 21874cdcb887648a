package io.ecstream.server.metadata;

import io.ecstream.protocol.v1.OpenProducerRequest;
import io.ecstream.protocol.v1.OpenProducerResponse;
import io.ecstream.protocol.v1.ProduceResponse;
import io.ecstream.protocol.v1.ProduceResponse.Status;
import io.ecstream.server.wire.MetadataSnapshot;
import io.ecstream.server.wire.ProducerRange;
import io.ecstream.server.wire.ProducerState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The epoch and committed sequence of every producer: the basis of exactly-once input. */
public final class ProducerTable {
  private static final int FENCED_EPOCH_COUNT = 16;

  private final Map<String, ProducerState> producers;

  ProducerTable(MetadataSnapshot snapshot) {
    producers = new HashMap<>(snapshot.getProducersMap());
  }

  void writeSnapshot(MetadataSnapshot.Builder snapshot) {
    snapshot.putAllProducers(producers);
  }

  public long getCommittedSequence(String producerId) {
    return getProducer(producerId).getCommittedSequence();
  }

  /**
   * Returns the response to a range that is already committed or fenced. Neither response can
   * change, so a replica that lags may give it.
   */
  public Optional<ProduceResponse> findFinalResponse(ProducerRange range) {
    ProducerState producer = getProducer(range.getProducerId());
    long epochAge = producer.getEpoch() - range.getEpoch();
    if (epochAge > 0) {
      ProduceResponse.Builder response =
          createResponse(range, Status.STATUS_FENCED)
              .setMessage(
                  "producer '%s' was opened by another instance: epoch %d replaces %d"
                      .formatted(range.getProducerId(), producer.getEpoch(), range.getEpoch()));
      List<Long> fencedSequences = producer.getFencedSequencesList();
      if (epochAge <= fencedSequences.size()) {
        response.setCommittedSequence(fencedSequences.get(fencedSequences.size() - (int) epochAge));
      }
      return Optional.of(response.build());
    }
    if (epochAge == 0 && getEndSequence(range) <= producer.getCommittedSequence()) {
      return Optional.of(createCommittedResponse(range, producer.getCommittedSequence()));
    }
    return Optional.empty();
  }

  /** Returns the response that states that this attempt saved nothing. */
  public static ProduceResponse createRefusal(ProducerRange range, String reason) {
    return createResponse(range, Status.STATUS_REFUSED).setMessage(reason).build();
  }

  /** Returns the response to a range that must not be accepted; empty if it continues the epoch. */
  Optional<ProduceResponse> findRejection(ProducerRange range) {
    Optional<ProduceResponse> finalResponse = findFinalResponse(range);
    if (finalResponse.isPresent()) {
      return finalResponse;
    }
    ProducerState producer = getProducer(range.getProducerId());
    boolean isCurrentEpoch = range.getEpoch() == producer.getEpoch();
    if (isCurrentEpoch && range.getFirstSequence() == producer.getCommittedSequence()) {
      return Optional.empty();
    }
    boolean isGap = isCurrentEpoch && range.getFirstSequence() > producer.getCommittedSequence();
    String message =
        "producer '%s' is at epoch %d and sequence %d, but the request has epoch %d and first_sequence %d"
            .formatted(
                range.getProducerId(),
                producer.getEpoch(),
                producer.getCommittedSequence(),
                range.getEpoch(),
                range.getFirstSequence());
    return Optional.of(
        createResponse(range, isGap ? Status.STATUS_REFUSED : Status.STATUS_INVALID)
            .setMessage(message)
            .build());
  }

  ProduceResponse acceptRange(ProducerRange range) {
    producers.put(
        range.getProducerId(),
        getProducer(range.getProducerId()).toBuilder()
            .setCommittedSequence(getEndSequence(range))
            .setCursor(range.getCursor())
            .build());
    return createCommittedResponse(range, getEndSequence(range));
  }

  OpenProducerResponse openProducer(OpenProducerRequest request) {
    ProducerState producer = getProducer(request.getProducerId());
    if (request.hasCursorUpdate()) {
      if (producer.getOwnerToken() == request.getOwnerToken()
          && producer.getCommittedSequence() == request.getCursorUpdate().getCommittedSequence()) {
        producer = producer.toBuilder().setCursor(request.getCursorUpdate().getCursor()).build();
        producers.put(request.getProducerId(), producer);
      }
    } else if (producer.getOwnerToken() != request.getOwnerToken()
        && producer.getEpoch() == request.getExpectedEpoch()) {
      List<Long> fencedSequences = producer.getFencedSequencesList();
      producer =
          producer.toBuilder()
              .setEpoch(producer.getEpoch() + 1)
              .setOwnerToken(request.getOwnerToken())
              .clearFencedSequences()
              .addAllFencedSequences(
                  fencedSequences.subList(
                      Math.max(0, fencedSequences.size() + 1 - FENCED_EPOCH_COUNT),
                      fencedSequences.size()))
              .addFencedSequences(producer.getCommittedSequence())
              .build();
      producers.put(request.getProducerId(), producer);
    }
    return OpenProducerResponse.newBuilder()
        .setIsOpened(producer.getOwnerToken() == request.getOwnerToken())
        .setEpoch(producer.getEpoch())
        .setCommittedSequence(producer.getCommittedSequence())
        .setCursor(producer.getCursor())
        .build();
  }

  private ProducerState getProducer(String producerId) {
    return producers.getOrDefault(producerId, ProducerState.getDefaultInstance());
  }

  private static long getEndSequence(ProducerRange range) {
    return range.getFirstSequence() + range.getEventCount();
  }

  private static ProduceResponse createCommittedResponse(ProducerRange range, long sequence) {
    return createResponse(range, Status.STATUS_COMMITTED).setCommittedSequence(sequence).build();
  }

  private static ProduceResponse.Builder createResponse(ProducerRange range, Status status) {
    return ProduceResponse.newBuilder()
        .setStatus(status)
        .setFirstSequence(range.getFirstSequence());
  }
}
