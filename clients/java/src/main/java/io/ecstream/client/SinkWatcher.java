package io.ecstream.client;

import io.ecstream.protocol.v1.ActiveNodes;
import io.ecstream.protocol.v1.ListSinksRequest;
import io.ecstream.protocol.v1.ResultsGrpc;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Reports the addresses of the active sinks to a client that is not reading a stream. */
final class SinkWatcher {
  /** Half of the least time for which a leaving sink names its successors. */
  private static final long POLL_INTERVAL_MILLIS = 500;

  private final NodeChannels channels;
  private final NodeDirectory directory;
  private final Consumer<List<String>> listener;

  private SinkWatcher(NodeChannels channels, Consumer<List<String>> listener) {
    this.listener = listener;
    this.channels = channels;
    directory = new NodeDirectory(channels.listAddresses());
  }

  /** {@code listener} must add the addresses to {@code channels}, whose close ends the watcher. */
  static void startWatching(NodeChannels channels, Consumer<List<String>> listener) {
    channels.schedulePeriodically(
        new SinkWatcher(channels, listener)::pollSinks, POLL_INTERVAL_MILLIS);
  }

  private void pollSinks() {
    channels.listNodeIndexes().stream().filter(channels::isConnected).forEach(this::requestList);
  }

  private void requestList(int nodeIndex) {
    var call =
        channels.createCall(
            nodeIndex,
            ResultsGrpc.getListSinksMethod(),
            CallOptions.DEFAULT.withDeadlineAfter(POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS));
    call.start(
        new ClientCall.Listener<>() {
          @Override
          public void onMessage(ActiveNodes list) {
            listener.accept(directory.recordList(channels.getAddress(nodeIndex), list));
          }
        },
        new Metadata());
    call.request(1);
    call.sendMessage(ListSinksRequest.getDefaultInstance());
    call.halfClose();
  }
}
