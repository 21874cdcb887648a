package io.ecstream.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ecstream.protocol.v1.AdminGrpc;
import io.ecstream.protocol.v1.GetJobRequest;
import io.ecstream.protocol.v1.IngestGrpc;
import io.ecstream.protocol.v1.JobDescription;
import io.ecstream.protocol.v1.OpenProducerRequest;
import io.ecstream.protocol.v1.OpenProducerResponse;
import io.grpc.BindableService;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;

/** A node of release 0.2.0 ignores the request fields that it does not know. */
class OlderNodeTest {
  @Test
  void refusesEachRequestThatTheNodeWouldMisread() throws IOException {
    try (OlderNode node = new OlderNode()) {
      node.start();
      var config = new ClientConfig(List.of(node.getAddress()), List.of(node.getAddress()));
      assertUpgradeIsRequested(() -> Producer.open(config, "producer").close());
      try (AdminClient admin = new AdminClient(config)) {
        assertUpgradeIsRequested(admin::listModels);
      }
      assertThat(node.changeCount).hasValue(0);
    }
  }

  private static void assertUpgradeIsRequested(ThrowingCallable call) {
    assertThatThrownBy(call)
        .isInstanceOf(ClientException.class)
        .hasMessageContaining("older release");
  }

  private static final class OlderNode extends FakeNode
      implements IngestGrpc.AsyncService, AdminGrpc.AsyncService {
    final AtomicInteger changeCount = new AtomicInteger();

    @Override
    List<BindableService> createServices() {
      return List.of(() -> IngestGrpc.bindService(this), () -> AdminGrpc.bindService(this));
    }

    @Override
    public void getJob(GetJobRequest request, StreamObserver<JobDescription> responses) {
      sendResponse(responses, JobDescription.newBuilder().setMaxRequestEvents(500).build());
    }

    /** An instance of epoch 1 is running, and a call that expects that epoch fences it. */
    @Override
    public void openProducer(
        OpenProducerRequest request, StreamObserver<OpenProducerResponse> responses) {
      boolean isOpened = request.getExpectedEpoch() == 1;
      changeCount.addAndGet(isOpened ? 1 : 0);
      sendResponse(
          responses, OpenProducerResponse.newBuilder().setIsOpened(isOpened).setEpoch(1).build());
    }

    private static <R> void sendResponse(StreamObserver<R> responses, R response) {
      responses.onNext(response);
      responses.onCompleted();
    }
  }
}
