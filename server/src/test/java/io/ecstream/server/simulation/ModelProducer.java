package io.ecstream.server.simulation;

import io.ecstream.config.NodeRole;
import io.ecstream.protocol.v1.OpenProducerRequest;
import io.ecstream.protocol.v1.OpenProducerResponse;
import io.ecstream.protocol.v1.ProduceRequest;
import io.ecstream.protocol.v1.ProduceResponse;
import io.ecstream.server.simulation.SubmittedRequest.Attempts;
import io.ecstream.server.source.ProduceCall;
import io.ecstream.server.source.SourceRole;
import io.ecstream.verify.check.Invariant;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** One producer instance that follows the contract of the Ingest service and checks each answer. */
final class ModelProducer {
  private static final int WINDOW_REQUEST_COUNT = 16;
  private static final long TICK_NANOS = 5_000_000;

  private static final long INACTIVITY_TIMEOUT_NANOS = 100_000_000;
  private static final long RESPONSE_TIMEOUT_NANOS = 400_000_000;

  /** Learns what a producer experiences, to check the promises about time. */
  interface Listener {
    void recordAcknowledgement(String producerId);

    void recordRefusal(String producerId);

    /** Any answer to a request, {@code latencyNanos} after its latest attempt. */
    void recordLatency(long latencyNanos);
  }

  private final SimulatedCluster cluster;
  private final String producerId;
  private final EventGenerator generator;
  private final Listener listener;
  private final long meanRequestGapNanos;

  private final OpenProducerRequest.Builder openRequest;
  private final NavigableMap<Long, SubmittedRequest> pendingRequests = new TreeMap<>();
  private SimulatedNode source;
  private @Nullable Connection connection;
  private long backoffNanos = 15_000_000;
  private long epoch;
  private int jobEpoch;
  private long nextSequence;
  private boolean isGenerating = true;
  private boolean isStopped;

  ModelProducer(
      SimulatedCluster cluster,
      String producerId,
      EventGenerator generator,
      Listener listener,
      long meanRequestGapNanos) {
    this.cluster = cluster;
    this.producerId = producerId;
    this.generator = generator;
    this.listener = listener;
    this.meanRequestGapNanos = meanRequestGapNanos;

    source = cluster.pickNode(NodeRole.SOURCE);
    openRequest =
        OpenProducerRequest.newBuilder()
            .setProducerId(producerId)
            .setOwnerToken(cluster.random.nextLong() | 1);
    openProducer();
  }

  /** Returns a new instance with the same producer id, which will fence this one. */
  ModelProducer startSuccessor() {
    return new ModelProducer(cluster, producerId, generator, listener, meanRequestGapNanos);
  }

  /** Later requests have the feature columns of this job. */
  void setJobEpoch(int jobEpoch) {
    this.jobEpoch = jobEpoch;
  }

  /** Sets the wait after a refusal. */
  void setBackoffNanos(long backoffNanos) {
    this.backoffNanos = backoffNanos;
  }

  void stopGenerating() {
    isGenerating = false;
  }

  /** Ends this instance, leaving its requests in flight. */
  void stop() {
    isStopped = true;
    if (connection != null) {
      connection.call.cancel();
    }
  }

  boolean isFinished() {
    return isStopped || (epoch != 0 && pendingRequests.isEmpty());
  }

  private void openProducer() {
    if (isStopped || epoch != 0) {
      return;
    }
    source = cluster.getNextNode(source);
    OpenProducerRequest request = openRequest.build();
    ClientCall<OpenProducerResponse> call =
        new ClientCall<>(cluster, source, this::handleOpenResponse, status -> {});
    call.sendToServer(SourceRole.class, role -> role.openProducer(request, call));
    cluster.scheduler.schedule(INACTIVITY_TIMEOUT_NANOS, this::openProducer);
  }

  private void handleOpenResponse(OpenProducerResponse response) {
    if (!response.getIsOpened()) {
      openRequest.setExpectedEpoch(response.getEpoch());
    } else if (epoch == 0 && !isStopped) {
      epoch = response.getEpoch();
      nextSequence = response.getCommittedSequence();
      connection = new Connection();
      generateRequests();
      checkTimeouts();
    }
  }

  private void generateRequests() {
    if (isStopped || !isGenerating) {
      return;
    }
    if (pendingRequests.size() < WINDOW_REQUEST_COUNT) {
      ProduceRequest message =
          ProduceRequest.newBuilder()
              .setProducerId(producerId)
              .setEpoch(epoch)
              .setFirstSequence(nextSequence)
              .setJobEpoch(jobEpoch)
              .setEvents(
                  jobEpoch == 0
                      ? generator.createEvents()
                      : generator.createEventsForJob(
                          cluster.history.getExpectedResults().getJobs().get(jobEpoch)))
              .build();
      SubmittedRequest request =
          new SubmittedRequest(message, cluster.history.getLastAcknowledgedBatch());
      pendingRequests.put(nextSequence, request);
      nextSequence = request.getEndSequence();
      Objects.requireNonNull(connection).sendRequest(request);
    }
    cluster.scheduler.schedule(
        cluster.random.nextLong(2 * meanRequestGapNanos), this::generateRequests);
  }

  private void checkTimeouts() {
    if (isStopped) {
      return;
    }
    if (Objects.requireNonNull(connection).hasFailed()) {
      connection.call.cancel();
      source = cluster.getNextNode(source);
      connection = new Connection();
      pendingRequests.values().forEach(connection::sendRequest);
    }
    connection.resendAfterBackoff();
    cluster.scheduler.schedule(TICK_NANOS, this::checkTimeouts);
  }

  /** Acknowledges the pending requests below {@code committedSequence}. */
  private void acknowledgeRequests(long committedSequence) {
    while (!pendingRequests.isEmpty() && pendingRequests.firstKey() < committedSequence) {
      cluster.history.recordAcknowledgement(pendingRequests.pollFirstEntry().getValue());
      listener.recordAcknowledgement(producerId);
    }
  }

  private void handleFencing(ProduceResponse response) {
    if (response.hasCommittedSequence()) {
      acknowledgeRequests(response.getCommittedSequence());
      for (SubmittedRequest request : pendingRequests.values()) {
        Invariant.OLD_INSTANCES_ARE_FENCED.requireCondition(
            request.batch == SubmittedRequest.NOT_ORDERED,
            () -> request + " is ordered but reported as fenced");
      }
    }
    stop();
  }

  /** One Produce call. */
  private final class Connection {
    private record SentRequest(Attempts attempts, ProduceRequest message, long sentNanos) {}

    final ClientCall<ProduceResponse> call =
        new ClientCall<>(cluster, source, this::handleResponse, status -> isUnhealthy = true);
    private final ProduceCall serverCall = new ProduceCall(call);
    private final Map<Long, SentRequest> sentRequests = new HashMap<>();
    private long lastMessageNanos = cluster.scheduler.getNowNanos();
    private long lastAnswerNanos = lastMessageNanos;
    private boolean isUnhealthy;
    private boolean isBackingOff;
    private long backoffEndNanos;

    Connection() {
      call.sendToServer(SourceRole.class, role -> role.registerCall(serverCall));
    }

    void sendRequest(SubmittedRequest request) {
      if (isBackingOff) {
        return;
      }
      long nowNanos = cluster.scheduler.getNowNanos();
      SentRequest sent =
          sentRequests.compute(
              request.message.getFirstSequence(),
              (sequence, earlier) ->
                  earlier == null
                      ? prepareRequest(request)
                      : new SentRequest(earlier.attempts(), earlier.message(), nowNanos));
      sent.attempts().addAttempt();
      call.sendToServer(
          SourceRole.class,
          role ->
              role.handleRequest(serverCall, role.getPreparer().prepareRequest(sent.message())));
    }

    boolean hasFailed() {
      long nowNanos = cluster.scheduler.getNowNanos();
      if (pendingRequests.isEmpty()) {
        lastAnswerNanos = nowNanos;
      }
      return isUnhealthy
          || nowNanos - lastMessageNanos > INACTIVITY_TIMEOUT_NANOS
          || nowNanos - lastAnswerNanos > RESPONSE_TIMEOUT_NANOS;
    }

    void resendAfterBackoff() {
      if (isBackingOff && cluster.scheduler.getNowNanos() >= backoffEndNanos) {
        isBackingOff = false;
        pendingRequests.values().forEach(this::sendRequest);
      }
    }

    private SentRequest prepareRequest(SubmittedRequest request) {
      Attempts attempts = request.new Attempts();
      ProduceRequest message =
          request.encodeMessage().setCursor(cluster.history.registerAttempts(attempts)).build();
      return new SentRequest(attempts, message, cluster.scheduler.getNowNanos());
    }

    private void handleResponse(ProduceResponse response) {
      lastMessageNanos = cluster.scheduler.getNowNanos();
      if (response.getStatus() == ProduceResponse.Status.STATUS_HEARTBEAT) {
        isUnhealthy |= !response.getIsHealthy();
        return;
      }
      lastAnswerNanos = lastMessageNanos;
      SentRequest sent = Objects.requireNonNull(sentRequests.get(response.getFirstSequence()));
      listener.recordLatency(lastAnswerNanos - sent.sentNanos());
      switch (response.getStatus()) {
        case STATUS_COMMITTED -> {
          cluster.history.recordAcknowledgement(sent.attempts().getRequest());
          acknowledgeRequests(response.getCommittedSequence());
        }
        case STATUS_REFUSED -> {
          sent.attempts().closeAttempt();
          listener.recordRefusal(producerId);
          if (!isBackingOff) {
            isBackingOff = true;
            backoffEndNanos = lastAnswerNanos + backoffNanos;
          }
        }
        case STATUS_FENCED -> {
          sent.attempts().closeAttempt();
          handleFencing(response);
        }
        default ->
            throw Invariant.CLIENTS_SEE_NO_ERROR.createViolation("a valid request got " + response);
      }
    }
  }
}
