package io.ecstream.client.sending;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.protocol.v1.ProduceResponse;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A producer of two healthy sources, on connections that it shares with other producers. */
class SlowLinkTest
    implements RequestSender.Transport<TestRequest>, RequestSender.Listener<TestRequest> {
  private static final long TICK_NANOS = 10_000_000;

  private final RequestSender<TestRequest> sender =
      new RequestSender<>(List.of(0, 1), 50, 0, this, this, 0);
  private final List<String> actions = new ArrayList<>();
  private final Set<Integer> slowIndexes = new HashSet<>();
  private final Set<Integer> replacedIndexes = new HashSet<>();
  private boolean isCongested;
  private long nowNanos;

  @BeforeEach
  void openCalls() {
    sender.poll(0);
    sender.handleResponse(0, ProduceResponse.newBuilder().setIsHealthy(true).build(), 0);
    sender.handleResponse(1, ProduceResponse.newBuilder().setIsHealthy(true).build(), 0);
    actions.clear();
  }

  @Test
  void aRequestIsNeitherDiscardedNorRepeatedWhileItsLinkMakesProgress() {
    slowIndexes.addAll(List.of(0, 1));
    isCongested = true;
    sender.addRequest(new TestRequest(0, 1));

    runTicks(1_000);
    assertThat(actions).containsExactly("send 0 to 0");

    slowIndexes.clear();
    runTicks(1);
    assertThat(actions).containsExactly("send 0 to 0", "abort 0", "send 0 to 1");
  }

  @Test
  void aRequestIsRepeatedOnALinkWhoseBacklogHasEnded() {
    slowIndexes.addAll(List.of(0, 1));
    sender.addRequest(new TestRequest(0, 1));

    runTicks(50);

    assertThat(actions).containsExactly("send 0 to 0", "send 0 to 1");
  }

  @Test
  void aCongestedConnectionGetsOneRequestAtATime() {
    isCongested = true;
    addRequests(3);

    runTicks(1);
    assertThat(actions).containsExactly("send 0 to 0");

    commitFirstRequest();
    runTicks(1);
    assertThat(actions).containsExactly("send 0 to 0", "send 1 to 0");
  }

  @Test
  void aBusyCallLeavesAReplacedConnectionAfterItsAnswers() {
    addRequests(1);
    runTicks(1);
    replacedIndexes.add(0);
    sender.addRequest(new TestRequest(1, 1));

    runTicks(1);
    assertThat(actions).containsExactly("send 0 to 0");

    commitFirstRequest();
    runTicks(3);
    assertThat(actions).containsExactly("send 0 to 0", "abort 0", "send 1 to 1", "open 0");
  }

  private void addRequests(int requestCount) {
    for (int sequence = 0; sequence < requestCount; sequence++) {
      sender.addRequest(new TestRequest(sequence, 1));
    }
  }

  private void commitFirstRequest() {
    sender.handleResponse(
        0,
        ProduceResponse.newBuilder()
            .setStatus(ProduceResponse.Status.STATUS_COMMITTED)
            .setCommittedSequence(1)
            .build(),
        nowNanos);
  }

  private void runTicks(int tickCount) {
    for (int tick = 0; tick < tickCount; tick++) {
      nowNanos += TICK_NANOS;
      sender.poll(nowNanos);
    }
  }

  @Override
  public void openCall(int sourceIndex) {
    actions.add("open " + sourceIndex);
  }

  @Override
  public void abortCall(int sourceIndex) {
    actions.add("abort " + sourceIndex);
  }

  @Override
  public boolean isConnectionReplaced(int sourceIndex) {
    return replacedIndexes.contains(sourceIndex);
  }

  @Override
  public boolean isCongested(int sourceIndex, long nowNanos) {
    return isCongested;
  }

  @Override
  public long getQueueDelayNanos(int sourceIndex, long nowNanos) {
    return isCongested && slowIndexes.contains(sourceIndex) ? nowNanos : 0;
  }

  @Override
  public long getTransferNanos(int sourceIndex) {
    return slowIndexes.contains(sourceIndex) ? nowNanos : Long.MIN_VALUE;
  }

  @Override
  public boolean trySend(int sourceIndex, TestRequest request) {
    actions.add("send %d to %d".formatted(request.sequence(), sourceIndex));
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
