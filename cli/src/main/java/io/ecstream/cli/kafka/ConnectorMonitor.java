package io.ecstream.cli.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.ecstream.kafka.Progress;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Serves {@code /health} and {@code /metrics} of a connector, from a probe that it repeats. */
final class ConnectorMonitor implements AutoCloseable {
  private static final Duration PROBE_INTERVAL = Duration.ofSeconds(1);
  private static final Duration MAX_SAMPLE_AGE = Duration.ofSeconds(10);
  private static final String METRICS_TYPE = "text/plain; version=0.0.4; charset=utf-8";
  private static final String TEXT_TYPE = "text/plain; charset=utf-8";

  /** Needs an answer from each system that the connector depends on. */
  interface Probe {
    Progress fetchProgress() throws InterruptedException;
  }

  private record Sample(Progress progress, long nanos) {}

  private final PrometheusMeterRegistry registry;
  private final HttpServer server;
  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
  private volatile @Nullable Sample lastSample;

  /** Starts the server and the probes. */
  ConnectorMonitor(InetSocketAddress address, PrometheusMeterRegistry registry, Probe probe)
      throws IOException {
    this.registry = registry;
    this.server = HttpServer.create(address, 0);
    Gauge.builder("ecstream.kafka.healthy", () -> findProgress().isPresent() ? 1 : 0)
        .description("1 if /health answers 200")
        .register(registry);
    registerGauge("lag.records", "Input offsets that no process has committed", Progress::getLag);
    registerGauge("position.records", "The sum of the committed input offsets", Progress::position);
    server.createContext("/", this::answerRequest);
    server.setExecutor(executor);
    server.start();
    executor.execute(() -> repeatProbe(probe));
  }

  @Override
  public void close() {
    server.stop(0);
    executor.shutdownNow();
  }

  private void registerGauge(String name, String description, ToLongFunction<Progress> getValue) {
    Gauge.builder(
            "ecstream.kafka." + name,
            () ->
                findProgress()
                    .map(progress -> (double) getValue.applyAsLong(progress))
                    .orElse(Double.NaN))
        .description(description)
        .register(registry);
  }

  private Optional<Progress> findProgress() {
    return Optional.ofNullable(lastSample)
        .filter(sample -> System.nanoTime() - sample.nanos < MAX_SAMPLE_AGE.toNanos())
        .map(Sample::progress);
  }

  private void repeatProbe(Probe probe) {
    try {
      while (true) {
        try {
          lastSample = new Sample(probe.fetchProgress(), System.nanoTime());
        } catch (RuntimeException _) {
          // The last sample expires. The connector itself reports the cause.
        }
        Thread.sleep(PROBE_INTERVAL);
      }
    } catch (InterruptedException _) {
      // The monitor is closed.
    }
  }

  private void answerRequest(HttpExchange exchange) throws IOException {
    try (exchange) {
      switch (exchange.getRequestURI().getPath()) {
        case "/metrics" ->
            sendResponse(
                exchange, HttpURLConnection.HTTP_OK, METRICS_TYPE, registry.scrape(METRICS_TYPE));
        case "/health" -> {
          if (findProgress().isPresent()) {
            sendResponse(exchange, HttpURLConnection.HTTP_OK, TEXT_TYPE, "healthy\n");
          } else {
            sendResponse(
                exchange,
                HttpURLConnection.HTTP_UNAVAILABLE,
                TEXT_TYPE,
                "unhealthy: the connector is starting, or Kafka or the cluster does not answer\n");
          }
        }
        default ->
            sendResponse(
                exchange,
                HttpURLConnection.HTTP_NOT_FOUND,
                TEXT_TYPE,
                "unknown path; expected /health or /metrics\n");
      }
    }
  }

  private static void sendResponse(HttpExchange exchange, int status, String type, String text)
      throws IOException {
    exchange.getResponseHeaders().set("Content-Type", type);
    if (exchange.getRequestMethod().equals("HEAD")) {
      exchange.sendResponseHeaders(status, -1);
    } else {
      byte[] body = text.getBytes(UTF_8);
      exchange.sendResponseHeaders(status, body.length);
      exchange.getResponseBody().write(body);
    }
  }
}
