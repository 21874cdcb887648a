package io.ecstream.server.monitoring;

import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Future;

/** Answers with every meter in the Prometheus text format. Gauges are read on the event loop. */
public final class MetricsEndpoint implements Endpoint {
  private static final String CONTENT_TYPE = "text/plain; version=0.0.4; charset=utf-8";

  private final PrometheusMeterRegistry registry;

  public MetricsEndpoint(PrometheusMeterRegistry registry) {
    this.registry = registry;
  }

  @Override
  public Future<Response> createResponse(EventExecutor eventLoop) {
    return eventLoop.newSucceededFuture(
        new Response(HttpResponseStatus.OK, CONTENT_TYPE, registry.scrape(CONTENT_TYPE)));
  }
}
