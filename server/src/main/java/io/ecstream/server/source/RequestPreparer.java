package io.ecstream.server.source;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.protobuf.UnknownFieldSet;
import com.google.protobuf.UnsafeByteOperations;
import io.ecstream.config.Names;
import io.ecstream.protocol.Columns;
import io.ecstream.protocol.Cursors;
import io.ecstream.protocol.EventPacker;
import io.ecstream.protocol.EventTotals;
import io.ecstream.protocol.EventValidator;
import io.ecstream.protocol.InvalidEventException;
import io.ecstream.protocol.v1.EventColumns;
import io.ecstream.protocol.v1.OpenProducerRequest;
import io.ecstream.protocol.v1.PackedEvents;
import io.ecstream.protocol.v1.ProduceRequest;
import io.ecstream.protocol.v1.ProduceResponse;
import io.ecstream.server.metadata.JobCatalog;
import io.ecstream.server.metadata.command.BacklogCharge;
import io.ecstream.server.payload.BoundedValues;
import io.ecstream.server.payload.PayloadFormat.Segment;
import io.ecstream.server.payload.RequestEvents;
import io.ecstream.server.wire.ProducerRange;

/** The per-event work of accepting a request. Thread-safe, so it runs off the role thread. */
public final class RequestPreparer {

  /** The tags and block headers by which the packed columns of a few events exceed plain ones. */
  private static final int MAX_PACKING_OVERHEAD_BYTES = 64;

  private static final int MAX_CACHED_VALIDATORS = 64;

  private record ValidEvents(ProducerRange.Builder range, RequestEvents events) {}

  private record ValidatorKey(long featuresEpoch, long latestEpoch) {}

  private final JobCatalog jobs;
  private final Cache<ValidatorKey, RequestValidators> validatorCache =
      CacheBuilder.newBuilder().maximumSize(MAX_CACHED_VALIDATORS).build();

  RequestPreparer(JobCatalog jobs) {
    this.jobs = jobs;
  }

  static void validateOpenRequest(OpenProducerRequest request) {
    Names.validateName("producer_id", request.getProducerId());
    if (request.getOwnerToken() == 0) {
      throw new IllegalArgumentException("owner_token is 0; it must be random and nonzero");
    }
    Cursors.validateCursor(request.getCursorUpdate().getCursor());
  }

  /**
   * Validates the request, and packs its events unless they are packed or few.
   *
   * @throws IllegalArgumentException if a field other than the events is invalid
   */
  public ValidatedRequest prepareRequest(ProduceRequest request) {
    Names.validateName("producer_id", request.getProducerId());
    if (request.getEpoch() < 1) {
      throw new IllegalArgumentException(
          "epoch " + request.getEpoch() + " is invalid; use the one that OpenProducer returned");
    }
    if (request.getOwnerToken() == 0) {
      throw new IllegalArgumentException(
          "owner_token is 0, as from a client before release 0.4.0; upgrade the client, or in gRPC set it to the owner_token of the OpenProducerRequest");
    }
    if (request.getFirstSequence() >>> 62 != 0) {
      throw new IllegalArgumentException("first_sequence must be below 2^62");
    }
    Cursors.validateCursor(request.getCursor());
    if (!jobs.isCommitted(request.getJobEpoch())) {
      return createRejection(
          request,
          ProduceResponse.Status.STATUS_REFUSED,
          "job_epoch is %s, but the latest job that this source knows has epoch %d"
              .formatted(Long.toUnsignedString(request.getJobEpoch()), jobs.getLatestEpoch()));
    }
    ValidatorKey key =
        new ValidatorKey(jobs.getFeaturesEpoch(request.getJobEpoch()), jobs.getLatestEpoch());
    RequestValidators validators = validatorCache.getIfPresent(key);
    if (validators == null) {
      validators = RequestValidators.create(jobs, key.featuresEpoch(), key.latestEpoch());
      validatorCache.asMap().keySet().removeIf(other -> other.latestEpoch() < key.latestEpoch());
      validatorCache.put(key, validators);
    }
    EventValidator boundedValidator = validators.bounded();
    if (boundedValidator != null) {
      try {
        return createPreparedRequest(validateEvents(request, boundedValidator));
      } catch (InvalidEventException _) {
        // The exact validator decides whether the request is invalid or only has large values.
      }
    }
    try {
      ValidEvents valid = validateEvents(request, validators.exact());
      valid
          .range()
          .getValidationBuilder()
          .setJobEpoch(key.latestEpoch())
          .setMaxMagnitude(
              BoundedValues.findMaxMagnitude(
                  valid.events().toSegment().events(), validators.featureCount()));
      return createPreparedRequest(valid);
    } catch (InvalidEventException exception) {
      return createRejection(
          request, ProduceResponse.Status.STATUS_INVALID, String.valueOf(exception.getMessage()));
    }
  }

  private static ProducerRange.Builder createRange(ProduceRequest request) {
    return ProducerRange.newBuilder()
        .setProducerId(request.getProducerId())
        .setEpoch(request.getEpoch())
        .setOwnerToken(request.getOwnerToken())
        .setIsFirstUnacknowledged(request.getIsFirstUnacknowledged())
        .setFirstSequence(request.getFirstSequence())
        .setCursor(UnsafeByteOperations.unsafeWrap(request.getCursor().toByteArray()));
  }

  private static ValidatedRequest createRejection(
      ProduceRequest request, ProduceResponse.Status status, String message) {

    return new ValidatedRequest(
        createRange(request).setEventCount(Math.max(1, Columns.countEvents(request))).build(),
        new Segment(PackedEvents.getDefaultInstance(), 0),
        ProduceResponse.newBuilder()
            .setStatus(status)
            .setFirstSequence(request.getFirstSequence())
            .setMessage(message)
            .build());
  }

  private static ValidatedRequest createPreparedRequest(ValidEvents valid) {
    return new ValidatedRequest(valid.range().build(), valid.events(), null);
  }

  private static ValidEvents validateEvents(ProduceRequest request, EventValidator validator) {
    RequestEvents validEvents;
    EventTotals totals;
    int resultBytes;
    if (request.hasPackedEvents()) {
      PackedEvents packed = request.getPackedEvents();
      totals = validator.validatePackedEvents(packed);
      resultBytes =
          countResultBytes(
              totals, !packed.getTextIds().isEmpty(), !packed.getServedPredictions().isEmpty());
      validEvents =
          new Segment(removeUnusedBytes(packed, totals, resultBytes), request.getJobEpoch());
    } else {
      EventColumns events = request.getEvents();
      validator.validateEvents(events);
      RequestEvents unpacked = new RequestEvents.Unpacked(events, request.getJobEpoch());
      validEvents =
          EventPacker.isSmallRequest(events, validator.getMaxRequestEvents())
              ? unpacked
              : unpacked.toSegment();
      totals = EventTotals.countEvents(events);
      resultBytes =
          countResultBytes(
              totals,
              !events.getTextIdLengths().isEmpty(),
              !events.getServedPredictions().isEmpty());
    }
    ProducerRange.Builder range =
        createRange(request)
            .setEventCount(totals.eventCount())
            .setLabelledCount(totals.labelledCount())
            .setResultBytes(resultBytes);
    return new ValidEvents(range, validEvents);
  }

  /** A sink stores the producer's columns, so they must not exceed the results' charge. */
  private static PackedEvents removeUnusedBytes(
      PackedEvents received, EventTotals totals, int resultBytes) {
    PackedEvents.Builder builder =
        received.toBuilder().setUnknownFields(UnknownFieldSet.getDefaultInstance());
    if (totals.textIdBytes() == 0) {
      // A sink takes the presence of the packed column to mean that some id is text.
      builder.clearTextIds();
    }
    PackedEvents packed = builder.build();
    if (packed.getSerializedSize() - packed.getFeatures().size()
        <= resultBytes + MAX_PACKING_OVERHEAD_BYTES) {
      return packed;
    }
    // Repacking drops the dictionary entries that no row uses.
    return EventPacker.packEvents(EventPacker.unpackEvents(packed, 0, Integer.MAX_VALUE))
        .toBuilder()
        .setFeatures(packed.getFeatures())
        .build();
  }

  private static int countResultBytes(
      EventTotals totals, boolean hasTextIdColumn, boolean hasServedPredictions) {
    int eventBytes =
        BacklogCharge.RESULT_BYTES_PER_EVENT
            + (hasTextIdColumn ? Character.BYTES : 0)
            + (hasServedPredictions ? Double.BYTES : 0);
    return totals.eventCount() * eventBytes + totals.streamBytes() + totals.textIdBytes();
  }
}
