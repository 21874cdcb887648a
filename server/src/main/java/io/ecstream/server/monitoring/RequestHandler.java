package io.ecstream.server.monitoring;

import io.ecstream.server.monitoring.Endpoint.Response;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Future;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.TreeSet;

/**
 * Routes the requests of one HTTP connection. A request that arrives while the previous response is
 * unsent closes the connection, which keeps responses in order and their memory bounded.
 */
@SuppressWarnings("FutureReturnValueIgnored")
final class RequestHandler extends SimpleChannelInboundHandler<HttpObject> {
  private final Map<String, Endpoint> endpoints;
  private boolean isResponsePending;

  RequestHandler(Map<String, Endpoint> endpoints) {
    this.endpoints = endpoints;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
    if (message.decoderResult().isFailure()) {
      context.close();
    } else if (message instanceof HttpRequest request) {
      if (isResponsePending) {
        context.close();
        return;
      }
      isResponsePending = true;
      Future<Response> response = routeRequest(request, context.executor());
      response.addListener(completed -> writeResponse(context, response.getNow()));
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    context.close();
  }

  private Future<Response> routeRequest(HttpRequest request, EventExecutor eventLoop) {
    Endpoint endpoint = endpoints.get(new QueryStringDecoder(request.uri()).rawPath());
    if (endpoint == null) {
      return eventLoop.newSucceededFuture(
          Response.ofText(
              HttpResponseStatus.NOT_FOUND,
              "unknown path; expected one of " + new TreeSet<>(endpoints.keySet())));
    }
    if (!request.method().equals(HttpMethod.GET) && !request.method().equals(HttpMethod.HEAD)) {
      return eventLoop.newSucceededFuture(
          Response.ofText(HttpResponseStatus.METHOD_NOT_ALLOWED, "expected method GET or HEAD"));
    }
    return endpoint.createResponse(eventLoop);
  }

  private void writeResponse(ChannelHandlerContext context, Response response) {
    byte[] body = response.body().getBytes(StandardCharsets.UTF_8);
    FullHttpResponse message =
        new DefaultFullHttpResponse(
            HttpVersion.HTTP_1_1, response.status(), Unpooled.wrappedBuffer(body));
    message
        .headers()
        .set(HttpHeaderNames.CONTENT_TYPE, response.contentType())
        .setInt(HttpHeaderNames.CONTENT_LENGTH, body.length);
    context.writeAndFlush(message).addListener(written -> isResponsePending = false);
  }
}
