package io.ecstream.server.source;

import com.google.protobuf.UnknownFieldSet;
import com.google.protobuf.UnsafeByteOperations;
import io.ecstream.core.model.Job;
import io.ecstream.core.model.Learner;
import io.ecstream.protocol.Columns;
import io.ecstream.protocol.Cursors;
import io.ecstream.protocol.EventValidator;
import io.ecstream.protocol.v1.EventColumns;
import io.ecstream.protocol.v1.JobDescription;
import io.ecstream.protocol.v1.OpenProducerRequest;
import io.ecstream.protocol.v1.ProduceRequest;
import io.ecstream.server.config.JobDescriptions;
import io.ecstream.server.config.Names;
import io.ecstream.server.wire.ProducerRange;
import java.nio.ByteBuffer;

/** The per-event work of accepting a request. Thread-safe, so it runs off the role thread. */
public final class RequestPreparer {

  /** Stream length, event id, label and prediction. */
  private static final int RESULT_BYTES_PER_EVENT = 2 + 8 + 8 + 8;

  private final JobDescription description;
  private final EventValidator validator;
  private final Learner learner;

  public RequestPreparer(Job job) {
    description = JobDescriptions.describeJob(job);
    validator = new EventValidator(description);
    learner = new Learner(job);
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
   * Validates and standardizes the request.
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
    EventColumns events =
        request.getEvents().toBuilder()
            .setUnknownFields(UnknownFieldSet.getDefaultInstance())
            .build();
    validator.validateEvents(events);

    // Features have the highest field number, so they are the tail of the serialized columns.
    byte[] payload = events.toByteArray();
    int featureBytes = events.getFeatures().size();
    learner.standardizeRows(ByteBuffer.wrap(payload, payload.length - featureBytes, featureBytes));

    int eventCount = Columns.countEvents(events);
    ProducerRange range =
        ProducerRange.newBuilder()
            .setProducerId(request.getProducerId())
            .setEpoch(request.getEpoch())
            .setFirstSequence(request.getFirstSequence())
            .setCursor(UnsafeByteOperations.unsafeWrap(request.getCursor().toByteArray()))
            .setEventCount(eventCount)
            .setLabelledCount(Columns.countLabelled(events))
            .setResultBytes(eventCount * RESULT_BYTES_PER_EVENT + events.getStreamNames().size())
            .build();
    return new PreparedRequest(range, UnsafeByteOperations.unsafeWrap(payload));
  }
}
