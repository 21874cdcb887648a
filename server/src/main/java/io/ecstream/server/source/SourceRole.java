package io.ecstream.server.source;

import static io.ecstream.server.runtime.Timeouts.BUSY_POLL_INTERVAL_NANOS;
import static io.ecstream.server.runtime.Timeouts.CLIENT_HEARTBEAT_INTERVAL_NANOS;
import static io.ecstream.server.runtime.Timeouts.IDLE_POLL_INTERVAL_NANOS;

import com.google.protobuf.ByteString;
import io.ecstream.config.ClusterConfig;
import io.ecstream.config.NodeRole;
import io.ecstream.protocol.v1.OpenProducerRequest;
import io.ecstream.protocol.v1.OpenProducerResponse;
import io.ecstream.protocol.v1.ProduceResponse;
import io.ecstream.server.holder.NodeServices;
import io.ecstream.server.metadata.BacklogCharge;
import io.ecstream.server.metadata.BatchOrder;
import io.ecstream.server.metadata.MetadataReplica;
import io.ecstream.server.metadata.Outcome;
import io.ecstream.server.metadata.ProducerTable;
import io.ecstream.server.results.ResultBackup;
import io.ecstream.server.runtime.Environment;
import io.ecstream.server.runtime.Interval;
import io.ecstream.server.runtime.Responder;
import io.ecstream.server.runtime.Role;
import io.ecstream.server.storage.NodeStorage;
import io.ecstream.server.storage.RecordLog;
import io.ecstream.server.wire.Command;
import io.ecstream.server.wire.CommitRecord;
import io.ecstream.server.wire.NodeMessage;
import io.ecstream.server.wire.ProducerRange;
import io.ecstream.server.wire.RecordReference;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Accepts events. A request is accepted ({@link BacklogLimiter}), delayed if it is part of a flood
 * ({@link FloodThrottle}), packed into a record ({@link MicroBatcher}), synced on two nodes ({@link
 * RecordReplicator}), ordered by the controllers, and only then acknowledged.
 */
public final class SourceRole implements Role {
  private final Environment environment;
  private final NodeServices services;
  private final MetadataReplica replica;
  private final RecordLog payloadLog;
  private final long maxBacklogBytes;
  private final ProducerShares shares = new ProducerShares();
  private final BacklogLimiter limiter;
  private final RequestPreparer preparer;
  private final JobDescriber jobDescriber;
  private final FloodThrottle throttle;
  private final MicroBatcher batcher;
  private final RecordReplicator replicator;
  private final ResultBackup resultBackup;
  private final List<ProduceCall> calls = new ArrayList<>();
  private final Interval heartbeatInterval = Interval.ofNanos(CLIENT_HEARTBEAT_INTERVAL_NANOS);
  private SourceListener listener = new SourceListener() {};

  public SourceRole(Environment environment, ClusterConfig config, NodeStorage storage) {
    this.environment = environment;
    services = new NodeServices(environment, config, storage);
    replica = services.getReplica();
    payloadLog = storage.payloadLog();
    maxBacklogBytes = config.settings().maxBacklogBytes();
    replica.addProposalListener(
        applied -> shares.recordProposal(applied, environment.getNanoTime()));
    int sourceCount = config.getNodeIds(NodeRole.SOURCE).size();
    limiter =
        new BacklogLimiter(shares, maxBacklogBytes, environment.getMaxQueueBytes(), sourceCount);
    replicator = new RecordReplicator(environment, config, services);
    resultBackup = new ResultBackup(environment, config, services, storage);
    preparer = new RequestPreparer(replica.getJobs());
    jobDescriber = new JobDescriber(replica);
    batcher = new MicroBatcher(config.job().getBatchEventLimit(), this::storeBatch);
    throttle =
        new FloodThrottle(
            shares,
            new FloodWindow(
                config.job().getBatchEventLimit(), sourceCount, environment.getNanoTime()),
            range -> replica.getState().getProducers().findFinalResponse(range),
            batcher::addRequest);
  }

  public void setListener(SourceListener listener) {
    this.listener = listener;
  }

  public MetadataReplica getReplica() {
    return replica;
  }

  public RequestPreparer getPreparer() {
    return preparer;
  }

  public JobDescriber getJobDescriber() {
    return jobDescriber;
  }

  public void openProducer(OpenProducerRequest request, Responder<OpenProducerResponse> responder) {
    if (responder.validateRequest(() -> RequestPreparer.validateOpenRequest(request))) {
      replica.submitCommand(
          Command.newBuilder().setOpenProducer(request),
          outcome -> Outcome.completeCall(outcome, OpenProducerResponse.class, responder));
    }
  }

  /** Starts the heartbeats of a Produce call. */
  public void registerCall(ProduceCall call) {
    calls.add(call);
  }

  /** Handles the next request of {@code call}. */
  public void handleRequest(ProduceCall call, PreparedRequest request) {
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
        BacklogCharge.computeBatchCharge(request.payload().size(), range.getResultBytes());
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
    PendingRequest pending =
        new PendingRequest(call, range, chargedBytes, environment.getNanoTime());
    shares.addRequest(pending);
    listener.handleAdmission(request.payload());
    throttle.addRequest(pending, request.payload());
  }

  @Override
  public void handleMessage(String senderId, NodeMessage message) {
    services.handleMessage(senderId, message);
    if (message.hasDispatch()) {
      replicator.recordDriver(senderId);
    }
    if (message.hasDriverHeartbeat()) {
      throttle.recordHeartbeat(message.getDriverHeartbeat(), environment.getNanoTime());
    }
    resultBackup.handleMessage(senderId, message);
    if (message.hasStoreOutcome()) {
      replicator.handleStoreOutcome(senderId, message.getStoreOutcome());
    }
  }

  @Override
  public long poll() {
    long nowNanos = environment.getNanoTime();
    BatchOrder order = replica.getState().getOrder();
    long retainedOffset = replica.getState().getSubscriptions().getRetainedOffset();
    shares.poll(
        Math.min(retainedOffset, order.getCheckpoint().getNextOffset()),
        order.getNextOffset(),
        nowNanos);
    throttle.poll(order, nowNanos);
    replicator.poll(nowNanos);
    batcher.poll(nowNanos, replicator.isIdle());
    if (heartbeatInterval.tryRestart(nowNanos)) {
      ProduceResponse heartbeat = ProduceResponse.newBuilder().setIsHealthy(isHealthy()).build();
      calls.removeIf(ProduceCall::isClosed);
      calls.forEach(call -> call.sendHeartbeat(heartbeat));
    }
    resultBackup.poll(nowNanos);
    services.poll(nowNanos);
    return shares.getUncommittedBytes() > 0 ? BUSY_POLL_INTERVAL_NANOS : IDLE_POLL_INTERVAL_NANOS;
  }

  @Override
  public boolean isHealthy() {
    return findFailure().isEmpty();
  }

  /** Returns why this source cannot commit, if it cannot. */
  public Optional<String> findFailure() {
    if (!replica.isConnected()) {
      return Optional.of("no controller with a quorum answers");
    }
    if (!payloadLog.isWritable()) {
      return Optional.of("its disk is full or failing");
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
    if (!payloadLog.isWritable()) {
      return Optional.of("the disk of " + environment.getNodeId() + " is full or failing");
    }
    return limiter.findRefusalReason(
        producerId,
        chargedBytes,
        replica.getState().getBacklogBytes(),
        replica.getState().getOrder().getNextOffset());
  }

  private void storeBatch(List<PendingRequest> requests, ByteString payload) {
    listener.handleRecordStart(findAdmissionNanos(requests));
    replicator.replicateRecord(payload, record -> commitRecord(requests, record));
  }

  private static long findAdmissionNanos(List<PendingRequest> requests) {
    return requests.stream().mapToLong(PendingRequest::arrivalNanos).min().orElseThrow();
  }

  private void commitRecord(List<PendingRequest> requests, RecordReference record) {
    CommitRecord.Builder command =
        CommitRecord.newBuilder().setRecord(record).setMaxBacklogBytes(maxBacklogBytes);
    if (record.getHolderIdsCount() == 0) {
      listener.handleRecordEnd(findAdmissionNanos(requests), 0);
      for (PendingRequest request : requests) {
        answerRequest(
            request,
            ProducerTable.createRefusal(request.range(), "two nodes could not sync the events"));
      }
      // A commit without ranges lets the holder of a single copy reclaim it.
      replica.submitCommand(Command.newBuilder().setCommitRecord(command), outcome -> {});
      return;
    }
    requests.forEach(request -> command.addRanges(request.range()));
    replica.submitCommand(
        Command.newBuilder().setCommitRecord(command),
        outcome -> handleOutcome(requests, record, outcome));
  }

  private void handleOutcome(
      List<PendingRequest> requests, RecordReference record, Outcome outcome) {
    int committedCount = 0;
    for (int index = 0; index < requests.size(); index++) {
      PendingRequest request = requests.get(index);
      if (outcome instanceof Outcome.RangeResponses ranges) {
        ProduceResponse response = ranges.responses().get(index);
        answerRequest(request, response);
        if (response.getStatus() == ProduceResponse.Status.STATUS_COMMITTED) {
          committedCount += request.range().getEventCount();
        }
      } else {
        releaseRequest(request);
        request.call().failCall(((Outcome.Failed) outcome).status());
      }
    }
    // A record is not in the order if earlier attempts have committed all of its requests.
    boolean isOrdered = replica.getState().getOrder().findRetainedRecord(record.getId()) != null;
    listener.handleRecordEnd(findAdmissionNanos(requests), isOrdered ? committedCount : 0);
  }

  private void releaseRequest(PendingRequest request) {
    shares.removeRequest(request);
    throttle.recordAnswer(request, replica.getState().getOrder());
  }

  private void answerRequest(PendingRequest request, ProduceResponse response) {
    releaseRequest(request);
    if (response.getStatus() == ProduceResponse.Status.STATUS_COMMITTED) {
      listener.handleAcknowledgement(request.range(), request.arrivalNanos());
    } else {
      listener.handleRefusal(request.range().getEventCount(), response.getMessage());
    }
    request.call().answerRequest(response);
  }
}
