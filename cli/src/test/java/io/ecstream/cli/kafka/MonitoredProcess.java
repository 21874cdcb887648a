package io.ecstream.cli.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.ecstream.cli.JavaProcess;
import io.ecstream.server.transport.LoopbackPorts;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.awaitility.core.ConditionTimeoutException;

/** A connector with {@code --http-address}. */
record MonitoredProcess(JavaProcess process, String address, Path logFile)
    implements AutoCloseable {
  private static final HttpClient CLIENT = HttpClient.newHttpClient();

  static MonitoredProcess startCommand(Object[] arguments) throws IOException {
    String address = LoopbackPorts.allocateAddress();
    Path logFile = Files.createTempFile(KafkaFixture.directory, "connector", ".log");
    Stream<Object> option = Stream.of("--http-address=" + address);
    return new MonitoredProcess(
        JavaProcess.startCommand(logFile, Stream.concat(Stream.of(arguments), option).toArray()),
        address,
        logFile);
  }

  /** Replaces the address of the shared broker in {@code arguments}. */
  static MonitoredProcess startConnector(KafkaBroker ownBroker, Object[] arguments)
      throws IOException {
    return startCommand(replaceBroker(ownBroker, arguments));
  }

  static Object[] replaceBroker(KafkaBroker ownBroker, Object[] arguments) {
    return Stream.of(arguments)
        .map(
            argument ->
                argument.toString().replace(KafkaFixture.broker.address(), ownBroker.address()))
        .toArray();
  }

  HttpResponse<String> fetchPath(String path) throws IOException, InterruptedException {
    return CLIENT.send(
        HttpRequest.newBuilder(URI.create("http://" + address + path)).build(),
        HttpResponse.BodyHandlers.ofString());
  }

  /** {@code name} has no prefix. */
  double fetchMetric(String name) throws IOException, InterruptedException {
    String line =
        fetchPath("/metrics")
            .body()
            .lines()
            .filter(candidate -> candidate.startsWith("ecstream_kafka_" + name + "{"))
            .findAny()
            .orElseThrow();
    return Double.parseDouble(line.substring(line.lastIndexOf(' ')));
  }

  /** {@code name} has no prefix, and {@code valuePattern} is a regular expression. */
  void waitForMetric(String name, String valuePattern) throws IOException {
    String pattern = "(?m)^ecstream_kafka_%s\\{.*} (%s)\\.0$".formatted(name, valuePattern);
    try {
      await()
          .atMost(KafkaFixture.TIMEOUT)
          .ignoreExceptionsInstanceOf(IOException.class)
          .untilAsserted(() -> assertThat(fetchPath("/metrics").body()).containsPattern(pattern));
    } catch (ConditionTimeoutException e) {
      throw new AssertionError(
          "metric '%s' of %s does not match '%s'; the log is:%n%s"
              .formatted(name, process.process(), valuePattern, Files.readString(logFile)),
          e);
    }
  }

  @Override
  public void close() {
    process.close();
  }
}
