package io.ecstream.server.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class AppendWindowTest {
  private final AppendWindow window = new AppendWindow(100);

  @Test
  void limitsTheRequestsInFlightAndTakesASuccessAsCumulative() {
    for (int callId = 0; callId < AppendWindow.MAX_REQUEST_COUNT; callId++) {
      assertThat(window.isFull()).isFalse();
      window.recordRequest(callId, 2, 0);
    }
    assertThat(window.isFull()).isTrue();

    window.recordSuccess(window.getNextIndex() - 1);
    window.expireRequests(2 * AppendWindow.TIMEOUT_NANOS);

    assertThat(window.isFull()).isFalse();
    assertThat(window.getNextIndex()).isEqualTo(100 + 2 * AppendWindow.MAX_REQUEST_COUNT);
  }

  @Test
  void rewindsOnceForTheRejectionsOfPipelinedRequests() {
    window.recordRequest(1, 1, 0);
    window.recordRequest(2, 1, 0);

    window.recordRejection(1, 40);
    window.recordRequest(3, 10, 0);
    window.recordRejection(2, 40);

    assertThat(window.getNextIndex()).isEqualTo(50);
    assertThat(window.isFull()).as("probes with one request").isTrue();
  }

  @Test
  void repeatsUnconfirmedEntriesAfterTheTimeout() {
    window.recordRequest(1, 5, 0);
    window.recordRequest(2, 5, 0);
    window.recordSuccess(104);

    window.expireRequests(AppendWindow.TIMEOUT_NANOS);
    assertThat(window.getNextIndex()).isEqualTo(110);
    window.expireRequests(AppendWindow.TIMEOUT_NANOS + 1);
    assertThat(window.getNextIndex()).isEqualTo(105);
  }

  @Test
  void resumesWhenAHeartbeatIsAnswered() {
    window.suspend();
    window.recordRequest(1, 0, 0);
    assertThat(window.isFull()).isTrue();

    window.recordSuccess(-1);

    assertThat(window.isFull()).isFalse();
  }
}
