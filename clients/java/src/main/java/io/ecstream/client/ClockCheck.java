package io.ecstream.client;

import com.google.common.util.concurrent.ListenableFuture;
import io.ecstream.protocol.v1.ActiveNodes;
import io.ecstream.protocol.v1.ListSinksRequest;
import io.ecstream.protocol.v1.ResultsGrpc;
import io.grpc.CallOptions;
import io.grpc.stub.ClientCalls;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;

/**
 * Compares the client's wall clock with those of the sinks, which date the model versions.
 *
 * <p>A sink reads its clock between the start and the end of the call. Only its distance from that
 * interval counts as a difference, so a slow call never causes a refusal.
 */
final class ClockCheck {
  private static final long MAX_DIFFERENCE_MILLIS = 5_000;
  private static final long SINK_TIMEOUT_MILLIS = 2_000;

  private ClockCheck() {}

  /**
   * Waits until a sink answers, and then checks every sink that answers within 2 s.
   *
   * @throws ClientException if a sink's clock differs from the client's by over 5 s
   */
  static void verifySinkClocks(NodeChannels channels, UnaryCaller caller)
      throws InterruptedException {
    ListSinksRequest request = ListSinksRequest.getDefaultInstance();
    long startMillis = System.currentTimeMillis();
    verifyClock(caller.callMethod(ResultsGrpc.getListSinksMethod(), request), startMillis);
    CompletableFuture<List<ListenableFuture<ActiveNodes>>> calls = new CompletableFuture<>();
    startMillis = System.currentTimeMillis();
    channels.executeCall(
        () ->
            calls.complete(
                channels.listNodeIndexes().stream()
                    .map(nodeIndex -> startCall(channels, nodeIndex))
                    .toList()),
        calls);
    for (ListenableFuture<ActiveNodes> call : UnaryCaller.awaitResult(calls)) {
      try {
        verifyClock(call.get(), startMillis);
      } catch (ExecutionException e) {
        // A selection by time must remain possible while a sink is down.
      }
    }
  }

  private static ListenableFuture<ActiveNodes> startCall(NodeChannels channels, int nodeIndex) {
    CallOptions options =
        CallOptions.DEFAULT.withDeadlineAfter(SINK_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
    return ClientCalls.futureUnaryCall(
        channels.createCall(nodeIndex, ResultsGrpc.getListSinksMethod(), options),
        ListSinksRequest.getDefaultInstance());
  }

  private static void verifyClock(ActiveNodes response, long startMillis) {
    if (!response.hasSenderTimeMillis()) {
      throw new ClientException(UnaryCaller.OLDER_RELEASE_MESSAGE);
    }
    long behindMillis = startMillis - response.getSenderTimeMillis();
    long aheadMillis = response.getSenderTimeMillis() - System.currentTimeMillis();
    if (Math.max(behindMillis, aheadMillis) > MAX_DIFFERENCE_MILLIS) {
      throw new ClientException(
          "the clock of sink '%s' is %d ms %s this machine's, so a time may select the wrong model version; select a version from 'ecstream model list' by its number, and correct the clock"
              .formatted(
                  response.getSenderId(),
                  Math.max(behindMillis, aheadMillis),
                  behindMillis > aheadMillis ? "behind" : "ahead of"));
    }
  }
}
