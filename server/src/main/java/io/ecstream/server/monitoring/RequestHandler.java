package io.ecstream.server.monitoring;

import io.ecstream.config.TargetHeader;
import io.ecstream.config.certificates.Identity;
import io.ecstream.server.monitoring.HttpEndpoint.Response;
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
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Future;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;

/**
 * Routes the requests of one HTTP connection. A request that arrives while the previous response is
 * unsent closes the connection, which keeps responses in order and their memory bounded.
 *
 * <p>A TLS client without a certificate, or with that of a removed node, is anonymous. It gets one
 * response, which reveals at most whether the node is healthy.
 */
@SuppressWarnings("FutureReturnValueIgnored")
final class RequestHandler extends SimpleChannelInboundHandler<HttpObject> {
  private static final List<String> PROBE_PATHS = List.of("/health", "/live");

  /** From the end of its handshake, so that a slow request cannot hold a connection. */
  private static final int ANONYMOUS_TIMEOUT_SECONDS = 10;

  private final Map<String, HttpEndpoint> endpoints;
  private final AccessPolicy policy;
  private boolean isResponsePending;

  RequestHandler(Map<String, HttpEndpoint> endpoints, AccessPolicy policy) {
    this.policy = policy;
    this.endpoints = endpoints;
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event == SslHandshakeCompletionEvent.SUCCESS && isAnonymous(context)) {
      Future<?> timer =
          context
              .executor()
              .schedule(() -> context.close(), ANONYMOUS_TIMEOUT_SECONDS, TimeUnit.SECONDS);
      context.channel().closeFuture().addListener(closed -> timer.cancel(false));
    }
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
      boolean isAnonymous = isAnonymous(context);
      Future<Response> response = routeRequest(request, isAnonymous, context.executor());
      response.addListener(completed -> writeResponse(context, response.getNow(), isAnonymous));
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    context.close();
  }

  private boolean isAnonymous(ChannelHandlerContext context) {
    SslHandler tls = context.pipeline().get(SslHandler.class);
    return tls != null
        && Identity.fromSession(tls.engine().getSession()).filter(policy::admitsIdentity).isEmpty();
  }

  private Future<Response> routeRequest(
      HttpRequest request, boolean isAnonymous, EventExecutor eventLoop) {
    String path = new QueryStringDecoder(request.uri()).rawPath();
    if (isAnonymous && !PROBE_PATHS.contains(path)) {
      return eventLoop.newSucceededFuture(
          Response.ofText(
              HttpResponseStatus.FORBIDDEN,
              "every path except "
                  + String.join(" and ", PROBE_PATHS)
                  + " requires a client certificate, and not a limited one or that of a removed node"));
    }
    String target = request.headers().get(TargetHeader.NAME);
    if (target != null && !target.equals(policy.target())) {
      return eventLoop.newSucceededFuture(
          Response.ofText(
              HttpResponseStatus.MISDIRECTED_REQUEST,
              "the header " + TargetHeader.NAME + " names another cluster or node"));
    }
    HttpEndpoint endpoint = endpoints.get(path);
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

  /** The body of a 503 can name other nodes and their errors. */
  private static Response removeCause(Response response) {
    return response.status().equals(HttpResponseStatus.SERVICE_UNAVAILABLE)
        ? Response.ofText(response.status(), "unhealthy")
        : response;
  }

  private void writeResponse(
      ChannelHandlerContext context, Response fullResponse, boolean isAnonymous) {
    Response response = isAnonymous ? removeCause(fullResponse) : fullResponse;
    byte[] body = response.body().getBytes(StandardCharsets.UTF_8);
    FullHttpResponse message =
        new DefaultFullHttpResponse(
            HttpVersion.HTTP_1_1, response.status(), Unpooled.wrappedBuffer(body));
    message
        .headers()
        .set(HttpHeaderNames.CONTENT_TYPE, response.contentType())
        .setInt(HttpHeaderNames.CONTENT_LENGTH, body.length);
    // HttpServerKeepAliveHandler then closes the connection.
    HttpUtil.setKeepAlive(message, !isAnonymous);
    context.writeAndFlush(message).addListener(written -> isResponsePending = false);
  }
}
