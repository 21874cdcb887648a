package io.ecstream.server.simulation;

import io.ecstream.client.sending.RequestSender;
import io.ecstream.config.NodeRole;
import io.ecstream.protocol.v1.OpenProducerRequest;
import io.ecstream.protocol.v1.OpenProducerResponse;
import io.ecstream.protocol.v1.ProduceRequest;
import io.ecstream.protocol.v1.ProduceResponse;
import io.ecstream.server.source.SourceRole;
import io.ecstream.verify.check.Invariant;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One producer instance: generates requests for the Java client's {@link RequestSender}. */
final class ModelProducer {
  private static final long TICK_NANOS = 10_000_000;
  private static final long OPEN_TIMEOUT_NANOS = 100_000_000;

  /** Learns what a producer experiences, to check the promises about time. */
  interface Listener {
    default void recordAcknowledgement(String producerId) {}

    default void recordRefusal(String producerId) {}

    /** Only a test that makes its own events invalid overrides this. */
    default void recordInvalidRequest(ProduceResponse response) {
      throw Invariant.CLIENTS_SEE_NO_ERROR.createViolation("a valid request got " + response);
    }

    /**
     * An answer to an unacknowledged request, {@code latencyNanos} after that attempt. The commit
     * of a first attempt also includes the wait for credit.
     */
    void recordLatency(long latencyNanos);
  }

  private final SimulatedCluster cluster;
  private final String producerId;
  private final EventGenerator generator;
  private final Listener listener;
  private final long meanRequestGapNanos;

  /** When each uncommitted request was submitted, oldest first. */
  private final Queue<Long> submissionTimesNanos = new ArrayDeque<>();

  private long maxCommitDelayNanos;
  private final OpenProducerRequest.Builder openRequest;
  private SimulatedNode source;
  private @Nullable ProduceCalls calls;
  private Consumer<SubmittedRequest> requestListener = _ -> {};
  private int windowRequestCount = 16;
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

  /** {@code listener} gets each new request before the client does. */
  void setRequestListener(Consumer<SubmittedRequest> listener) {
    requestListener = listener;
  }

  /** Makes the load open-loop: no request is omitted because earlier ones are uncommitted. */
  void removeWindowLimit() {
    windowRequestCount = Integer.MAX_VALUE;
  }

  void stopGenerating() {
    isGenerating = false;
  }

  /** Ends this instance, leaving its requests in flight. */
  void stop() {
    isStopped = true;
    if (calls != null) {
      calls.cancelCalls();
    }
  }

  /** Returns the longest time from submission to acknowledgement since the previous call. */
  Duration takeMaxCommitDelay() {
    Duration delay = Duration.ofNanos(maxCommitDelayNanos);
    maxCommitDelayNanos = 0;
    return delay;
  }

  boolean isFinished() {
    return isStopped || (epoch != 0 && submissionTimesNanos.isEmpty());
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
    cluster.scheduler.schedule(OPEN_TIMEOUT_NANOS, this::openProducer);
  }

  private void handleOpenResponse(OpenProducerResponse response) {
    if (!response.getIsOpened()) {
      openRequest.setExpectedEpoch(response.getEpoch());
    } else if (epoch == 0 && !isStopped) {
      epoch = response.getEpoch();
      nextSequence = response.getCommittedSequence();
      calls =
          new ProduceCalls(
              cluster,
              source,
              new SplittableRandom(openRequest.getOwnerToken()),
              nextSequence,
              new Outcomes(),
              listener);
      generateRequests();
      handleTick();
    }
  }

  private void generateRequests() {
    if (isStopped || !isGenerating) {
      return;
    }
    if (submissionTimesNanos.size() < windowRequestCount) {
      submitRequest();
    }
    cluster.scheduler.schedule(
        cluster.random.nextLong(2 * meanRequestGapNanos), this::generateRequests);
  }

  /** Submits one request now. The producer must be open. */
  void submitRequest() {
    ProduceRequest message =
        ProduceRequest.newBuilder()
            .setProducerId(producerId)
            .setEpoch(epoch)
            .setOwnerToken(openRequest.getOwnerToken())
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
    requestListener.accept(request);
    submissionTimesNanos.add(cluster.scheduler.getNowNanos());
    nextSequence = request.getEndSequence();
    Objects.requireNonNull(calls).addRequest(request);
  }

  private void handleTick() {
    if (!isStopped) {
      Objects.requireNonNull(calls).handleTick();
      cluster.scheduler.schedule(TICK_NANOS, this::handleTick);
    }
  }

  /** Checks what the client's state machine reports. */
  private final class Outcomes implements RequestSender.Listener<SubmittedRequest> {
    @Override
    public void onCommitted(List<SubmittedRequest> requests) {
      for (SubmittedRequest request : requests) {
        maxCommitDelayNanos =
            Math.max(
                maxCommitDelayNanos,
                cluster.scheduler.getNowNanos() - submissionTimesNanos.remove());
        cluster.history.recordAcknowledgement(request);
        listener.recordAcknowledgement(producerId);
      }
    }

    @Override
    public void onRefused(String message, boolean isFirst) {
      listener.recordRefusal(producerId);
    }

    @Override
    public void onFailover(int sourceIndex) {}

    @Override
    public void onStopped(ProduceResponse response) {
      if (response.hasCommittedSequence()) {
        for (SubmittedRequest request :
            Objects.requireNonNull(calls).sender.removeRequests(Long.MAX_VALUE)) {
          Invariant.OLD_INSTANCES_ARE_FENCED.requireCondition(
              request.batch == SubmittedRequest.NOT_ORDERED,
              () -> request + " is ordered but reported as fenced");
        }
      }
      stop();
    }
  }
}
