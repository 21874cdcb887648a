package io.ecstream.client.sending;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.protocol.v1.ProduceResponse;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A producer of three sources whose first has just failed. Only the Java client paces calls. */
class CallOpeningTest
    implements RequestSender.Transport<TestRequest>, RequestSender.Listener<TestRequest> {
  private static final long SECOND_NANOS = 1_000_000_000;

  private final RequestSender<TestRequest> sender =
      new RequestSender<>(List.of(0, 1, 2), 50, 0, this, this, 0);
  private final List<Integer> openedIndexes = new ArrayList<>();
  private boolean allowsOpening;

  @BeforeEach
  void failFirstSource() {
    sender.poll(0);
    assertThat(openedIndexes).containsExactly(0, 1);
    openedIndexes.clear();
    sender.handleResponse(1, ProduceResponse.newBuilder().setIsHealthy(true).build(), 0);
    sender.handleClose(0, "reset", 0);
  }

  @Test
  void aSubstituteWaitsForItsTurnAndAnUnreachableSourceGetsNoCall() {
    sender.poll(2 * SECOND_NANOS);
    assertThat(openedIndexes).isEmpty();

    allowsOpening = true;
    sender.poll(3 * SECOND_NANOS);

    assertThat(openedIndexes).containsExactly(2);
  }

  @Test
  void aProducerWithoutAUsableCallDoesNotWait() {
    sender.handleClose(1, "reset", 2 * SECOND_NANOS);

    sender.poll(2 * SECOND_NANOS);

    assertThat(openedIndexes).containsExactly(0, 2);
  }

  @Override
  public void openCall(int sourceIndex) {
    openedIndexes.add(sourceIndex);
  }

  @Override
  public boolean isUnreachable(int sourceIndex) {
    return sourceIndex == 0;
  }

  @Override
  public boolean tryReserveOpening() {
    return allowsOpening;
  }

  @Override
  public void abortCall(int sourceIndex) {}

  @Override
  public boolean trySend(int sourceIndex, TestRequest request) {
    return true;
  }

  @Override
  public void onCommitted(List<TestRequest> requests) {}

  @Override
  public void onRefused(String message, boolean isFirst) {}

  @Override
  public void onFailover(int sourceIndex) {}

  @Override
  public void onStopped(ProduceResponse response) {}
}
