package io.ecstream.client;

import io.ecstream.protocol.HeartbeatHeader;
import io.ecstream.protocol.v1.IngestGrpc;
import io.ecstream.protocol.v1.ProduceResponse;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.Status;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Keeps the channels of a client that sends no events at the active sources. Only the heartbeats of
 * a Produce call list those, so it keeps a call without requests to each source.
 */
final class SourceWatcher {
  private static final long REOPEN_INTERVAL_MILLIS = 100;

  /** Ends a call whose connection has failed without a reset. */
  private static final long CALL_TIMEOUT_SECONDS = 60;

  private final NodeChannels channels;
  private final NodeDirectory directory;
  private final Set<Integer> watchedNodeIndexes = new HashSet<>();

  private SourceWatcher(NodeChannels channels) {
    this.channels = channels;
    directory = new NodeDirectory(channels.listAddresses());
  }

  /** The watcher ends when {@code channels} are closed. */
  static void startWatching(NodeChannels channels) {
    channels.schedulePeriodically(new SourceWatcher(channels)::openCalls, REOPEN_INTERVAL_MILLIS);
  }

  private void openCalls() {
    for (int nodeIndex : channels.listNodeIndexes()) {
      if (channels.isConnected(nodeIndex) && watchedNodeIndexes.add(nodeIndex)) {
        openCall(nodeIndex);
      }
    }
  }

  private void openCall(int nodeIndex) {
    var call =
        channels.createCall(
            nodeIndex,
            IngestGrpc.getProduceMethod(),
            CallOptions.DEFAULT.withDeadlineAfter(CALL_TIMEOUT_SECONDS, TimeUnit.SECONDS));
    call.start(
        new ClientCall.Listener<>() {
          @Override
          public void onMessage(ProduceResponse heartbeat) {
            if (heartbeat.hasSources()) {
              channels.setNodes(
                  directory.recordList(channels.getAddress(nodeIndex), heartbeat.getSources()));
            }
          }

          @Override
          public void onClose(Status status, Metadata trailers) {
            watchedNodeIndexes.remove(nodeIndex);
          }
        },
        HeartbeatHeader.createOnDemandHeaders());
    call.request(Integer.MAX_VALUE);
  }
}
