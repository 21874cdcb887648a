package io.ecstream.client.receiving;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.ecstream.protocol.v1.EventColumns;
import io.ecstream.protocol.v1.SinkPair;
import io.ecstream.protocol.v1.SubscribeRequest;
import io.ecstream.protocol.v1.SubscribeResponse;
import io.grpc.Status;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Two pairs with an endless backlog. Pair 0 has the even micro-batches, and pair 1 the odd. */
class PairMergeTest implements ResultReceiver.Transport, ResultReceiver.Listener {
  private static final int BATCH_RESULT_COUNT = 4_096;
  private static final ByteString COLUMN =
      ByteString.copyFrom(new byte[BATCH_RESULT_COUNT * Long.BYTES]);
  private static final List<SinkPair> PAIRS =
      List.of(
          SinkPair.newBuilder().setNumber(0).addAddresses("a0").addAddresses("a1").build(),
          SinkPair.newBuilder().setNumber(1).addAddresses("b0").addAddresses("b1").build());

  private static final class Call {
    final SubscribeRequest request;
    long offset;
    boolean isRequested;

    Call(SubscribeRequest request) {
      this.request = request;
      offset = request.getFirstOffset();
    }
  }

  private final Map<Endpoint, Call> calls = new LinkedHashMap<>();
  private final Set<String> pausedSinks = new HashSet<>();
  private final Set<String> stoppedSinks = new HashSet<>();
  private final ResultReceiver receiver =
      new ResultReceiver(
          List.of("a1"),
          SubscribeRequest.getDefaultInstance(),
          new StripePolicy(Integer.MAX_VALUE, 1),
          this,
          this);
  private boolean isReleased;
  private long nowMillis;
  private long sentOffset;
  private long nextOffset;
  private Status status = Status.OK;

  @Test
  void aPairThatIsAheadIsPausedUntilTheOtherResumes() {
    pausedSinks.addAll(List.of("b0", "b1"));
    runFor(4_000);

    assertThat(nextOffset).isEqualTo(BATCH_RESULT_COUNT);
    // Pair 0 has half of the offsets, and each result has 16 bytes.
    assertThat(sentOffset / 2 * 16).isLessThan(9L << 20);

    pausedSinks.remove("b1");
    runFor(1_000);

    assertThat(nextOffset).isGreaterThan(1_000L * BATCH_RESULT_COUNT);
    assertThat(status).isEqualTo(Status.OK);
  }

  @Test
  void aPausedReaderLearnsThatTheAwaitedPairHasLeft() {
    pausedSinks.addAll(List.of("b0", "b1"));
    runFor(1_000);
    isReleased = true;
    runFor(9_000);

    assertThat(status.getCode()).isEqualTo(Status.Code.OUT_OF_RANGE);
  }

  @Test
  void aPausedReaderRestartsAsSoonAsTheAwaitedPairRefusesConnections() {
    pausedSinks.addAll(List.of("b0", "b1"));
    runFor(1_000);
    isReleased = true;
    stoppedSinks.addAll(pausedSinks);
    pausedSinks.clear();
    runFor(200);

    assertThat(status.getCode()).isEqualTo(Status.Code.OUT_OF_RANGE);
  }

  @Override
  public void setSinks(List<String> addresses) {}

  @Override
  public void openCall(Endpoint endpoint, SubscribeRequest request) {
    assertThat(calls.put(endpoint, new Call(request))).isNull();
  }

  @Override
  public void cancelCall(Endpoint endpoint) {
    assertThat(calls.remove(endpoint)).isNotNull();
  }

  @Override
  public void requestResponse(Endpoint endpoint) {
    Objects.requireNonNull(calls.get(endpoint)).isRequested = true;
  }

  @Override
  public void replaceConnection(Endpoint endpoint) {}

  @Override
  public boolean isFull() {
    return false;
  }

  @Override
  public void onAccepted(SubscribeRequest request, boolean isFiltered) {}

  @Override
  public void onResults(List<ResultRun> runs, long endOffset) {
    for (ResultRun run : runs) {
      assertThat(run.firstOffset()).isEqualTo(nextOffset);
      nextOffset += BATCH_RESULT_COUNT;
    }
    assertThat(endOffset).isEqualTo(nextOffset);
  }

  @Override
  public void onProblem(String address, Status problem, boolean isFailover) {}

  @Override
  public void onStopped(String address, Status finalStatus) {
    status = finalStatus;
  }

  private void runFor(long durationMillis) {
    for (long end = nowMillis + durationMillis; nowMillis < end && status.isOk(); nowMillis++) {
      for (Endpoint endpoint : List.copyOf(calls.keySet())) {
        Call call = calls.get(endpoint);
        if (call != null && call.isRequested && !pausedSinks.contains(endpoint.address())) {
          call.isRequested = false;
          answerCall(endpoint, call);
        }
      }
      receiver.poll(nowMillis);
    }
  }

  private void answerCall(Endpoint endpoint, Call call) {
    if (stoppedSinks.contains(endpoint.address())) {
      calls.remove(endpoint);
      receiver.handleClose(endpoint, Status.UNAVAILABLE, true);
      return;
    }
    if (isReleased) {
      calls.remove(endpoint);
      receiver.handleClose(endpoint, Status.OUT_OF_RANGE, false);
      return;
    }
    int pairNumber = endpoint.address().charAt(0) - 'a';
    SubscribeResponse.Builder response =
        SubscribeResponse.newBuilder()
            .setIsHealthy(true)
            .setStartOffset(call.request.getFirstOffset())
            .addAllSinkPairs(PAIRS)
            .setSinkPairsVersion(1)
            .setSinkPair(pairNumber);
    if (call.request.getNoticesOnly()) {
      response.setIsNotice(true).setNextOffset(Long.MAX_VALUE);
    } else {
      while (call.offset / BATCH_RESULT_COUNT % 2 != pairNumber) {
        call.offset += BATCH_RESULT_COUNT;
      }
      response
          .addBatchesBuilder()
          .setFirstOffset(call.offset)
          .setEvents(EventColumns.newBuilder().setEventIds(COLUMN))
          .setPredictions(COLUMN);
      call.offset += BATCH_RESULT_COUNT;
      response.setNextOffset(call.offset);
      sentOffset = Math.max(sentOffset, call.offset);
    }
    receiver.handleResponse(endpoint, response.build(), nowMillis);
  }
}
