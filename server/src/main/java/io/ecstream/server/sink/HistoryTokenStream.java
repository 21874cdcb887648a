package io.ecstream.server.sink;

import io.ecstream.protocol.v1.SubscribeResponse;
import io.ecstream.server.metadata.replica.MetadataReplica;
import io.ecstream.server.runtime.ResponseStream;
import io.grpc.Status;
import java.util.OptionalLong;

/** Adds the result_token to each response of a Subscribe call, except to notices. */
record HistoryTokenStream(MetadataReplica replica, ResponseStream<SubscribeResponse> stream)
    implements ResponseStream<SubscribeResponse> {
  @Override
  public boolean isReady() {
    return stream.isReady();
  }

  @Override
  public boolean isClosed() {
    return stream.isClosed();
  }

  @Override
  public int getMaxResponseBytes() {
    return stream.getMaxResponseBytes();
  }

  @Override
  public void send(SubscribeResponse response) {
    OptionalLong token =
        response.getIsNotice()
            ? OptionalLong.empty()
            : replica.getState().findResultToken(response.getNextOffset());
    stream.send(
        token.isEmpty()
            ? response
            : response.toBuilder().setResultToken(token.getAsLong()).build());
  }

  @Override
  public void close(Status status) {
    stream.close(status);
  }
}
