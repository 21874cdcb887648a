package io.ecstream.client.receiving;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.protocol.v1.SubscribeRequest;
import io.grpc.Status;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A subscriber of one sink, whose first response arrives in parts. */
class SlowResponseTest implements ResultReceiver.Transport, ResultReceiver.Listener {
  private static final long LAST_BYTE_MILLIS = 60_000;

  private final List<Long> cancellationMillis = new ArrayList<>();
  private long nowMillis;

  @Test
  void theTimeoutCountsFromTheLastByte() {
    ResultReceiver receiver =
        new ResultReceiver(
            List.of("0"), SubscribeRequest.getDefaultInstance(), new StripePolicy(), this, this);

    for (; nowMillis < LAST_BYTE_MILLIS + 3_000; nowMillis += 10) {
      receiver.poll(nowMillis);
    }

    assertThat(cancellationMillis).containsExactly(LAST_BYTE_MILLIS + 2_000);
  }

  @Override
  public boolean pollProgress(Endpoint endpoint) {
    return nowMillis <= LAST_BYTE_MILLIS && nowMillis % 1_500 == 0;
  }

  @Override
  public void cancelCall(Endpoint endpoint) {
    cancellationMillis.add(nowMillis);
  }

  @Override
  public void setSinks(List<String> addresses) {}

  @Override
  public void openCall(Endpoint endpoint, SubscribeRequest request) {}

  @Override
  public void requestResponse(Endpoint endpoint) {}

  @Override
  public void replaceConnection(Endpoint endpoint) {}

  @Override
  public boolean isFull() {
    return false;
  }

  @Override
  public void onAccepted(SubscribeRequest request, boolean isFiltered) {}

  @Override
  public void onResults(List<ResultRun> runs, long nextOffset) {}

  @Override
  public void onProblem(String address, Status status, boolean isFailover) {}

  @Override
  public void onStopped(String address, Status status) {}
}
