package io.ecstream.server.monitoring;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.module.SimpleModule;
import io.ecstream.server.monitoring.HttpEndpoint.Response;
import io.ecstream.server.status.ClusterStatus;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;

/** The web dashboard of a sink: static files, and the JSON status that the page polls. */
public final class Dashboard {
  private static final ObjectMapper MAPPER =
      new ObjectMapper()
          .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .registerModule(new SimpleModule().addSerializer(double.class, new FigureSerializer()));

  private static final List<String> SCRIPT_NAMES =
      List.of(
          "dashboard.js",
          "challengers.js",
          "charts.js",
          "delays.js",
          "findings.js",
          "model.js",
          "diagnosis.js",
          "elements.js",
          "formats.js",
          "nodes.js");

  /** Writes NaN, which JSON lacks, as null. */
  private static final class FigureSerializer extends JsonSerializer<Double> {
    @Override
    public void serialize(Double value, JsonGenerator generator, SerializerProvider provider)
        throws IOException {
      if (value.isNaN()) {
        generator.writeNull();
      } else {
        generator.writeNumber(value);
      }
    }
  }

  private Dashboard() {}

  /** Returns the endpoints by path. {@code status} is called on the HTTP thread. */
  public static Map<String, HttpEndpoint> createEndpoints(Supplier<ClusterStatus> status) {
    Map<String, HttpEndpoint> endpoints = new HashMap<>();
    endpoints.put("/", createFileEndpoint("dashboard.html", "text/html"));
    endpoints.put("/dashboard.css", createFileEndpoint("dashboard.css", "text/css"));
    SCRIPT_NAMES.forEach(
        name -> endpoints.put("/" + name, createFileEndpoint(name, "text/javascript")));
    endpoints.put("/status", eventLoop -> eventLoop.newSucceededFuture(formatStatus(status.get())));
    return endpoints;
  }

  private static Response formatStatus(ClusterStatus status) {
    try {
      return new Response(
          HttpResponseStatus.OK, "application/json", MAPPER.writeValueAsString(status));
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static HttpEndpoint createFileEndpoint(String name, String mediaType) {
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
