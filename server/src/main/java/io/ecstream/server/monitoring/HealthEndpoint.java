package io.ecstream.server.monitoring;

import io.ecstream.server.runtime.Role;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.Promise;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Answers with the outcome of a check on the role thread, or 503 if that does not respond. */
public final class HealthEndpoint implements HttpEndpoint {
  private static final int TIMEOUT_MILLIS = 1_000;
  private static final Response HEALTHY = Response.ofText(HttpResponseStatus.OK, "healthy");
  private static final Response LIVE = Response.ofText(HttpResponseStatus.OK, "live");
  private static final Response UNHEALTHY =
      Response.ofText(HttpResponseStatus.SERVICE_UNAVAILABLE, "unhealthy");
  private static final Response UNRESPONSIVE =
      Response.ofText(
          HttpResponseStatus.SERVICE_UNAVAILABLE,
          "unhealthy: the role thread did not respond within " + TIMEOUT_MILLIS + " ms");

  private final Executor roleExecutor;
  private final Supplier<Response> check;

  /**
   * Answers 200 if {@code role} is healthy. {@code failureCheck} describes a failure that the role
   * cannot see, which also gives 503.
   */
  public HealthEndpoint(Role role, Executor roleExecutor, Supplier<Optional<String>> failureCheck) {
    this(roleExecutor, () -> checkHealth(role, failureCheck));
  }

  private HealthEndpoint(Executor roleExecutor, Supplier<Response> check) {
    this.roleExecutor = roleExecutor;
    this.check = check;
  }

  /** Returns an endpoint that answers 200 while the role thread runs, whatever other nodes do. */
  public static HttpEndpoint createLivenessEndpoint(Executor roleExecutor) {
    return new HealthEndpoint(roleExecutor, () -> LIVE);
  }

  @Override
  public Future<Response> createResponse(EventExecutor eventLoop) {
    Promise<Response> response = eventLoop.newPromise();
    Future<?> timer =
        eventLoop.schedule(
            () -> response.trySuccess(UNRESPONSIVE), TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
    response.addListener(completed -> timer.cancel(false));
    roleExecutor.execute(() -> response.trySuccess(check.get()));
    return response;
  }

  private static Response checkHealth(Role role, Supplier<Optional<String>> failureCheck) {
    return failureCheck
        .get()
        .or(role::findFailure)
        .map(
            cause -> Response.ofText(HttpResponseStatus.SERVICE_UNAVAILABLE, "unhealthy: " + cause))
        .orElseGet(() -> role.isHealthy() ? HEALTHY : UNHEALTHY);
  }
}
