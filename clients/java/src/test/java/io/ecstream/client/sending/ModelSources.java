package io.ecstream.client.sending;

import io.ecstream.protocol.v1.NodeAddress;
import io.ecstream.protocol.v1.ProduceResponse;
import io.ecstream.protocol.v1.SourceWeight;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * A producer of the main job, 1,500 requests a second, and sources with a link and a commit
 * latency, in simulated milliseconds. Requests count as one event each.
 */
final class ModelSources
    implements RequestSender.Transport<TestRequest>, RequestSender.Listener<TestRequest> {
  static final double REQUESTS_PER_MILLI = 1.5;
  private static final int BUFFER_REQUEST_COUNT = 128;

  private record Commit(TestRequest request, long dueMillis) {}

  static final class Source {
    double linkRequestsPerMilli = 3 * REQUESTS_PER_MILLI;
    long commitMillis = 10;

    /** Until then the source neither receives nor sends. */
    long pausedUntilMillis;

    /** Until then the source receives nothing. */
    long linkStalledUntilMillis;

    boolean isKilled;
    boolean isThrottled;
    int weight = 100;
    private int sentWeight;
    private boolean hasHeartbeat;
    private long receivedCount;
    private long earlierReceivedCount;
    private boolean isOpen;
    private double linkCredit;
    private final Queue<TestRequest> link = new ArrayDeque<>();
    private final Queue<Commit> commits = new ArrayDeque<>();
  }

  final List<Source> sources;
  final RequestSender<TestRequest> sender;
  final SplittableRandom random = new SplittableRandom(1);
  long nowMillis;
  long commitsStalledUntilMillis;
  long maxLatencyMillis;
  long addedCount;
  long sentCount;
  int failoverCount;
  private long committedSequence;

  ModelSources(int sourceCount) {
    sources = IntStream.range(0, sourceCount).mapToObj(index -> new Source()).toList();
    sender =
        new RequestSender<>(IntStream.range(0, sourceCount).boxed().toList(), 50, 0, this, this, 0);
    for (int index = 0; index < sourceCount; index++) {
      sender.identifySource(index, NodeAddress.newBuilder().setId("source-" + index).build());
    }
  }

  void runFor(long durationMillis) {
    for (long endMillis = nowMillis + durationMillis; nowMillis < endMillis; nowMillis++) {
      while (addedCount < REQUESTS_PER_MILLI * (double) nowMillis) {
        sender.addRequest(new TestRequest(addedCount++, 1));
      }
      for (int index = 0; index < sources.size(); index++) {
        runSource(index, sources.get(index));
      }
      sender.poll(nowMillis * 1_000_000);
    }
  }

  @Override
  public void openCall(int sourceIndex) {
    sources.get(sourceIndex).isOpen = true;
  }

  @Override
  public void abortCall(int sourceIndex) {
    Source source = sources.get(sourceIndex);
    source.isOpen = false;
    source.hasHeartbeat = false;
    source.receivedCount = 0;
    source.earlierReceivedCount = 0;
    source.link.clear();
    source.commits.clear();
  }

  @Override
  public boolean trySend(int sourceIndex, TestRequest request) {
    Queue<TestRequest> link = sources.get(sourceIndex).link;
    if (link.size() == BUFFER_REQUEST_COUNT) {
      return false;
    }
    sentCount++;
    return link.add(request);
  }

  @Override
  public void onCommitted(List<TestRequest> requests) {
    long addedMillis = (long) ((double) requests.get(0).sequence() / REQUESTS_PER_MILLI);
    maxLatencyMillis = Math.max(maxLatencyMillis, nowMillis - addedMillis);
  }

  @Override
  public void onRefused(String message, boolean isFirst) {
    throw new AssertionError("no source refuses");
  }

  @Override
  public void onFailover(int sourceIndex) {
    failoverCount++;
  }

  @Override
  public void onStopped(ProduceResponse response) {
    throw new AssertionError("the producer is not fenced");
  }

  private void runSource(int index, Source source) {
    long nowNanos = nowMillis * 1_000_000;
    if (source.isOpen && source.isKilled) {
      abortCall(index);
      sender.handleClose(index, "killed", nowNanos);
    }
    if (!source.isOpen || nowMillis < source.pausedUntilMillis) {
      return;
    }
    source.linkCredit = Math.min(1, source.linkCredit) + source.linkRequestsPerMilli;
    while (nowMillis >= source.linkStalledUntilMillis
        && source.linkCredit >= 1
        && !source.link.isEmpty()) {
      source.linkCredit--;
      source.receivedCount++;
      source.commits.add(
          new Commit(source.link.remove(), nowMillis + source.commitMillis + random.nextInt(6)));
    }
    while (!source.commits.isEmpty() && isAnswerDue(source.commits.element())) {
      long sequence = source.commits.remove().request().sequence();
      if (sequence > committedSequence) {
        throw new AssertionError("request " + sequence + " leaves a gap");
      }
      committedSequence = Math.max(committedSequence, sequence + 1);
      sender.handleResponse(
          index,
          ProduceResponse.newBuilder()
              .setStatus(ProduceResponse.Status.STATUS_COMMITTED)
              .setFirstSequence(sequence)
              .setCommittedSequence(committedSequence)
              .build(),
          nowNanos);
    }
    if (nowMillis % 20 == 1) {
      sendHeartbeatIfDue(index, source);
    }
  }

  private void sendHeartbeatIfDue(int index, Source source) {
    boolean isThrottled = source.isThrottled && !source.commits.isEmpty();
    if (!source.hasHeartbeat
        || isThrottled
        || source.weight != source.sentWeight
        || source.receivedCount - source.commits.size() < source.earlierReceivedCount) {
      source.hasHeartbeat = true;
      source.sentWeight = source.weight;
      sender.handleResponse(
          index,
          ProduceResponse.newBuilder()
              .setIsHealthy(true)
              .setIsThrottled(isThrottled)
              .setReceivedRequestCount(source.receivedCount)
              .addSourceWeights(
                  SourceWeight.newBuilder().setSourceId("source-" + index).setWeight(source.weight))
              .build(),
          nowMillis * 1_000_000);
    }
    source.earlierReceivedCount = source.receivedCount;
  }

  private boolean isAnswerDue(Commit commit) {
    return commit.request().sequence() < committedSequence
        || nowMillis >= Math.max(commit.dueMillis(), commitsStalledUntilMillis);
  }
}
