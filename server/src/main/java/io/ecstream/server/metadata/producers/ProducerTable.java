package io.ecstream.server.metadata.producers;

import io.ecstream.protocol.v1.CursorUpdate;
import io.ecstream.protocol.v1.OpenProducerRequest;
import io.ecstream.protocol.v1.OpenProducerResponse;
import io.ecstream.protocol.v1.ProduceResponse;
import io.ecstream.protocol.v1.ProduceResponse.Status;
import io.ecstream.server.metadata.command.LimitSets;
import io.ecstream.server.metadata.command.Outcome;
import io.ecstream.server.metadata.command.RecentTokens;
import io.ecstream.server.wire.MetadataLimits;
import io.ecstream.server.wire.MetadataSnapshot;
import io.ecstream.server.wire.ProducerRange;
import io.ecstream.server.wire.ProducerState;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** The epoch and committed sequence of every producer: the basis of exactly-once input. */
public final class ProducerTable {
  private static final int FENCED_EPOCH_COUNT = 16;

  private final ProducerRegistry registry;
  private final RecentTokens ownerTokens;

  public ProducerTable(MetadataSnapshot snapshot) {
    registry = new ProducerRegistry(snapshot);
    ownerTokens = new RecentTokens(snapshot.getOwnerTokens());
  }

  public void writeSnapshot(MetadataSnapshot.Builder snapshot) {
    registry.writeSnapshot(snapshot);
    ownerTokens.toMessage().ifPresent(snapshot::setOwnerTokens);
  }

  public ProducerRegistry getRegistry() {
    return registry;
  }

  public long getCommittedSequence(String producerId) {
    return registry.getProducer(producerId).getCommittedSequence();
  }

  /**
   * Returns the response to a range that is already committed or fenced. Neither response can
   * change, so a replica that lags may give it.
   */
  public Optional<ProduceResponse> findFinalResponse(ProducerRange range) {
    return findFinalResponse(registry.getProducer(range.getProducerId()), range);
  }

  private static Optional<ProduceResponse> findFinalResponse(
      ProducerState producer, ProducerRange range) {
    long epochAge = producer.getEpoch() - range.getEpoch();
    if (epochAge > 0) {
      ProduceResponse.Builder response =
          createResponse(range, Status.STATUS_FENCED)
              .setMessage(
                  "producer '%s' was deleted, or opened by another instance: epoch %d replaces %d"
                      .formatted(range.getProducerId(), producer.getEpoch(), range.getEpoch()));
      List<Long> fencedSequences = producer.getFencedSequencesList();
      if (epochAge <= fencedSequences.size() && isEpochOwner(producer, range)) {
        response.setCommittedSequence(fencedSequences.get(fencedSequences.size() - (int) epochAge));
      }
      return Optional.of(response.build());
    }
    if (epochAge == 0
        && isEpochOwner(producer, range)
        && getEndSequence(range) <= producer.getCommittedSequence()) {
      return Optional.of(createCommittedResponse(range, producer.getCommittedSequence()));
    }
    return Optional.empty();
  }

  /** Returns the response that states that this attempt saved nothing. */
  public static ProduceResponse createRefusal(ProducerRange range, String reason) {
    return createResponse(range, Status.STATUS_REFUSED).setMessage(reason).build();
  }

  /** Returns the response to a range that must not be accepted; empty if it continues the epoch. */
  public Optional<ProduceResponse> findRejection(ProducerRange range, MetadataLimits limits) {
    ProducerState producer = registry.getProducer(range.getProducerId());
    Optional<ProduceResponse> finalResponse = findFinalResponse(producer, range);
    if (finalResponse.isPresent()) {
      return finalResponse;
    }
    if (!isEpochOwner(producer, range)) {
      return Optional.of(
          createResponse(range, Status.STATUS_FENCED)
              .setMessage(
                  "owner_token has not opened epoch %d of producer '%s', as after the cluster was restored from a backup"
                      .formatted(range.getEpoch(), range.getProducerId()))
              .build());
    }
    boolean isCurrentEpoch =
        range.getEpoch() == producer.getEpoch() && registry.containsId(range.getProducerId());
    if (isCurrentEpoch && range.getFirstSequence() == producer.getCommittedSequence()) {
      return registry
          .findCursorRefusalReason(producer, range.getCursor().size(), limits)
          .map(reason -> createRefusal(range, reason));
    }
    boolean isGap = isCurrentEpoch && range.getFirstSequence() > producer.getCommittedSequence();
    if (isGap && range.getIsFirstUnacknowledged()) {
      return Optional.of(
          createResponse(range, Status.STATUS_FENCED)
              .setMessage(
                  "producer '%s' is at sequence %d, but %d events were acknowledged, as after the cluster was restored from a backup"
                      .formatted(
                          range.getProducerId(),
                          producer.getCommittedSequence(),
                          range.getFirstSequence()))
              .build());
    }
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

  public void acceptRange(ProducerRange range) {
    registry.putProducer(
        range.getProducerId(),
        registry.getProducer(range.getProducerId()).toBuilder()
            .setCommittedSequence(getEndSequence(range))
            .setCursor(range.getCursor())
            .build());
  }

  /** Returns the response to a range that {@link #acceptRange} has accepted. */
  public static ProduceResponse createAcceptance(ProducerRange range) {
    return createCommittedResponse(range, getEndSequence(range));
  }

  public Outcome openProducer(OpenProducerRequest request, MetadataLimits limits) {
    String producerId = request.getProducerId();
    ProducerState producer = registry.getProducer(producerId);
    boolean mayCreateId = mayCreateId(request, limits);
    boolean isRepeated =
        mayCreateId
            && ownerTokens.recordAttempt(
                request.getOwnerToken() ^ DeletedProducerSet.computeHash(producerId),
                limits.getMaxRecentTokens());
    if (!registry.containsId(producerId)) {
      return openAbsentProducer(producer, request, mayCreateId, isRepeated, limits);
    }
    if (request.hasCursorUpdate()) {
      return updateCursor(producer, request, limits);
    }
    if (producer.getOwnerToken() != request.getOwnerToken()
        && producer.getEpoch() == request.getExpectedEpoch()
        && (request.getExpectedOwnerToken() == 0
            || request.getExpectedOwnerToken() == producer.getOwnerToken())) {
      registry.putProducer(producerId, createNextEpoch(producer, request.getOwnerToken(), limits));
    }
    return createOpenResponse(request);
  }

  /** A call that only reads the state sees epoch 0, whichever epoch {@code producer} has. */
  private Outcome openAbsentProducer(
      ProducerState producer,
      OpenProducerRequest request,
      boolean createsId,
      boolean isRepeated,
      MetadataLimits limits) {
    String producerId = request.getProducerId();
    Optional<Outcome> failure = registry.findOpenFailure(producerId, createsId, limits);
    if (failure.isPresent()) {
      return failure.get();
    }
    if (!createsId) {
      boolean expectsNewId = request.getExpectedEpoch() == 0 && !request.hasCursorUpdate();
      return new Outcome.Answered(
          OpenProducerResponse.newBuilder()
              .setAcceptsPackedEvents(true)
              .setEpoch(expectsNewId ? getCreationEpoch(limits) : 0)
              .build());
    }
    if (isRepeated) {
      return new Outcome.Failed(
          io.grpc.Status.NOT_FOUND.withDescription(
              "producer id '%s' was deleted or refused after an earlier attempt with this owner_token; open it again with a new token"
                  .formatted(producerId)));
    }
    registry.putProducer(producerId, createNextEpoch(producer, request.getOwnerToken(), limits));
    return createOpenResponse(request);
  }

  private Outcome updateCursor(
      ProducerState producer, OpenProducerRequest request, MetadataLimits limits) {
    CursorUpdate update = request.getCursorUpdate();
    long updateNumber = LimitSets.rejectsStaleCommands(limits) ? update.getUpdateNumber() : 0;
    if (producer.getOwnerToken() == request.getOwnerToken()
        && producer.getCommittedSequence() == update.getCommittedSequence()
        && Long.compareUnsigned(updateNumber, producer.getCursorUpdateNumber()) >= 0) {
      Optional<String> refusalReason =
          registry.findCursorRefusalReason(producer, update.getCursor().size(), limits);
      if (refusalReason.isPresent()) {
        return LimitSets.createRefusal(refusalReason.get());
      }
      registry.putProducer(
          request.getProducerId(),
          producer.toBuilder()
              .setCursor(update.getCursor())
              .setCursorUpdateNumber(updateNumber)
              .build());
    }
    return createOpenResponse(request);
  }

  private Outcome createOpenResponse(OpenProducerRequest request) {
    ProducerState producer = registry.getProducer(request.getProducerId());
    boolean hasLostEvents =
        request.getCursorUpdate().getCommittedSequence() > producer.getCommittedSequence();
    return new Outcome.Answered(
        OpenProducerResponse.newBuilder()
            .setAcceptsPackedEvents(true)
            .setIsOpened(producer.getOwnerToken() == request.getOwnerToken() && !hasLostEvents)
            .setEpoch(producer.getEpoch())
            .setCommittedSequence(producer.getCommittedSequence())
            .setCursor(producer.getCursor())
            .setOwnerSequence(findOwnerSequence(producer, request.getOwnerToken()))
            .build());
  }

  private static long findOwnerSequence(ProducerState producer, long ownerToken) {
    if (producer.getOwnerToken() == ownerToken) {
      return producer.getCommittedSequence();
    }
    int index = producer.getFencedOwnerTokensList().reversed().indexOf(ownerToken);
    return index < 0 ? 0 : producer.getFencedSequencesList().reversed().get(index);
  }

  private boolean mayCreateId(OpenProducerRequest request, MetadataLimits limits) {
    return request.getExpectedEpoch() == getCreationEpoch(limits)
        && !request.hasCursorUpdate()
        && request.getExpectedOwnerToken() == 0;
  }

  /**
   * Returns the expected_epoch that creates an id. Once a token may have been evicted, that is the
   * deletion epoch, which exceeds the expected_epoch of every attempt from before an id's deletion.
   */
  private long getCreationEpoch(MetadataLimits limits) {
    return limits.getVerifiesDeletionEpoch() && ownerTokens.getEvictedCount() > 0
        ? registry.getDeletionEpoch()
        : 0;
  }

  /**
   * Returns whether the owner_token of {@code range} is recorded for its epoch, or is 0. The epoch
   * alone identifies no instance, since a restore from a backup reuses epochs.
   */
  private static boolean isEpochOwner(ProducerState producer, ProducerRange range) {
    if (range.getOwnerToken() == 0) {
      return true;
    }
    long epochAge = producer.getEpoch() - range.getEpoch();
    if (epochAge == 0) {
      return range.getOwnerToken() == producer.getOwnerToken();
    }
    int tokenCount = producer.getFencedOwnerTokensCount();
    return epochAge > 0
        && epochAge <= tokenCount
        && range.getOwnerToken() == producer.getFencedOwnerTokens(tokenCount - (int) epochAge);
  }

  private static ProducerState createNextEpoch(
      ProducerState producer, long ownerToken, MetadataLimits limits) {
    List<Long> fencedOwnerTokens =
        limits.getRecordsFencedOwners()
            ? appendFencedValue(producer.getFencedOwnerTokensList(), producer.getOwnerToken())
            : List.of();
    return producer.toBuilder()
        .setEpoch(producer.getEpoch() + 1)
        .setOwnerToken(ownerToken)
        .clearCursorUpdateNumber()
        .clearFencedSequences()
        .addAllFencedSequences(
            appendFencedValue(producer.getFencedSequencesList(), producer.getCommittedSequence()))
        .clearFencedOwnerTokens()
        .addAllFencedOwnerTokens(fencedOwnerTokens)
        .build();
  }

  /** Returns the last {@link #FENCED_EPOCH_COUNT} of {@code values} followed by {@code value}. */
  private static List<Long> appendFencedValue(List<Long> values, long value) {
    return Stream.concat(values.stream(), Stream.of(value))
        .skip(Math.max(0, values.size() + 1 - FENCED_EPOCH_COUNT))
        .toList();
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
