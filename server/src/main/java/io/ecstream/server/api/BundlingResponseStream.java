package io.ecstream.server.api;

import io.ecstream.protocol.v1.ProduceResponse;
import io.ecstream.server.runtime.ResponseStream;
import io.grpc.Status;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * After {@link #enableBundling}, sends as one message the responses that the role produces before
 * its next task. Used on the role thread.
 */
final class BundlingResponseStream implements ResponseStream<ProduceResponse> {
  private final ResponseStream<ProduceResponse> stream;
  private final Executor roleExecutor;
  private boolean isBundling;
  private ProduceResponse.@Nullable Builder bundle;

  BundlingResponseStream(ResponseStream<ProduceResponse> stream, Executor roleExecutor) {
    this.stream = stream;
    this.roleExecutor = roleExecutor;
  }

  void enableBundling() {
    isBundling = true;
  }

  @Override
  public boolean isReady() {
    return stream.isReady();
  }

  @Override
  public boolean isClosed() {
    return stream.isClosed();
  }

  @Override
  public void send(ProduceResponse response) {
    if (!isBundling || response.getStatus() == ProduceResponse.Status.STATUS_HEARTBEAT) {
      stream.send(response);
    } else if (bundle == null) {
      bundle = response.toBuilder();
      roleExecutor.execute(this::flushBundle);
    } else {
      bundle.addBundledResponses(response);
    }
  }

  @Override
  public void close(Status status) {
    flushBundle();
    stream.close(status);
  }

  private void flushBundle() {
    if (bundle != null) {
      stream.send(bundle.build());
      bundle = null;
    }
  }
}
