package io.ecstream.server.api;

import io.ecstream.protocol.v1.ProduceRequest;
import io.ecstream.protocol.v1.ProduceResponse;
import io.ecstream.server.runtime.Environment;
import io.ecstream.server.source.PreparedRequest;
import io.ecstream.server.source.ProduceCall;
import io.ecstream.server.source.RequestPreparer;
import io.ecstream.server.source.SourceRole;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;

/**
 * Prepares the requests of one Produce call on its gRPC thread and passes them to the role thread.
 * It reads on only as the role takes requests and the client reads responses, which bounds memory.
 */
final class ProduceRequestObserver implements StreamObserver<ProduceRequest> {
  private static final int READ_AHEAD_REQUESTS = 32;
  private static final int RESPONSE_BUFFER_BYTES = 256 << 10;

  private final Environment environment;
  private final SourceRole source;
  private final RequestPreparer preparer;
  private final ServerCallStreamObserver<ProduceResponse> observer;
  private final GrpcResponseStream<ProduceResponse> responses;
  private final ProduceCall call;

  /** Requests taken by the role for which no further one was requested. Role thread only. */
  private int takenCount;

  ProduceRequestObserver(
      Environment environment,
      SourceRole source,
      RequestPreparer preparer,
      ServerCallStreamObserver<ProduceResponse> observer) {
    this.environment = environment;
    this.source = source;
    this.preparer = preparer;
    this.observer = observer;
    responses =
        new GrpcResponseStream<>(
            observer, RESPONSE_BUFFER_BYTES, () -> environment.execute(this::requestMore));
    call = new ProduceCall(responses);
    observer.disableAutoRequest();
    observer.request(READ_AHEAD_REQUESTS);
    environment.execute(() -> source.registerCall(call));
  }

  @Override
  public void onNext(ProduceRequest request) {
    try {
      PreparedRequest prepared = preparer.prepareRequest(request);
      passToRole(() -> source.handleRequest(call, prepared));
    } catch (IllegalArgumentException exception) {
      ProduceResponse response =
          ProduceResponse.newBuilder()
              .setStatus(ProduceResponse.Status.STATUS_INVALID)
              .setFirstSequence(request.getFirstSequence())
              .setMessage(exception.getMessage())
              .build();
      passToRole(() -> responses.send(response));
    }
  }

  @Override
  public void onError(Throwable cause) {
    // The cancel handler has closed the response stream; admitted requests still commit.
  }

  @Override
  public void onCompleted() {
    environment.execute(call::finishInput);
  }

  private void passToRole(Runnable handler) {
    environment.execute(
        () -> {
          handler.run();
          takenCount++;
          requestMore();
        });
  }

  private void requestMore() {
    if (takenCount >= READ_AHEAD_REQUESTS / 4 && responses.isReady()) {
      observer.request(takenCount);
      takenCount = 0;
    }
  }
}
