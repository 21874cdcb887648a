package io.ecstream.client.receiving;

import com.google.protobuf.ByteString;
import io.ecstream.protocol.v1.EventColumns;
import io.ecstream.protocol.v1.SubscribeRequest;
import io.ecstream.protocol.v1.SubscribeResponse;
import io.grpc.Status;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * A subscriber and two sinks, each behind a link, in simulated milliseconds. Both sinks get one
 * result per millisecond. Sink 0 answers first.
 */
final class ModelSinks implements ResultReceiver.Transport, ResultReceiver.Listener {
  private static final int BUFFER_RESULT_COUNT = 100;
  private static final int MAX_RESPONSE_RESULT_COUNT = 20;

  static final class Sink {
    double linkResultsPerMilli = 5;

    /** Until then the sink neither receives nor sends. */
    long pausedUntilMillis;

    boolean isKilled;
    private @Nullable SubscribeRequest request;
    private long offset;
    private long sendMillis;
    private double linkCredit;
    private final Queue<SubscribeResponse> link = new ArrayDeque<>();
  }

  final List<Sink> sinks = List.of(new Sink(), new Sink());

  /** The capacity that both links share. */
  double subscriberResultsPerMilli = 10;

  long backlogCount;
  long nowMillis;
  long nextOffset;
  long receivedCount;
  long maxLatencyMillis;
  long maxGapMillis;
  private long deliveryMillis;
  private final ResultReceiver receiver =
      new ResultReceiver(
          List.of("0", "1"), SubscribeRequest.getDefaultInstance(), new StripePolicy(), this, this);

  void runFor(long durationMillis) {
    for (long endMillis = nowMillis + durationMillis; nowMillis < endMillis; nowMillis++) {
      long busyCount = sinks.stream().filter(sink -> countBufferedResults(sink) > 0).count();
      for (int index = 0; index < sinks.size(); index++) {
        runSink(index, subscriberResultsPerMilli / (double) Math.max(1, busyCount));
      }
      if (nowMillis % 10 == 0) {
        receiver.poll(nowMillis);
      }
      maxLatencyMillis = Math.max(maxLatencyMillis, nowMillis + backlogCount - nextOffset);
      maxGapMillis = Math.max(maxGapMillis, nowMillis - deliveryMillis);
    }
  }

  @Override
  public void setSinks(List<String> addresses) {}

  @Override
  public void openCall(Endpoint endpoint, SubscribeRequest request) {
    Sink sink = getSink(endpoint);
    sink.request = request;
    sink.offset = request.getFirstOffset();
    sink.sendMillis = nowMillis + 2;
  }

  @Override
  public void cancelCall(Endpoint endpoint) {
    getSink(endpoint).request = null;
    getSink(endpoint).link.clear();
  }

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
  public void onResults(List<ResultRun> runs, long nextOffset) {
    this.nextOffset = nextOffset;
    deliveryMillis = nowMillis;
  }

  @Override
  public void onProblem(String address, Status status, boolean isFailover) {}

  @Override
  public void onStopped(String address, Status status) {
    throw new AssertionError("no sink rejects the subscriber, found " + status);
  }

  private Sink getSink(Endpoint endpoint) {
    return sinks.get(Integer.parseInt(endpoint.address()));
  }

  private void runSink(int index, double maxResultsPerMilli) {
    Sink sink = sinks.get(index);
    Endpoint endpoint = new Endpoint(Integer.toString(index), 0);
    if (sink.request != null && sink.isKilled) {
      cancelCall(endpoint);
      receiver.handleClose(endpoint, Status.UNAVAILABLE, true);
      receiver.poll(nowMillis);
    }
    if (sink.request == null || nowMillis < sink.pausedUntilMillis) {
      return;
    }
    if (nowMillis >= sink.sendMillis && countBufferedResults(sink) < BUFFER_RESULT_COUNT) {
      sendResponse(sink, sink.request.getNoticesOnly());
    }
    sink.linkCredit += Math.min(sink.linkResultsPerMilli, maxResultsPerMilli);
    while (!sink.link.isEmpty() && sink.linkCredit >= sink.link.element().getBatchesCount()) {
      SubscribeResponse response = sink.link.remove();
      sink.linkCredit -= response.getBatchesCount();
      receivedCount += response.getBatchesCount();
      receiver.handleResponse(endpoint, response, nowMillis);
      receiver.poll(nowMillis);
    }
    if (sink.link.isEmpty()) {
      sink.linkCredit = 0;
    }
  }

  private void sendResponse(Sink sink, boolean isNotice) {
    SubscribeResponse.Builder response =
        SubscribeResponse.newBuilder().setIsHealthy(true).setIsNotice(isNotice);
    long endOffset = nowMillis + backlogCount;
    if (isNotice) {
      sink.offset = endOffset;
      sink.sendMillis = nowMillis + 5;
    }
    ByteString column = ByteString.copyFrom(new byte[Long.BYTES]);
    while (sink.offset < endOffset && response.getBatchesCount() < MAX_RESPONSE_RESULT_COUNT) {
      response
          .addBatchesBuilder()
          .setFirstOffset(sink.offset++)
          .setEvents(EventColumns.newBuilder().setEventIds(column))
          .setPredictions(column);
    }
    sink.link.add(response.setNextOffset(sink.offset).build());
  }

  private static int countBufferedResults(Sink sink) {
    return sink.link.stream().mapToInt(SubscribeResponse::getBatchesCount).sum();
  }
}
