package io.ecstream.server.source;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.protocol.v1.ProduceResponse;
import io.ecstream.server.metadata.MetadataState;
import io.ecstream.server.metadata.ProducerTable;
import io.ecstream.server.runtime.ResponseStream;
import io.ecstream.server.wire.ProducerRange;
import io.grpc.Status;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ProduceCallTest implements ResponseStream<ProduceResponse> {
  private final List<ProduceResponse> responses = new ArrayList<>();

  @Test
  void heartbeatCountsAnsweredAndUnansweredRequests() {
    ProduceCall call = new ProduceCall(this);
    ProducerTable producers = new MetadataState().getProducers();
    ProducerRange range = ProducerRange.getDefaultInstance();
    call.beginRequest(range, producers);
    call.refuseRequest(range, "the backlog is full");
    call.beginRequest(range, producers);

    call.sendHeartbeat(ProduceResponse.getDefaultInstance());

    assertThat(responses.getLast().getReceivedRequestCount()).isEqualTo(2);
  }

  @Test
  void onlyACallWithAnUnansweredRequestIsThrottled() {
    ProduceCall call = new ProduceCall(this);
    ProduceResponse heartbeat = ProduceResponse.newBuilder().setIsThrottled(true).build();

    call.sendHeartbeat(heartbeat);
    call.beginRequest(ProducerRange.getDefaultInstance(), new MetadataState().getProducers());
    call.sendHeartbeat(heartbeat);

    assertThat(responses).map(ProduceResponse::getIsThrottled).containsExactly(false, true);
  }

  @Override
  public boolean isReady() {
    return true;
  }

  @Override
  public boolean isClosed() {
    return false;
  }

  @Override
  public void send(ProduceResponse response) {
    responses.add(response);
  }

  @Override
  public void close(Status status) {}
}
