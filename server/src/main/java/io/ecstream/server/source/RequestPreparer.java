package io.ecstream.server.source;

import com.google.protobuf.UnknownFieldSet;
import com.google.protobuf.UnsafeByteOperations;
import io.ecstream.config.JobDescriptions;
import io.ecstream.config.Names;
import io.ecstream.core.model.Job;
import io.ecstream.protocol.Columns;
import io.ecstream.protocol.Cursors;
import io.ecstream.protocol.EventPacker;
import io.ecstream.protocol.EventValidator;
import io.ecstream.protocol.v1.EventColumns;
import io.ecstream.protocol.v1.JobDescription;
import io.ecstream.protocol.v1.OpenProducerRequest;
import io.ecstream.protocol.v1.PackedEvents;
import io.ecstream.protocol.v1.ProduceRequest;
import io.ecstream.server.payload.PayloadFormat;
import io.ecstream.server.wire.ProducerRange;

/** The per-event work of accepting a request. Thread-safe, so it runs off the role thread. */
public final class RequestPreparer {

  /** Stream length, event id, label and prediction. */
  private static final int RESULT_BYTES_PER_EVENT = 2 + 8 + 8 + 8;

  private final JobDescription description;
  private final EventValidator validator;

  public RequestPreparer(Job job) {
    description = JobDescriptions.describeJob(job);
    validator = new EventValidator(description);
  }

  static void validateOpenRequest(OpenProducerRequest request) {
    Names.validateName("producer_id", request.getProducerId());
    if (request.getOwnerToken() == 0) {
      throw new IllegalArgumentException("owner_token is 0; it must be random and nonzero");
    }
    Cursors.validateCursor(request.getCursorUpdate().getCursor());
  }

  public JobDescription getJobDescription() {
    return description;
  }

  /**
   * Validates the request, and packs its events if the producer has not.
   *
   * @throws IllegalArgumentException naming the invalid event or field
   */
  public PreparedRequest prepareRequest(ProduceRequest request) {
    Names.validateName("producer_id", request.getProducerId());
    if (request.getEpoch() < 1) {
      throw new IllegalArgumentException(
          "epoch " + request.getEpoch() + " is invalid; use the one that OpenProducer returned");
    }
    if (request.getFirstSequence() >>> 62 != 0) {
      throw new IllegalArgumentException("first_sequence must be below 2^62");
    }
    Cursors.validateCursor(request.getCursor());
    EventColumns events = request.getEvents();
    PackedEvents packed;
    if (request.hasPackedEvents()) {
      packed =
          request.getPackedEvents().toBuilder()
              .setUnknownFields(UnknownFieldSet.getDefaultInstance())
              .build();
      events = validator.validatePackedEvents(packed);
      if (events.getTextIds().isEmpty()) {
        // A sink takes the presence of the packed column to mean that some id is text.
        packed = packed.toBuilder().clearTextIds().build();
      }
    } else {
      validator.validateEvents(events);
      packed = EventPacker.packEvents(events);
    }

    int eventCount = Columns.countEvents(events);
    ProducerRange range =
        ProducerRange.newBuilder()
            .setProducerId(request.getProducerId())
            .setEpoch(request.getEpoch())
            .setFirstSequence(request.getFirstSequence())
            .setCursor(UnsafeByteOperations.unsafeWrap(request.getCursor().toByteArray()))
            .setEventCount(eventCount)
            .setLabelledCount(Columns.countLabelled(events))
            .setResultBytes(countResultBytes(events))
            .build();
    return new PreparedRequest(range, PayloadFormat.writePayload(packed));
  }

  private static int countResultBytes(EventColumns events) {
    return Columns.countEvents(events) * RESULT_BYTES_PER_EVENT
        + events.getStreamNames().size()
        + events.getTextIdLengths().size()
        + events.getTextIds().size()
        + events.getServedPredictions().size();
  }
}
