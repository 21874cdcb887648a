package io.ecstream.client;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ecstream.protocol.v1.AdminGrpc;
import io.ecstream.protocol.v1.BackupLeaseRequest;
import io.ecstream.protocol.v1.BackupLeaseResponse;
import io.ecstream.protocol.v1.BackupState;
import io.ecstream.protocol.v1.BackupStateRequest;
import io.grpc.BindableService;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class BackupReaderTest {
  @Test
  void aTimeoutReportsWhatTheSinksAnswered() throws Exception {
    try (FakeNode sink = new FullSink()) {
      sink.start();
      try (BackupReader reader =
          new BackupReader(new ClientConfig(List.of(), List.of(sink.getAddress())))) {
        assertThatThrownBy(() -> reader.readState(Duration.ofSeconds(1)))
            .hasMessageContainingAll("no backup was taken", "sink " + sink.getAddress() + ": ");
      }
    }
  }

  private static final class FullSink extends FakeNode {
    @Override
    List<BindableService> createServices() {
      return List.of(
          new AdminGrpc.AdminImplBase() {
            @Override
            public void updateBackupLease(
                BackupLeaseRequest request, StreamObserver<BackupLeaseResponse> responses) {
              responses.onNext(BackupLeaseResponse.getDefaultInstance());
              responses.onCompleted();
            }

            @Override
            public void readBackupState(
                BackupStateRequest request, StreamObserver<BackupState> responses) {
              responses.onError(
                  Status.UNAVAILABLE.withDescription("the disk is full").asException());
            }
          });
    }
  }
}
