package io.ecstream.server.monitoring;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import io.ecstream.server.monitoring.Endpoint.Response;
import io.ecstream.server.status.ClusterStatus;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;

/** The web dashboard of a sink: three static files, and the JSON status that the page polls. */
public final class Dashboard {
  private static final ObjectMapper MAPPER =
      new ObjectMapper().setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE);

  private Dashboard() {}

  /** Returns the endpoints by path. {@code status} is called on the HTTP thread. */
  public static Map<String, Endpoint> createEndpoints(Supplier<ClusterStatus> status) {
    return Map.of(
        "/", createFileEndpoint("dashboard.html", "text/html"),
        "/dashboard.css", createFileEndpoint("dashboard.css", "text/css"),
        "/dashboard.js", createFileEndpoint("dashboard.js", "text/javascript"),
        "/status", eventLoop -> eventLoop.newSucceededFuture(formatStatus(status.get())));
  }

  private static Response formatStatus(ClusterStatus status) {
    try {
      return new Response(
          HttpResponseStatus.OK, "application/json", MAPPER.writeValueAsString(status));
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Endpoint createFileEndpoint(String name, String mediaType) {
    try (InputStream file =
        Objects.requireNonNull(Dashboard.class.getResourceAsStream(name), name)) {
      Response response =
          new Response(
              HttpResponseStatus.OK,
              mediaType + "; charset=utf-8",
              new String(file.readAllBytes(), StandardCharsets.UTF_8));
      return eventLoop -> eventLoop.newSucceededFuture(response);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
