package io.ecstream.server.source;

import io.ecstream.protocol.CsvProducers;
import io.ecstream.protocol.v1.OpenProducerRequest;
import io.ecstream.protocol.v1.OpenProducerResponse;
import io.ecstream.server.metadata.MetadataReplica;
import io.ecstream.server.metadata.Outcome;
import io.ecstream.server.metadata.ProducerRegistry;
import io.ecstream.server.runtime.Responder;
import io.ecstream.server.wire.Command;
import io.grpc.Status;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Answers OpenProducer calls, on the role thread. The rules for the inputs of release 0.2.0 are
 * outside the state machine, which must replay stored logs with their original outcomes.
 */
record ProducerOpener(MetadataReplica replica) {
  /** The largest uint64. With this expected_epoch, a call only reads the state. */
  private static final long UNREACHABLE_EPOCH = -1;

  /** Only release 0.2.0 creates these ids, after every lower ordinal had a different cursor. */
  private static final Pattern SUFFIXED_ID =
      Pattern.compile("(" + CsvProducers.ID_PREFIX + "[0-9a-f]{32})-[0-9]+");

  void openProducer(OpenProducerRequest request, Responder<OpenProducerResponse> responder) {
    if (!responder.validateRequest(() -> RequestPreparer.validateOpenRequest(request))) {
      return;
    }
    String producerId = request.getProducerId();
    boolean isReadOnly = request.getExpectedEpoch() == UNREACHABLE_EPOCH;
    Matcher suffixedId = SUFFIXED_ID.matcher(producerId);
    if (isReadOnly && producerId.equals(CsvProducers.LEGACY_MARKER_ID)) {
      submitRequest(request, responder.convertResponse(this::reportLegacyInputs));
    } else if (!isReadOnly && suffixedId.matches()) {
      replica.readCurrentState(
          responder::fail,
          _ ->
              findSuffixFailure(suffixedId.group(1), producerId)
                  .ifPresentOrElse(responder::fail, () -> submitRequest(request, responder)));
    } else {
      submitRequest(request, responder);
    }
  }

  private void submitRequest(
      OpenProducerRequest request, Responder<OpenProducerResponse> responder) {
    replica.submitCommand(
        Command.newBuilder().setOpenProducer(request),
        outcome -> Outcome.completeCall(outcome, OpenProducerResponse.class, responder));
  }

  /** The {@code client} certificate may not list the producer ids. */
  private OpenProducerResponse reportLegacyInputs(OpenProducerResponse marker) {
    return marker.getCursor().isEmpty()
            && getRegistry()
                .streamProducers(CsvProducers.ID_PREFIX, "")
                .anyMatch(CsvProducers::hasVersion1Cursor)
        ? marker.toBuilder().setCursor(CsvProducers.LEGACY_MARKER_CURSOR).build()
        : marker;
  }

  private Optional<Status> findSuffixFailure(String baseId, String producerId) {
    if (getRegistry().describeProducer(producerId).getCommittedSequence() > 0) {
      return Optional.empty();
    }
    return getRegistry()
        .streamProducers(baseId, "")
        .filter(other -> other.getCommittedSequence() > 0 && !CsvProducers.hasVersion1Cursor(other))
        .findFirst()
        .map(
            other ->
                Status.FAILED_PRECONDITION.withDescription(
                    "producer '%s' has committed %d events of an input with this first event, in a cursor format that ecstream 0.2.0 cannot read, so '%s' could repeat them. Nothing was sent. Run the current release of `ecstream produce`; to send new events, pass a --producer-id that does not start with '%s'"
                        .formatted(
                            other.getProducerId(),
                            other.getCommittedSequence(),
                            producerId,
                            CsvProducers.ID_PREFIX)));
  }

  private ProducerRegistry getRegistry() {
    return replica.getState().getProducers().getRegistry();
  }
}
