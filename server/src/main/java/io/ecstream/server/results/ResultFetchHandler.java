package io.ecstream.server.results;

import io.ecstream.server.metadata.replica.MetadataReplica;
import io.ecstream.server.runtime.Network;
import io.ecstream.server.wire.FetchResults;
import io.ecstream.server.wire.FetchedResults;
import io.ecstream.server.wire.NodeMessage;

/** Answers other nodes' requests for the results in this node's store. */
public final class ResultFetchHandler {
  private final Network network;
  private final MetadataReplica replica;
  private final ResultStore store;

  public ResultFetchHandler(Network network, MetadataReplica replica, ResultStore store) {
    this.network = network;
    this.replica = replica;
    this.store = store;
  }

  public void handleRequest(String senderId, FetchResults request) {
    long offset = request.getFirstOffset();
    long checkpointOffset = replica.getState().getOrder().getCheckpoint().getNextOffset();
    store.readResults(
        offset,
        request.getEndOffset(),
        batches -> {
          FetchedResults.Builder fetched =
              FetchedResults.newBuilder()
                  .setSinkPair(request.getSinkPair())
                  .setFirstOffset(offset)
                  .addAllBatches(batches);
          if (store.isOffsetMissing(offset)) {
            fetched.setLostEndOffset(Math.min(store.findGapEnd(offset), checkpointOffset));
          }
          network.send(
              senderId,
              NodeMessage.newBuilder()
                  .setFetchedResults(ResultChecksums.addChecksum(fetched.build()))
                  .build());
        });
  }
}
