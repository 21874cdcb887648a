package io.ecstream.server.holder;

import io.ecstream.server.metadata.order.BatchOrder;
import io.ecstream.server.metadata.order.BatchSpan;
import io.ecstream.server.metadata.replica.MetadataReplica;
import io.ecstream.server.runtime.Network;
import io.ecstream.server.wire.BatchRange;
import io.ecstream.server.wire.NodeMessage;
import io.ecstream.server.wire.SurveyAnswer;
import io.ecstream.server.wire.SurveyState;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Tells a sink that is about to skip lost input what this node still has. */
public final class SurveyResponder {
  private final Network network;
  private final MetadataReplica replica;
  private final PayloadStore store;
  private final List<Consumer<SurveyAnswer.Builder>> contributors = new ArrayList<>();

  /** The sink whose request for the open survey has not been answered. */
  private @Nullable String requesterId;

  private long requestedToken;

  SurveyResponder(Network network, MetadataReplica replica, PayloadStore store) {
    this.network = network;
    this.replica = replica;
    this.store = store;
  }

  /** {@code contributor} adds its results and models to each answer. */
  public void addContributor(Consumer<SurveyAnswer.Builder> contributor) {
    contributors.add(contributor);
  }

  void handleRequest(String senderId, long surveyToken) {
    requesterId = senderId;
    requestedToken = surveyToken;
  }

  /** Call after the contributors were polled, so that they reflect the replica's state. */
  void poll() {
    if (requesterId == null) {
      return;
    }
    SurveyState survey = replica.getState().getSkips().findSurvey();
    if (survey != null && survey.getToken() == requestedToken && replica.isSessionOpen()) {
      SurveyAnswer.Builder answer = SurveyAnswer.newBuilder().setSurveyToken(requestedToken);
      describeInputs(answer, survey.getEndBatch());
      contributors.forEach(contributor -> contributor.accept(answer));
      network.send(requesterId, NodeMessage.newBuilder().setSurveyAnswer(answer).build());
    }
    requesterId = null;
  }

  private void describeInputs(SurveyAnswer.Builder answer, long endBatch) {
    BatchOrder order = replica.getState().getOrder();
    BatchRange.Builder range = null;
    for (BatchSpan span : order.listSpans(0)) {
      long firstBatch = span.getFirst().getBatch();
      if (firstBatch < endBatch && store.canSupplyRecord(span.getFirst().getRecord())) {
        range = range == null ? answer.addInputsBuilder().setFirstBatch(firstBatch) : range;
        range.setEndBatch(Math.min(span.getEndBatch(), endBatch));
      } else {
        range = null;
      }
    }
  }
}
