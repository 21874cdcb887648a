import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The sums of some connectors' metrics. A name lacks "ecstream_kafka_", and starts with the value
 * of its stage label if it has one.
 */
record ConnectorMetrics(Map<String, Double> values) {
  private static final int TIMEOUT_SECONDS = 300;
  private static final Pattern LINE =
      Pattern.compile("(?m)^ecstream_kafka_(\\w+)\\{(?:[^}]*stage=\"(\\w+)\")?[^}]*} (\\S+)$");

  /** Omits a connector that does not answer. */
  static ConnectorMetrics fetchMetrics(List<String> addresses) {
    Map<String, Double> values = new HashMap<>();
    for (String address : addresses) {
      try (InputStream body = URI.create("http://" + address + "/metrics").toURL().openStream()) {
        Matcher line = LINE.matcher(new String(body.readAllBytes(), UTF_8));
        while (line.find()) {
          String name = (line.group(2) == null ? "" : line.group(2) + "_") + line.group(1);
          values.merge(name, Double.parseDouble(line.group(3)), Double::sum);
        }
      } catch (IOException _) {
        // It has not started yet, or was killed.
      }
    }
    return new ConnectorMetrics(values);
  }

  static void waitUntil(List<String> addresses, Predicate<ConnectorMetrics> condition)
      throws InterruptedException {
    Instant deadline = Instant.now().plusSeconds(TIMEOUT_SECONDS);
    while (!condition.test(fetchMetrics(addresses))) {
      if (Instant.now().isAfter(deadline)) {
        throw new IllegalStateException(addresses + " timed out with " + fetchMetrics(addresses));
      }
      Thread.sleep(KafkaLoad.POLL_INTERVAL);
    }
  }

  double getValue(String name) {
    return values.getOrDefault(name, 0.0);
  }

  /** Returns the mean ms of each stage since {@code earlier}, and the commits per second. */
  String formatStages(ConnectorMetrics earlier, int seconds, String... stages) {
    StringBuilder text = new StringBuilder();
    double count = 0;
    for (String stage : stages) {
      count = subtractValue(earlier, stage + "_stage_seconds_count");
      double millis = 1000 * subtractValue(earlier, stage + "_stage_seconds_sum") / count;
      text.append("%s %.1f ".formatted(stage, millis));
    }
    return text + "(%.0f/s)".formatted(count / seconds);
  }

  private double subtractValue(ConnectorMetrics earlier, String name) {
    return getValue(name) - earlier.getValue(name);
  }
}
