package io.ecstream.server.source;

import io.ecstream.protocol.v1.OpenProducerRequest;
import io.ecstream.protocol.v1.OpenProducerResponse;
import io.ecstream.server.metadata.command.Outcome;
import io.ecstream.server.metadata.replica.MetadataReplica;
import io.ecstream.server.runtime.Responder;
import io.ecstream.server.wire.Command;

/** Answers OpenProducer calls, on the role thread. */
record ProducerOpener(MetadataReplica replica) {
  void openProducer(OpenProducerRequest request, Responder<OpenProducerResponse> responder) {
    if (!responder.validateRequest(() -> RequestPreparer.validateOpenRequest(request))) {
      return;
    }
    replica.submitCommand(
        Command.newBuilder().setOpenProducer(request),
        outcome -> Outcome.completeCall(outcome, OpenProducerResponse.class, responder));
  }
}
