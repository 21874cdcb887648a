package io.ecstream.server.results;

import io.ecstream.config.ClusterConfig;
import io.ecstream.config.NodeRole;
import io.ecstream.protocol.v1.Member;
import io.ecstream.protocol.v1.SubscribeRequest;
import io.ecstream.protocol.v1.SubscribeResponse;
import io.ecstream.server.holder.NodeServices;
import io.ecstream.server.metadata.MetadataState;
import io.ecstream.server.metadata.replica.MetadataReplica;
import io.ecstream.server.metadata.subscriptions.SubscriptionFilter;
import io.ecstream.server.metadata.subscriptions.SubscriptionReader;
import io.ecstream.server.runtime.Environment;
import io.ecstream.server.runtime.MemoryUse;
import io.ecstream.server.runtime.ResponseStream;
import io.ecstream.server.wire.NodeMessage;

/** Serves a sink's {@link ResultStore} to subscribers and to other nodes, and fills its gaps. */
public final class ResultServer {
  private final MetadataReplica replica;
  private final ResultFetchHandler fetchHandler;
  private final LostResults lostResults;
  private final ResultRepair repair;
  private final PairAnnouncer announcer;
  private final SubscriberFeeds feeds;
  private final FilteredFeeds filteredFeeds;
  private final PositionAdvancer positionAdvancer;

  public ResultServer(
      Environment environment, NodeServices services, ResultStore store, ClusterConfig config) {
    announcer = new PairAnnouncer(config);
    replica = services.getReplica();
    fetchHandler = new ResultFetchHandler(environment.getNetwork(), replica, store);
    lostResults = new LostResults(store, config.getNodeIds(NodeRole.SOURCE), this::hasNeverStarted);
    repair = new ResultRepair(environment, store, lostResults, config.getNodeIds(NodeRole.SOURCE));
    FeedErrors errors = new FeedErrors(store, lostResults, services.getLossDetector());
    feeds = new SubscriberFeeds(environment, store, errors);
    filteredFeeds =
        new FilteredFeeds(
            new ScanScheduler(environment, store),
            store,
            errors,
            environment.getMemory().getBudget(MemoryUse.STREAM_DICTIONARIES));
    positionAdvancer = new PositionAdvancer(new ScanScheduler(environment, store), store, replica);
  }

  public void replaceConfig(ClusterConfig config) {
    announcer.replaceConfig(config);
    lostResults.replaceSources(config.getNodeIds(NodeRole.SOURCE));
    repair.replaceSources(config.getNodeIds(NodeRole.SOURCE));
  }

  /** Sends the results from {@code firstOffset} on to {@code stream}, until it is closed. */
  public void addFeed(
      SubscribeRequest request, long firstOffset, ResponseStream<SubscribeResponse> stream) {
    SubscriptionReader reader = replica.getState().getSubscriptions().createReader(request);
    SubscriptionFilter filter = reader.filter();
    PairAnnouncer.Call pairs = announcer.openCall(request.getAcceptsSinkPairs(), firstOffset);
    if (filter == null || (request.getNoticesOnly() && filter.hasLargeShare())) {
      feeds.addFeed(request, reader, firstOffset, pairs, stream);
    } else {
      filteredFeeds.addFeed(request, reader, filter, firstOffset, pairs, stream);
    }
  }

  /** Handles FetchResults and FetchedResults, and ignores other messages. */
  public void handleMessage(
      String senderId, NodeMessage message, int sinkPair, String peerId, long nowNanos) {
    switch (message.getKindCase()) {
      case FETCH_RESULTS -> {
        if (message.getFetchResults().getSinkPair() == sinkPair) {
          fetchHandler.handleRequest(senderId, message.getFetchResults());
        }
      }
      case FETCHED_RESULTS -> {
        if (message.getFetchedResults().getSinkPair() == sinkPair) {
          repair.handleFetchedResults(senderId, peerId, message.getFetchedResults(), nowNanos);
        }
      }
      default -> {}
    }
  }

  /** Sends subscribers their results or heartbeats. {@code checkpointOffset} is this sink's. */
  public void pollFeeds(int sinkPair, boolean isHealthy, long checkpointOffset, long nowNanos) {
    MetadataState state = replica.getState();
    positionAdvancer.poll(sinkPair, nowNanos);
    if (!announcer.tryUpdatePairs(state.getSinkPairs(), sinkPair)) {
      return;
    }
    feeds.poll(
        state.getSubscriptions(),
        isHealthy,
        checkpointOffset,
        state.getOrder().getNextOffset(),
        nowNanos);
    filteredFeeds.poll(state, isHealthy, checkpointOffset, nowNanos);
  }

  /** Fetches the missing results below {@code computedOffset}, which either sink has reached. */
  public void repairGaps(int sinkPair, String peerId, long computedOffset, long nowNanos) {
    long checkpointOffset = replica.getState().getOrder().getCheckpoint().getNextOffset();
    repair.poll(
        sinkPair, peerId, computedOffset, Math.min(computedOffset, checkpointOffset), nowNanos);
  }

  /** Returns whether a retained result is missing on every running node. */
  public boolean hasConfirmedLoss() {
    return lostResults.hasConfirmedLoss();
  }

  /** A source copies results only while its session is open. */
  private boolean hasNeverStarted(String sourceId) {
    MetadataState state = replica.getState();
    return state.getMembers().hasState(sourceId, Member.State.STATE_JOINING)
        && state.getSession(sourceId).getIncarnation() == 0;
  }
}
