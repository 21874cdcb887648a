package io.ecstream.server.monitoring;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.Promise;

/**
 * Answers with every meter in the Prometheus text format, and with the outcome of a health check.
 * Gauges are read on the event loop.
 */
public final class MetricsEndpoint implements HttpEndpoint {
  private static final String CONTENT_TYPE = "text/plain; version=0.0.4; charset=utf-8";

  private final PrometheusMeterRegistry registry;
  private final HealthEndpoint healthEndpoint;
  private volatile boolean isHealthy;

  public MetricsEndpoint(PrometheusMeterRegistry registry, HealthEndpoint healthEndpoint) {
    this.registry = registry;
    this.healthEndpoint = healthEndpoint;
    Gauge.builder("ecstream.healthy", () -> isHealthy ? 1 : 0)
        .description("1 if /health succeeds")
        .register(registry);
  }

  @Override
  public Future<Response> createResponse(EventExecutor eventLoop) {
    Promise<Response> response = eventLoop.newPromise();
    Future<Response> health = healthEndpoint.createResponse(eventLoop);
    health.addListener(
        _ -> {
          isHealthy = health.getNow().status().equals(HttpResponseStatus.OK);
          response.setSuccess(
              new Response(HttpResponseStatus.OK, CONTENT_TYPE, registry.scrape(CONTENT_TYPE)));
        });
    return response;
  }
}
