package io.ecstream.server.source;

import static io.ecstream.server.runtime.Timeouts.THROTTLE_TIMEOUT_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.ecstream.protocol.v1.ProduceResponse;
import io.ecstream.server.metadata.BatchOrder;
import io.ecstream.server.metadata.MetadataState;
import io.ecstream.server.runtime.ResponseStream;
import io.ecstream.server.wire.ProducerRange;
import io.grpc.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class FloodThrottleTest {
  private static final int REQUEST_EVENTS = 10;
  private static final int WINDOW_REQUESTS = 4;

  private final BatchOrder order = new MetadataState().getOrder();
  private final ProducerShares shares = new ProducerShares();
  private final List<String> releasedIds = new ArrayList<>();
  private Optional<ProduceResponse> finalResponse = Optional.empty();
  private final FloodThrottle throttle =
      new FloodThrottle(
          shares,
          new FloodWindow(REQUEST_EVENTS, 1, 0),
          _ -> finalResponse,
          (request, _) -> releasedIds.add(request.range().getProducerId()));
  private final ProduceCall floodCall = new ProduceCall(new DiscardingStream());

  @BeforeEach
  void fillWindow() {
    shares.recordCommit(createRange("quiet", 1), 0);
    shares.recordCommit(createRange("flood", 1000), 0);
    shares.poll(0, 1001, 0);
    for (int index = 0; index < 100; index++) {
      addRequest(floodCall, "flood");
    }
    assertThat(releasedIds).hasSize(WINDOW_REQUESTS);
    releasedIds.clear();
  }

  @Test
  void releasesAQuietProducersRequestPastTheFlood() {
    addRequest(new ProduceCall(new DiscardingStream()), "quiet");

    assertThat(releasedIds).containsExactly("quiet");
  }

  @Test
  void releasesOneRequestOfTheFloodPerTimeout() {
    throttle.poll(order, THROTTLE_TIMEOUT_NANOS);

    assertThat(releasedIds).containsExactly("flood");
  }

  @Test
  void discardsTheWaitingRequestsOfACancelledCall() {
    floodCall.failCall(Status.CANCELLED);

    throttle.poll(order, THROTTLE_TIMEOUT_NANOS);

    assertThat(releasedIds).isEmpty();
    assertThat(shares.getUncommittedBytes()).isEqualTo(WINDOW_REQUESTS);
  }

  @Test
  void answersCommittedDuplicatesWhileTheWindowIsFull() {
    ProduceCall duplicateCall = new ProduceCall(new DiscardingStream());
    var _ =
        duplicateCall.beginRequest(
            createRange("flood", REQUEST_EVENTS), new MetadataState().getProducers());
    addRequest(duplicateCall, "flood");
    duplicateCall.finishInput();
    assertThat(duplicateCall.isClosed()).isFalse();
    finalResponse =
        Optional.of(
            ProduceResponse.newBuilder()
                .setStatus(ProduceResponse.Status.STATUS_COMMITTED)
                .build());

    throttle.poll(order, 0);

    assertThat(duplicateCall.isClosed()).as("every request of the call is answered").isTrue();
    assertThat(releasedIds).isEmpty();
    assertThat(shares.getUncommittedBytes()).isEqualTo(WINDOW_REQUESTS);
  }

  private void addRequest(ProduceCall call, String producerId) {
    PendingRequest request =
        new PendingRequest(call, createRange(producerId, REQUEST_EVENTS), 1, 0);
    shares.addRequest(request);
    throttle.addRequest(request, ByteString.EMPTY);
    throttle.poll(order, 0);
  }

  private static ProducerRange createRange(String producerId, int eventCount) {
    return ProducerRange.newBuilder().setProducerId(producerId).setEventCount(eventCount).build();
  }

  static final class DiscardingStream implements ResponseStream<ProduceResponse> {
    private boolean isClosed;

    @Override
    public void send(ProduceResponse response) {}

    @Override
    public boolean isReady() {
      return !isClosed;
    }

    @Override
    public boolean isClosed() {
      return isClosed;
    }

    @Override
    public void close(Status status) {
      isClosed = true;
    }
  }
}
