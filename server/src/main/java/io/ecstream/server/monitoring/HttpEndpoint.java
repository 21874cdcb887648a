package io.ecstream.server.monitoring;

import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Future;

/** Answers GET requests for one path. */
public interface HttpEndpoint {
  /** An HTTP response with a UTF-8 body. */
  record Response(HttpResponseStatus status, String contentType, String body) {
    static Response ofText(HttpResponseStatus status, String line) {
      return new Response(status, "text/plain; charset=utf-8", line + "\n");
    }
  }

  /** Runs on {@code eventLoop}, so it must not block. The future must succeed in bounded time. */
  Future<Response> createResponse(EventExecutor eventLoop);
}
