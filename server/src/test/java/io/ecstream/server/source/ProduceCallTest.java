package io.ecstream.server.source;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.protocol.v1.ActiveNodes;
import io.ecstream.protocol.v1.ProduceResponse;
import io.ecstream.protocol.v1.SourceWeight;
import io.ecstream.server.metadata.MetadataState;
import io.ecstream.server.metadata.producers.ProducerTable;
import io.ecstream.server.wire.ProducerRange;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ProduceCallTest {
  private static final ProduceResponse HEALTHY =
      ProduceResponse.newBuilder().setIsHealthy(true).setCreditBytes(1_000).build();

  private final RecordingStream stream = new RecordingStream();

  @Test
  void heartbeatCountsAnsweredAndUnansweredRequests() {
    ProduceCall call = new ProduceCall(stream);
    ProducerTable producers = new MetadataState().getProducers();
    ProducerRange range = ProducerRange.getDefaultInstance();
    call.beginRequest(range, producers);
    call.refuseRequest(range, "the backlog is full");
    call.beginRequest(range, producers);

    call.sendHeartbeat(ProduceResponse.getDefaultInstance(), ActiveNodes.getDefaultInstance());

    assertThat(stream.responses.getLast().getReceivedRequestCount()).isEqualTo(2);
  }

  @Test
  void onlyACallWithAnUnansweredRequestIsThrottled() {
    ProduceCall call = new ProduceCall(stream);
    ProduceResponse heartbeat = ProduceResponse.newBuilder().setIsThrottled(true).build();

    call.sendHeartbeat(heartbeat, ActiveNodes.getDefaultInstance());
    call.beginRequest(ProducerRange.getDefaultInstance(), new MetadataState().getProducers());
    call.sendHeartbeat(heartbeat, ActiveNodes.getDefaultInstance());

    assertThat(stream.responses).map(ProduceResponse::getIsThrottled).containsExactly(false, true);
  }

  @Test
  void aCallWithoutTheHeaderGetsEveryHeartbeat() {
    ProduceCall call = new ProduceCall(stream);

    assertThat(List.of(endInterval(call, HEALTHY), endInterval(call, HEALTHY))).containsOnly(true);
  }

  @Test
  void onDemandOnlyARequestOfAnEarlierIntervalCausesHeartbeats() {
    ProduceCall call = new ProduceCall(stream, true);
    assertThat(endInterval(call, HEALTHY)).as("new call").isTrue();
    assertThat(endInterval(call, HEALTHY)).as("idle call").isFalse();

    beginRequest(call);
    assertThat(endInterval(call, HEALTHY)).as("new request").isFalse();
    assertThat(endInterval(call, HEALTHY)).as("earlier request").isTrue();
    assertThat(endInterval(call, HEALTHY)).as("earlier request").isTrue();

    call.answerRequest(ProduceResponse.getDefaultInstance());
    assertThat(endInterval(call, HEALTHY)).as("answered request").isFalse();
  }

  @Test
  void anAddedIntervalDelaysTheFirstHeartbeatByAtMost20MillisAndSpacesTheNext() {
    ProduceResponse heartbeat = HEALTHY.toBuilder().setAddedIntervalMillis(80).build();
    ProduceCall call = new ProduceCall(stream, true);
    endInterval(call, heartbeat);

    beginRequest(call);

    assertThat(IntStream.rangeClosed(1, 15).filter(_ -> endInterval(call, heartbeat)))
        .containsExactly(3, 8, 13);
    assertThat(stream.responses.getLast().getAddedIntervalMillis()).isEqualTo(80);
  }

  @Test
  void onDemandANewRequestCausesAHeartbeatWithChangedFigures() {
    for (ProduceResponse.Builder changed :
        List.of(
            HEALTHY.toBuilder().setIsHealthy(false),
            HEALTHY.toBuilder().setIsThrottled(true),
            HEALTHY.toBuilder().setCreditBytes(500),
            HEALTHY.toBuilder().setCreditBytes(2_000),
            HEALTHY.toBuilder().addSourceWeights(SourceWeight.getDefaultInstance()))) {
      ProduceCall call = new ProduceCall(stream, true);
      endInterval(call, HEALTHY);
      beginRequest(call);

      assertThat(endInterval(call, changed.build())).as("%s", changed).isTrue();
    }
  }

  private static void beginRequest(ProduceCall call) {
    call.beginRequest(ProducerRange.getDefaultInstance(), new MetadataState().getProducers());
  }

  /** Returns whether the heartbeat was due. */
  private static boolean endInterval(ProduceCall call, ProduceResponse heartbeat) {
    boolean isDue = call.isHeartbeatDue(heartbeat);
    if (isDue) {
      call.sendHeartbeat(heartbeat, ActiveNodes.getDefaultInstance());
    }
    call.startInterval();
    return isDue;
  }
}
