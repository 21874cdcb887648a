package io.ecstream.server.api;

import io.ecstream.server.runtime.ResponseStream;
import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;

/** Writes a streaming gRPC call from the role thread. */
class GrpcResponseStream<T> implements ResponseStream<T> {
  private final ServerCallStreamObserver<T> observer;
  private volatile boolean isClosed;

  /**
   * Must be created inside the service method. {@code readyHandler} runs on a gRPC thread when
   * fewer than {@code bufferBytes} are unsent again, and when the call has ended.
   */
  GrpcResponseStream(ServerCallStreamObserver<T> observer, int bufferBytes, Runnable readyHandler) {
    this.observer = observer;
    Runnable endHandler =
        () -> {
          isClosed = true;
          readyHandler.run();
        };
    observer.setOnCancelHandler(endHandler);
    observer.setOnCloseHandler(endHandler);
    observer.setOnReadyThreshold(bufferBytes);
    observer.setOnReadyHandler(readyHandler);
  }

  @Override
  public boolean isReady() {
    return !isClosed && observer.isReady();
  }

  @Override
  public boolean isClosed() {
    return isClosed;
  }

  @Override
  public void send(T response) {
    if (!isClosed) {
      observer.onNext(response);
    }
  }

  @Override
  public void close(Status status) {
    if (isClosed) {
      return;
    }
    isClosed = true;
    if (status.isOk()) {
      observer.onCompleted();
    } else {
      observer.onError(status.asRuntimeException());
    }
  }
}
