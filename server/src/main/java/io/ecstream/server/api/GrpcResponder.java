package io.ecstream.server.api;

import io.ecstream.server.runtime.Environment;
import io.ecstream.server.runtime.Responder;
import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.util.function.Consumer;

/** Answers a unary gRPC call from the role thread. */
record GrpcResponder<T>(ServerCallStreamObserver<T> observer) implements Responder<T> {
  /** Runs {@code handler} on the role thread. */
  static <T> void forwardCall(
      Environment environment, StreamObserver<T> observer, Consumer<Responder<T>> handler) {
    ServerCallStreamObserver<T> call = (ServerCallStreamObserver<T>) observer;
    // With a cancel handler, answering a cancelled call does nothing instead of throwing.
    call.setOnCancelHandler(() -> {});
    environment.execute(() -> handler.accept(new GrpcResponder<>(call)));
  }

  /** Returns false, and ends the call, unless {@code permission} is OK. */
  static boolean admitCall(Status permission, StreamObserver<?> observer) {
    if (!permission.isOk()) {
      observer.onError(permission.asRuntimeException());
    }
    return permission.isOk();
  }

  @Override
  public void respond(T response) {
    observer.onNext(response);
    observer.onCompleted();
  }

  @Override
  public void fail(Status status) {
    observer.onError(status.asRuntimeException());
  }

  @Override
  public boolean isCancelled() {
    return observer.isCancelled();
  }
}
