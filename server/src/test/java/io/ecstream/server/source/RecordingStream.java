package io.ecstream.server.source;

import io.ecstream.protocol.v1.ProduceResponse;
import io.ecstream.server.runtime.ResponseStream;
import io.grpc.Status;
import java.util.ArrayList;
import java.util.List;

/** An open stream that keeps its responses. */
final class RecordingStream implements ResponseStream<ProduceResponse> {
  final List<ProduceResponse> responses = new ArrayList<>();

  @Override
  public boolean isReady() {
    return true;
  }

  @Override
  public boolean isClosed() {
    return false;
  }

  @Override
  public void send(ProduceResponse response) {
    responses.add(response);
  }

  @Override
  public void close(Status status) {}
}
