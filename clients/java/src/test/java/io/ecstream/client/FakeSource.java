package io.ecstream.client;

import io.ecstream.protocol.v1.ActiveNodes;
import io.ecstream.protocol.v1.GetJobRequest;
import io.ecstream.protocol.v1.IngestGrpc;
import io.ecstream.protocol.v1.JobDescription;
import io.ecstream.protocol.v1.OpenProducerRequest;
import io.ecstream.protocol.v1.OpenProducerResponse;
import io.ecstream.protocol.v1.ProduceRequest;
import io.ecstream.protocol.v1.ProduceResponse;
import io.grpc.BindableService;
import io.grpc.stub.StreamObserver;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Serves Ingest from a {@link FakeOrder}, with switchable faults. */
final class FakeSource extends FakeNode {
  static final int MAX_REQUEST_EVENTS = 10;

  final AtomicInteger requestCount = new AtomicInteger();

  final AtomicInteger maxBundledCount = new AtomicInteger();

  /** Requests from this sequence on are refused. */
  volatile long refusedSequence = Long.MAX_VALUE;

  /** Requests from this sequence on are ignored. */
  volatile long ignoredSequence = Long.MAX_VALUE;

  /** Requests from this sequence on are invalid. */
  volatile long invalidSequence = Long.MAX_VALUE;

  /** The requests that were ignored, which a test may commit later. */
  final Queue<ProduceRequest> ignoredRequests = new ConcurrentLinkedQueue<>();

  /** Requests are committed, but not answered. */
  volatile boolean losesResponses;

  /** Each call handles one request per heartbeat. */
  volatile boolean isSlow;

  /** Responses are withheld until this many further ones are bundled with the first. */
  volatile int bundledResponseCount;

  /** Each heartbeat has this list, unless it is null. */
  volatile @Nullable ActiveNodes activeSources;

  private final List<ProduceResponse> withheldResponses = new ArrayList<>();
  private final Function<String, FakeOrder> orders;

  FakeSource(FakeOrder order) {
    this(producerId -> order);
  }

  /** {@code orders} returns the state of a producer id. */
  FakeSource(Function<String, FakeOrder> orders) {
    this.orders = orders;
  }

  @Override
  List<BindableService> createServices() {
    return List.of(new Service());
  }

  private void handleRequest(ProduceRequest request, StreamObserver<ProduceResponse> responses) {
    requestCount.incrementAndGet();
    if (isUnresponsive || !isHealthy || request.getFirstSequence() >= ignoredSequence) {
      ignoredRequests.add(request);
      return;
    }
    if (request.getFirstSequence() >= invalidSequence) {
      bundleResponse(
          responses,
          ProduceResponse.newBuilder()
              .setStatus(ProduceResponse.Status.STATUS_INVALID)
              .setFirstSequence(request.getFirstSequence())
              .setMessage("x is infinite")
              .build());
      return;
    }
    // Read before the commit, which a test may observe and then reset losesResponses.
    boolean isResponseLost = losesResponses;
    ProduceResponse response =
        request.getFirstSequence() < refusedSequence
            ? orders.apply(request.getProducerId()).applyRequest(request)
            : ProduceResponse.newBuilder()
                .setStatus(ProduceResponse.Status.STATUS_REFUSED)
                .setFirstSequence(request.getFirstSequence())
                .setMessage("backlog is full")
                .build();
    if (!isResponseLost) {
      bundleResponse(responses, response);
    }
  }

  private synchronized void bundleResponse(
      StreamObserver<ProduceResponse> responses, ProduceResponse response) {
    withheldResponses.add(response);
    if (withheldResponses.size() > bundledResponseCount) {
      ProduceResponse bundle =
          withheldResponses.remove(0).toBuilder().addAllBundledResponses(withheldResponses).build();
      withheldResponses.clear();
      sendResponse(responses, bundle);
    }
  }

  private synchronized void sendResponse(
      StreamObserver<ProduceResponse> responses, ProduceResponse response) {
    responses.onNext(response);
  }

  private final class Service extends IngestGrpc.IngestImplBase {
    @Override
    public void getJob(GetJobRequest request, StreamObserver<JobDescription> response) {
      if (!isUnresponsive) {
        response.onNext(
            JobDescription.newBuilder()
                .addFeatures(JobDescription.Feature.newBuilder().setName("x").setScale(1))
                .setMaxRequestEvents(MAX_REQUEST_EVENTS)
                .build());
        response.onCompleted();
      }
    }

    @Override
    public void openProducer(
        OpenProducerRequest request, StreamObserver<OpenProducerResponse> response) {
      if (!isUnresponsive) {
        response.onNext(orders.apply(request.getProducerId()).openProducer(request));
        response.onCompleted();
      }
    }

    @Override
    public StreamObserver<ProduceRequest> produce(StreamObserver<ProduceResponse> responses) {
      Queue<ProduceRequest> delayedRequests = new ConcurrentLinkedQueue<>();
      repeatDuringCall(
          responses,
          25,
          () -> {
            ProduceResponse.Builder heartbeat =
                ProduceResponse.newBuilder().setIsHealthy(isHealthy);
            Optional.ofNullable(activeSources).ifPresent(heartbeat::setSources);
            sendResponse(responses, heartbeat.build());
            if (!delayedRequests.isEmpty()) {
              handleRequest(delayedRequests.remove(), responses);
            }
          });
      return new StreamObserver<>() {
        @Override
        public void onNext(ProduceRequest request) {
          maxBundledCount.accumulateAndGet(request.getBundledRequestsCount(), Math::max);
          ProduceRequest first = request.toBuilder().clearBundledRequests().build();
          if (isSlow) {
            delayedRequests.add(first);
          } else {
            handleRequest(first, responses);
          }
          request.getBundledRequestsList().forEach(this::onNext);
        }

        @Override
        public void onError(Throwable failure) {}

        @Override
        public void onCompleted() {}
      };
    }
  }
}
