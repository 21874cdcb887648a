package io.ecstream.server.simulation;

import io.ecstream.client.sending.RequestSender;
import io.ecstream.config.NodeRole;
import io.ecstream.protocol.v1.ActiveNodes;
import io.ecstream.protocol.v1.NodeAddress;
import io.ecstream.protocol.v1.ProduceRequest;
import io.ecstream.protocol.v1.ProduceResponse;
import io.ecstream.server.simulation.SubmittedRequest.Attempts;
import io.ecstream.server.source.ProduceCall;
import io.ecstream.server.source.SourceRole;
import io.ecstream.verify.check.Invariant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Connects the Java client's {@link RequestSender} to simulated sources, and checks each answer.
 */
final class ProduceCalls implements RequestSender.Transport<SubmittedRequest> {
  final RequestSender<SubmittedRequest> sender;

  private final SimulatedCluster cluster;
  private final List<SimulatedNode> sources;
  private final ModelProducer.Listener listener;
  private final Map<Integer, Connection> connections = new TreeMap<>();

  /** When each unsent request was added, by first sequence. A refusal's backoff is left out. */
  private final Map<Long, Long> addedNanos = new HashMap<>();

  private List<SimulatedNode> currentSources;
  private long sourceEpoch;
  private long acknowledgedSequence;
  private boolean isRefused;
  private boolean isCancelled;

  ProduceCalls(
      SimulatedCluster cluster,
      SimulatedNode assignedSource,
      RandomGenerator random,
      long committedSequence,
      RequestSender.Listener<SubmittedRequest> outcomes,
      ModelProducer.Listener listener) {
    this.cluster = cluster;
    this.listener = listener;
    sources = new ArrayList<>(cluster.getNodes(NodeRole.SOURCE));
    currentSources = List.copyOf(sources);
    List<Integer> order = new ArrayList<>(IntStream.range(0, sources.size()).boxed().toList());
    Collections.rotate(order, -sources.indexOf(assignedSource));
    Collections.shuffle(order.subList(1, order.size()), random);
    sender =
        new RequestSender<>(
            order, random.nextInt(100), committedSequence, this, outcomes, getNowNanos());
  }

  void addRequest(SubmittedRequest request) {
    isRefused &= sender.hasRequests();
    if (!isRefused) {
      addedNanos.put(request.getFirstSequence(), getNowNanos());
    }
    sender.addRequest(request);
    pollSender();
  }

  void handleTick() {
    for (Connection connection : List.copyOf(connections.values())) {
      // The sender may abort this call when it learns that an earlier one has closed.
      if (connections.containsValue(connection) && connection.call.isReset()) {
        connection.handleClose("connection reset");
      }
    }
    pollSender();
  }

  void cancelCalls() {
    isCancelled = true;
    connections.values().forEach(connection -> connection.call.cancel());
  }

  @Override
  public void openCall(int sourceIndex) {
    connections.put(sourceIndex, new Connection(sourceIndex));
  }

  @Override
  public void abortCall(int sourceIndex) {
    Objects.requireNonNull(connections.remove(sourceIndex)).call.cancel();
  }

  @Override
  public boolean trySend(int sourceIndex, SubmittedRequest request) {
    Objects.requireNonNull(connections.get(sourceIndex)).sendRequest(request);
    return true;
  }

  private void followSources(ActiveNodes list) {
    if (list.getEpoch() <= sourceEpoch || isCancelled) {
      return;
    }
    sourceEpoch = list.getEpoch();
    List<SimulatedNode> listed =
        list.getNodesList().stream().map(node -> cluster.getNode(node.getId())).toList();
    if (!listed.equals(currentSources)) {
      currentSources = listed;
      listed.stream().filter(source -> !sources.contains(source)).forEach(sources::add);
      List<Integer> order = new ArrayList<>(listed.stream().map(sources::indexOf).toList());
      Collections.shuffle(order, cluster.random);
      sender.replaceSources(order, getNowNanos());
    }
    for (NodeAddress node : list.getNodesList()) {
      sender.identifySource(sources.indexOf(cluster.getNode(node.getId())), node);
    }
  }

  private void pollSender() {
    if (!isCancelled) {
      sender.poll(getNowNanos());
    }
  }

  private long getNowNanos() {
    return cluster.scheduler.getNowNanos();
  }

  /** One Produce call. */
  private final class Connection {
    private record SentRequest(
        Attempts attempts, ProduceRequest message, long readyNanos, long sentNanos) {}

    final ClientCall<ProduceResponse> call;
    private final int sourceIndex;
    private final ProduceCall serverCall;
    private final Map<Long, SentRequest> sentRequests = new HashMap<>();

    Connection(int sourceIndex) {
      this.sourceIndex = sourceIndex;
      call =
          new ClientCall<>(
              cluster,
              sources.get(sourceIndex),
              this::handleResponse,
              status -> handleClose(status.toString()));
      serverCall = new ProduceCall(call, /* hasOnDemandHeartbeats= */ true);
      call.sendToServer(SourceRole.class, role -> role.registerCall(serverCall));
    }

    void sendRequest(SubmittedRequest request) {
      Attempts attempts = request.new Attempts();
      ProduceRequest message =
          request.encodedMessage.toBuilder()
              .setCursor(cluster.history.registerAttempts(attempts))
              .build();
      long readyNanos =
          Objects.requireNonNullElse(addedNanos.remove(request.getFirstSequence()), getNowNanos());
      if (sentRequests.put(
              request.getFirstSequence(),
              new SentRequest(attempts, message, readyNanos, getNowNanos()))
          != null) {
        throw new AssertionError(request + " has two unanswered attempts on one call");
      }
      call.sendToServer(
          SourceRole.class,
          role -> role.handleRequest(serverCall, role.getPreparer().prepareRequest(message)));
    }

    void handleClose(String reason) {
      abortCall(sourceIndex);
      sender.handleClose(sourceIndex, reason, getNowNanos());
      pollSender();
    }

    private void handleResponse(ProduceResponse response) {
      if (response.getStatus() != ProduceResponse.Status.STATUS_HEARTBEAT) {
        checkAnswer(response);
      }
      sender.handleResponse(sourceIndex, response, getNowNanos());
      followSources(response.getSources());
      pollSender();
    }

    private void checkAnswer(ProduceResponse response) {
      SentRequest sent = Objects.requireNonNull(sentRequests.remove(response.getFirstSequence()));
      boolean isCommitted = response.getStatus() == ProduceResponse.Status.STATUS_COMMITTED;
      // A late duplicate at the active source delays only the requests that follow it.
      if (response.getFirstSequence() >= acknowledgedSequence
          || (sourceIndex == sender.getActiveSourceIndex() && sender.hasRequests())) {
        listener.recordLatency(
            getNowNanos() - (isCommitted ? sent.readyNanos() : sent.sentNanos()));
      }
      acknowledgedSequence = Math.max(acknowledgedSequence, response.getCommittedSequence());
      switch (response.getStatus()) {
        case STATUS_COMMITTED ->
            cluster.history.recordAcknowledgement(sent.attempts().getRequest());
        case STATUS_REFUSED, STATUS_FENCED -> {
          sent.attempts().closeAttempt();
          isRefused = true;
          addedNanos.clear();
        }
        case STATUS_INVALID -> listener.recordInvalidRequest(response);
        default ->
            throw Invariant.CLIENTS_SEE_NO_ERROR.createViolation("a valid request got " + response);
      }
    }
  }
}
