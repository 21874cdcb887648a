package io.ecstream.server.source;

import static io.ecstream.server.runtime.Timeouts.BUSY_POLL_INTERVAL_NANOS;
import static io.ecstream.server.runtime.Timeouts.IDLE_POLL_INTERVAL_NANOS;

import io.ecstream.config.ClusterConfig;
import io.ecstream.config.NodeRole;
import io.ecstream.protocol.v1.OpenProducerRequest;
import io.ecstream.protocol.v1.OpenProducerResponse;
import io.ecstream.protocol.v1.ProduceResponse;
import io.ecstream.server.holder.InputLoss;
import io.ecstream.server.holder.NodeServices;
import io.ecstream.server.membership.ClusterView;
import io.ecstream.server.metadata.command.BacklogCharge;
import io.ecstream.server.metadata.command.Outcome;
import io.ecstream.server.metadata.order.BatchOrder;
import io.ecstream.server.metadata.producers.ProducerTable;
import io.ecstream.server.metadata.replica.HistoryFilter;
import io.ecstream.server.metadata.replica.MetadataReplica;
import io.ecstream.server.results.ResultCopier;
import io.ecstream.server.runtime.Environment;
import io.ecstream.server.runtime.MemoryBudget;
import io.ecstream.server.runtime.MemoryUse;
import io.ecstream.server.runtime.Responder;
import io.ecstream.server.runtime.Role;
import io.ecstream.server.storage.NodeStorage;
import io.ecstream.server.storage.RecordLog;
import io.ecstream.server.wire.NodeMessage;
import io.ecstream.server.wire.ProducerRange;
import java.util.List;
import java.util.Optional;

/**
 * Accepts events. A request is accepted ({@link BacklogLimiter}), joins a run ({@link RunBuilder}),
 * is synced on two nodes and ordered by the controllers ({@link RunCommitter}), and only then
 * acknowledged.
 */
public final class SourceRole implements Role {
  private final Environment environment;
  private final NodeServices services;
  private final HistoryFilter historyFilter;
  private final MetadataReplica replica;
  private final RecordLog payloadLog;
  private final long maxBacklogBytes;
  private final BacklogShares shares = new BacklogShares();
  private final MemoryBudget uncommittedBudget;
  private final RequestPreparer preparer;
  private final JobDescriber jobDescriber;
  private final CreditBalance credit;
  private final RunBuilder runs;
  private final RunPacker packer;
  private final RunCommitter committer;
  private final RecordReplicator replicator;
  private final ResultCopier resultCopier;
  private final HeartbeatSender heartbeats;
  private final ResultIndexLimit indexLimit;
  private final LatencyMeter latencyMeter;
  private final SlowStart slowStart = new SlowStart();
  private final SourceWeights weights;
  private final LatencyProber prober;
  private long pollIntervalNanos;
  private BacklogLimiter limiter;
  private SourceListener listener = new SourceListener() {};

  public SourceRole(Environment nodeEnvironment, ClusterConfig config, NodeStorage storage) {
    services = new NodeServices(nodeEnvironment, config, storage);
    environment = services.getEnvironment();
    historyFilter =
        new HistoryFilter(
            services.getReplica(), environment.getMaxQueueBytes(), this::handleAcceptedMessage);
    replica = services.getReplica();
    payloadLog = storage.payloadLog();
    uncommittedBudget = environment.getMemory().getBudget(MemoryUse.UNCOMMITTED_REQUESTS);
    maxBacklogBytes = config.settings().maxBacklogBytes();
    replica.addProposalListener(shares::recordProposal);
    int sourceCount = config.getNodeIds(NodeRole.SOURCE).size();
    limiter =
        new BacklogLimiter(shares, maxBacklogBytes, uncommittedBudget::getLimitBytes, sourceCount);
    indexLimit = new ResultIndexLimit(replica, environment.getMeterRegistry());
    latencyMeter = new LatencyMeter(environment.getNanoTime());
    weights = new SourceWeights(environment.getNodeId(), latencyMeter, slowStart);
    weights.registerGauges(environment.getMeterRegistry());
    replica.addProposalListener(
        proposal -> {
          long nowNanos = environment.getNanoTime();
          slowStart.recordStart(replica.getState().getOrder().getRetainedCount() > 0, nowNanos);
          weights.recordProposal(proposal, nowNanos);
        });
    replicator = new RecordReplicator(environment, config, services, latencyMeter, weights::isSlow);
    prober = new LatencyProber(environment, replica, replicator, latencyMeter, weights);
    resultCopier = new ResultCopier(environment, config, services, storage);
    preparer = new RequestPreparer(replica.getJobs());
    jobDescriber = new JobDescriber(replica);
    CompetingSources competitors =
        new CompetingSources(environment.getNodeId(), environment.getNanoTime());
    replica.addProposalListener(
        proposal -> competitors.recordProposal(proposal, environment.getNanoTime()));
    credit =
        new CreditBalance(
            config.job().getBatchEventLimit(), competitors, environment.getNanoTime());
    runs = new RunBuilder(sourceCount, credit, this::tryDiscardRequest, environment.getNanoTime());
    packer = new RunPacker(environment::compute, config.job().getBatchEventLimit(), this::startRun);
    committer =
        new RunCommitter(
            environment,
            config,
            services,
            replicator,
            latencyMeter,
            () -> weights.createReport().setWaitingCallCount(runs.countWaitingCalls()).build(),
            credit::recordSync);
    heartbeats = new HeartbeatSender(environment, services, runs, replicator, weights);
    services.getView().addListener(this::replaceConfig);
  }

  public void setListener(SourceListener listener) {
    this.listener = listener;
  }

  public MetadataReplica getReplica() {
    return replica;
  }

  public ClusterView getView() {
    return services.getView();
  }

  public RequestPreparer getPreparer() {
    return preparer;
  }

  public JobDescriber getJobDescriber() {
    return jobDescriber;
  }

  public void openProducer(OpenProducerRequest request, Responder<OpenProducerResponse> responder) {
    new ProducerOpener(replica).openProducer(request, responder);
  }

  /** Starts the heartbeats of a Produce call. */
  public void registerCall(ProduceCall call) {
    heartbeats.addCall(call);
  }

  /** Handles the next request of {@code call}. */
  public void handleRequest(ProduceCall call, ValidatedRequest request) {
    ProducerRange range = request.range();
    ProducerTable producers = replica.getState().getProducers();
    boolean followsRefusal = call.beginRequest(range, producers);
    Optional<ProduceResponse> finalResponse = producers.findFinalResponse(range);
    if (finalResponse.isPresent()) {
      call.answerRequest(finalResponse.get());
      return;
    }
    ProduceResponse rejection = request.rejection();
    if (rejection != null) {
      call.answerRequest(rejection);
      return;
    }
    long chargedBytes =
        BacklogCharge.computeBatchCharge(request.getPayloadBytes(), range.getResultBytes());
    if (chargedBytes > maxBacklogBytes) {
      call.answerRequest(createOversizeResponse(range, chargedBytes));
      return;
    }
    Optional<String> refusalReason =
        followsRefusal
            ? Optional.of("an earlier request of this call was refused")
            : findRefusalReason(range.getProducerId(), chargedBytes);
    if (refusalReason.isPresent()) {
      listener.handleRefusal(range.getEventCount(), followsRefusal ? null : refusalReason.get());
      call.refuseRequest(range, refusalReason.get());
      return;
    }
    shares.addUncommittedBytes(range.getProducerId(), chargedBytes);
    uncommittedBudget.addBytes(chargedBytes);
    call.addPendingBytes(request.getPayloadBytes());
    listener.handleAdmission(request.events());
    runs.addRequest(
        new AdmittedRequest(
            call,
            request,
            chargedBytes,
            environment.getNanoTime(),
            call.getUnansweredCount() == 1));
  }

  @Override
  public void handleMessage(String senderId, NodeMessage message) {
    historyFilter.handleMessage(senderId, message);
  }

  private void handleAcceptedMessage(String senderId, NodeMessage message) {
    services.handleMessage(senderId, message);
    if (message.hasSinkProgress()) {
      credit.recordCredit(
          services.getSinkReports().getCreditEndOffset(), environment.getNanoTime());
    }
    resultCopier.handleMessage(senderId, message);
    if (message.hasStoreOutcome()) {
      replicator.handleStoreOutcome(senderId, message.getStoreOutcome());
    }
  }

  @Override
  public long poll() {
    long nowNanos = environment.getNanoTime();
    BatchOrder order = replica.getState().getOrder();
    shares.poll(nowNanos);
    indexLimit.poll(nowNanos);
    replicator.poll(nowNanos);
    committer.proposeReadyRuns();
    runs.setMinInterval(
        OutagePacing.computeMinIntervalNanos(order.getSpanCount(), limiter.sourceCount()));
    credit.setBaseLatency(latencyMeter.getLatencyNanos());
    runs.takeRuns(
            order.getNextOffset(), services.getDispatchStages().isUpdateChainBehind(), nowNanos)
        .forEach(packer::packRun);
    latencyMeter.recordPoll(pollIntervalNanos, nowNanos);
    weights.poll(nowNanos);
    if (prober.isProbeDue(nowNanos) && canCommit()) {
      prober.sendProbe();
    }
    heartbeats.poll(this::canCommit, nowNanos);
    resultCopier.poll(nowNanos);
    services.poll(this::isHealthy, nowNanos);
    pollIntervalNanos =
        shares.getUncommittedBytes() > 0 ? BUSY_POLL_INTERVAL_NANOS : IDLE_POLL_INTERVAL_NANOS;
    return pollIntervalNanos;
  }

  @Override
  public boolean isHealthy() {
    return findFailure().isEmpty();
  }

  /** See {@link SlowStart}. Such a source accepts events all the same. */
  public boolean isWarmingUp() {
    return slowStart.isWarmingUp(environment.getNanoTime());
  }

  /** Returns the number of runs that wait for their two syncs. They are the latest runs. */
  public int getUnsyncedRunCount() {
    return replicator.getPendingCount();
  }

  @Override
  public Optional<String> findFailure() {
    return describeInputLoss().or(this::findCommitFailure);
  }

  private Optional<String> describeInputLoss() {
    return services.getLossDetector().findLoss().map(InputLoss::describeLoss);
  }

  /** Heartbeats report only this, so that producers keep sending during a loss and learn of it. */
  private Optional<String> findCommitFailure() {
    if (!replica.isConnected()) {
      return Optional.of("no controller with a quorum answers");
    }
    if (!payloadLog.isWritable()) {
      return Optional.of(DISK_FAILURE);
    }
    if (!replicator.hasReachableHolders(environment.getNanoTime())) {
      return Optional.of("it reaches no source or sink that may hold a second copy");
    }
    return replicator.isStalled(environment.getNanoTime())
        ? Optional.of("it cannot sync events on two nodes")
        : Optional.empty();
  }

  private ProduceResponse createOversizeResponse(ProducerRange range, long chargedBytes) {
    return ProduceResponse.newBuilder()
        .setStatus(ProduceResponse.Status.STATUS_INVALID)
        .setFirstSequence(range.getFirstSequence())
        .setMessage(
            "the request needs %d bytes of backlog, but backlog.max_bytes is %d; raise it or send fewer events per request"
                .formatted(chargedBytes, maxBacklogBytes))
        .build();
  }

  private Optional<String> findRefusalReason(String producerId, long chargedBytes) {
    if (!replica.isSessionOpen()) {
      return Optional.of("the source is starting and has not reached the controllers yet");
    }
    if (services.getLossDetector().findLoss().isPresent()) {
      return describeInputLoss();
    }
    if (!isActive()) {
      return Optional.of(environment.getNodeId() + " is joining or leaving the cluster");
    }
    if (!payloadLog.isWritable()) {
      return Optional.of("the disk of " + environment.getNodeId() + " is full or failing");
    }
    long backlogBytes = replica.getState().getBacklogBytes();
    long boundBytes = indexLimit.computeMaxBacklogBytes(backlogBytes);
    if (boundBytes < maxBacklogBytes
        && limiter.exceedsBacklog(producerId, chargedBytes, backlogBytes, boundBytes)) {
      return Optional.of(
          "the backlog is near the %d micro-batches that the smallest heap of a source or sink can index; subscribers must consume results first"
              .formatted(indexLimit.getMaxBatchCount()));
    }
    BatchOrder order = replica.getState().getOrder();
    double orderFraction = indexLimit.computeOrderFraction(order);
    if (limiter.exceedsOrder(producerId, chargedBytes, backlogBytes, orderFraction)) {
      return Optional.of(
          "the backlog is near the limit of %d unscored micro-batches; check that the processors and both sinks are running"
              .formatted(Math.round(order.getRetainedCount() / orderFraction)));
    }
    return limiter.findRefusalReason(producerId, chargedBytes, backlogBytes);
  }

  private void replaceConfig(ClusterConfig config) {
    ClusterView view = services.getView();
    ClusterConfig activeConfig = view.getActiveConfig(List.of(environment.getNodeId()));
    int sourceCount = activeConfig.getNodeIds(NodeRole.SOURCE).size();
    limiter =
        new BacklogLimiter(shares, maxBacklogBytes, uncommittedBudget::getLimitBytes, sourceCount);
    runs.setSourceCount(sourceCount);
    committer.setSourceCount(sourceCount);
    replicator.replaceConfig(activeConfig);
    resultCopier.replaceConfig(view.getActiveConfig(config.getNodeIds(NodeRole.SINK)));
  }

  private boolean canCommit() {
    return isActive() && findCommitFailure().isEmpty();
  }

  private boolean isActive() {
    return replica.getState().getMembers().isActive(environment.getNodeId());
  }

  /** Disposes of a waiting request whose call has ended, or which another attempt has decided. */
  private boolean tryDiscardRequest(AdmittedRequest request) {
    Optional<ProduceResponse> response =
        replica.getState().getProducers().findFinalResponse(request.getRange());
    if (response.isEmpty() && !request.call().isClosed()) {
      return false;
    }
    response.ifPresent(request.call()::answerRequest);
    releaseRequest(request);
    return true;
  }

  private void startRun(PackedRun run) {
    List<AdmittedRequest> requests = run.requests();
    long admissionNanos =
        requests.stream().mapToLong(AdmittedRequest::arrivalNanos).min().orElseThrow();
    listener.handleRecordStart(admissionNanos);
    prober.recordRunStart();
    committer.commitRun(
        run,
        end -> {
          prober.recordRunEnd();
          if (end.isOrdered()) {
            heartbeats.recordCommit(admissionNanos, environment.getNanoTime());
          }
          int committedCount = answerRequests(requests, end.outcome());
          listener.handleRecordEnd(admissionNanos, end.isOrdered() ? committedCount : 0);
        });
  }

  /** Returns the number of events that this run has ordered. */
  private int answerRequests(List<AdmittedRequest> requests, Outcome outcome) {
    int committedCount = 0;
    for (int index = 0; index < requests.size(); index++) {
      AdmittedRequest request = requests.get(index);
      runs.finishRequest(request);
      releaseRequest(request);
      if (!(outcome instanceof Outcome.RangeResponses(var responses, var acceptedIndexes))) {
        request.call().failCall(((Outcome.Failed) outcome).status());
        continue;
      }
      ProduceResponse response = responses.get(index);
      if (acceptedIndexes.get(index)) {
        committedCount += request.getRange().getEventCount();
        listener.handleAcknowledgement(request.getRange(), request.arrivalNanos());
      } else if (response.getStatus() != ProduceResponse.Status.STATUS_COMMITTED) {
        listener.handleRefusal(request.getRange().getEventCount(), response.getMessage());
      }
      request.call().answerRequest(response);
    }
    return committedCount;
  }

  private void releaseRequest(AdmittedRequest request) {
    shares.addUncommittedBytes(request.getRange().getProducerId(), -request.chargedBytes());
    uncommittedBudget.addBytes(-request.chargedBytes());
    request.call().addPendingBytes(-request.prepared().getPayloadBytes());
  }
}
