package io.ecstream.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.protocol.v1.ProduceRequest;
import io.ecstream.protocol.v1.ProduceResponse;
import io.ecstream.protocol.v1.ProduceResponse.Status;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;

/** Three calls on one connection. */
class SendQueueTest {
  private static final long SECOND_NANOS = 1_000_000_000;
  private static final int LARGE_BYTES = SendQueue.MAX_FLUSH_BYTES;

  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private final SendMonitor monitor = new SendMonitor(tasks::add);
  private final SendQueue queue = new SendQueue(() -> monitor, tasks::add);
  private final List<String> writes = new ArrayList<>();
  private final List<String> drains = new ArrayList<>();
  private final SendQueue.Call first = addCall("first");
  private final SendQueue.Call second = addCall("second");
  private final SendQueue.Call third = addCall("third");

  @Test
  void smallMessagesNeitherWaitNorCostATask() {
    addMessages(100, first, second, third);

    assertThat(writes).containsExactly("first", "second", "third");
    assertThat(tasks).isEmpty();
    assertThat(drains).isEmpty();
    assertThat(queue.getDelayNanos(SECOND_NANOS / 5)).isZero();
    assertThat(first.isCongested(SECOND_NANOS)).isFalse();
  }

  @Test
  void aLargeMessageIsSerializedOnlyOnceTheSocketHasTakenThePreviousOne() {
    addMessages(LARGE_BYTES, first, second, third);
    monitor.recordWrite(LARGE_BYTES, false);
    runTasks();
    assertThat(writes).containsExactly("first");
    assertThat(second.hasUnsentMessage()).isTrue();
    assertThat(queue.getDelayNanos(SECOND_NANOS / 5)).isEqualTo(SECOND_NANOS / 5);

    monitor.recordWrite(LARGE_BYTES, true);
    tasks.remove().run();

    assertThat(writes).containsExactly("first", "second");
    assertThat(drains).containsExactly("second");
  }

  @Test
  void aCallWithAnAnswerIsCongestedOnlyByAnOldOrLargeBacklog() {
    addMessages(LARGE_BYTES, first, second);
    assertThat(first.isCongested(0)).isTrue();

    first.recordResponse(createResponse(Status.STATUS_COMMITTED), 0);
    assertThat(first.isCongested(0)).isFalse();
    assertThat(first.isCongested(SECOND_NANOS / 5)).isTrue();

    addMessages(4 * LARGE_BYTES, third);
    assertThat(first.isCongested(0)).isTrue();
  }

  @Test
  void theMessagesOfAnEndedCallAreNeitherSentNorAwaited() {
    addMessages(LARGE_BYTES, first, second, third);
    second.recordEnd();
    runTasks();
    assertThat(writes).containsExactly("first", "third");

    first.recordEnd();
    third.recordEnd();

    assertThat(queue.getDelayNanos(SECOND_NANOS)).isZero();
  }

  @Test
  void aMessageInTheKernelsBufferDelaysUntilTheSourceConfirmsItOrALaterOne() {
    addMessages(100, first, second);
    assertThat(queue.getDelayNanos(SECOND_NANOS)).isEqualTo(SECOND_NANOS);

    second.recordResponse(ProduceResponse.newBuilder().setReceivedRequestCount(1).build(), 1);

    assertThat(queue.getDelayNanos(SECOND_NANOS)).isZero();
  }

  @Test
  void arrivingBytesAreProgressOnlyForTheCallsThatWaitBehindThem() {
    addMessages(100, first, second, third);

    second.recordResponse(createResponse(Status.STATUS_COMMITTED), 1);
    assertThat(third.getTransferNanos()).isEqualTo(1);

    // The source has the first call's request, so a further one does not excuse its answer.
    addMessages(100, first);
    first.recordResponse(createResponse(Status.STATUS_RECEIVING), 2);
    assertThat(third.getTransferNanos()).isEqualTo(2);
    assertThat(first.getTransferNanos()).isEqualTo(1);
    assertThat(addCall("opening").getTransferNanos()).isEqualTo(2);
  }

  private SendQueue.Call addCall(String name) {
    return queue.addCall(request -> writes.add(name), () -> drains.add(name));
  }

  private void runTasks() {
    while (!tasks.isEmpty()) {
      tasks.remove().run();
    }
  }

  private static void addMessages(int byteCount, SendQueue.Call... calls) {
    for (SendQueue.Call call : calls) {
      call.addMessage(ProduceRequest.getDefaultInstance(), byteCount, 0);
    }
  }

  private static ProduceResponse createResponse(Status status) {
    return ProduceResponse.newBuilder().setStatus(status).build();
  }
}
