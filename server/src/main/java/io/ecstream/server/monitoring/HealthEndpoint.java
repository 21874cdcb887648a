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

/** Answers 200 if the role is healthy, and 503 if it is not or its thread does not respond. */
public final class HealthEndpoint implements Endpoint {
  private static final int TIMEOUT_MILLIS = 1_000;
  private static final Response HEALTHY = Response.ofText(HttpResponseStatus.OK, "healthy");
  private static final Response UNHEALTHY =
      Response.ofText(HttpResponseStatus.SERVICE_UNAVAILABLE, "unhealthy");
  private static final Response UNRESPONSIVE =
      Response.ofText(
          HttpResponseStatus.SERVICE_UNAVAILABLE,
          "unhealthy: the role thread did not respond within " + TIMEOUT_MILLIS + " ms");

  private final Role role;
  private final Executor roleExecutor;
  private final Supplier<Optional<String>> failureCheck;

  /** {@code failureCheck} describes a failure that the role cannot see, which also gives 503. */
  public HealthEndpoint(Role role, Executor roleExecutor, Supplier<Optional<String>> failureCheck) {
    this.failureCheck = failureCheck;
    this.role = role;
    this.roleExecutor = roleExecutor;
  }

  @Override
  public Future<Response> createResponse(EventExecutor eventLoop) {
    Promise<Response> response = eventLoop.newPromise();
    Future<?> timer =
        eventLoop.schedule(
            () -> response.trySuccess(UNRESPONSIVE), TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
    response.addListener(completed -> timer.cancel(false));
    roleExecutor.execute(() -> response.trySuccess(checkHealth()));
    return response;
  }

  private Response checkHealth() {
    return failureCheck
        .get()
        .or(role::findFailure)
        .map(
            cause -> Response.ofText(HttpResponseStatus.SERVICE_UNAVAILABLE, "unhealthy: " + cause))
        .orElseGet(() -> role.isHealthy() ? HEALTHY : UNHEALTHY);
  }
}
