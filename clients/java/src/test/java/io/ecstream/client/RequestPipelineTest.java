package io.ecstream.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.protocol.v1.PackedEvents;
import io.ecstream.protocol.v1.ProduceRequest;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RequestPipelineTest {
  private final RequestPipeline pipeline = new RequestPipeline(8 << 20);

  @Test
  void bundlesAtMost32Requests() {
    addRequests(70, 100);

    assertThat(takeBundleSizes()).containsExactly(32, 32, 6);
  }

  @Test
  void boundsTheBytesOfABundleAndOfAllSentRequests() {
    addRequests(3, 400 << 10);
    addRequests(5, 4 << 20);

    assertThat(takeBundleSizes()).containsExactly(2, 1, 1, 1);
  }

  @Test
  void probesWithOneRequest() {
    addRequests(5, 100);
    pipeline.startProbing();

    assertThat(takeBundleSizes()).containsExactly(1);
  }

  private void addRequests(int requestCount, int byteCount) {
    for (int index = 0; index < requestCount; index++) {
      ProduceRequest message =
          ProduceRequest.newBuilder()
              .setFirstSequence(pipeline.getEndSequence())
              .setPackedEvents(PackedEvents.newBuilder().setEventCount(1))
              .build();
      pipeline.addRequests(List.of(new PendingRequest(message, byteCount, List.of())));
    }
  }

  /** Also checks that the requests are consecutive. */
  private List<Integer> takeBundleSizes() {
    List<Integer> sizes = new ArrayList<>();
    long sequence = 0;
    while (pipeline.canSend()) {
      ProduceRequest message = pipeline.takeNextMessage();
      assertThat(message.getFirstSequence()).isEqualTo(sequence++);
      for (ProduceRequest bundled : message.getBundledRequestsList()) {
        assertThat(bundled.getFirstSequence()).isEqualTo(sequence++);
      }
      sizes.add(1 + message.getBundledRequestsCount());
    }
    return sizes;
  }
}
