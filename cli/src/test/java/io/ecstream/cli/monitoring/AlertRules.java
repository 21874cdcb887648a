package io.ecstream.cli.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Evaluates deploy/alerts.yml with Prometheus's promtool. */
final class AlertRules {
  private static final Path RULE_FILE = Path.of("../deploy/alerts.yml").toAbsolutePath();

  private AlertRules() {}

  static Set<String> findMatches(String regex) throws IOException {
    return findMatches(regex, RULE_FILE);
  }

  static Set<String> findMatches(String regex, Path file) throws IOException {
    return Pattern.compile(regex)
        .matcher(Files.readString(file))
        .results()
        .map(MatchResult::group)
        .collect(Collectors.toSet());
  }

  /**
   * Asserts that exactly {@code expectedAlerts} fire after 70 minutes.
   *
   * @param valuesBySeries one value per minute, in promtool's notation
   */
  static void assertFiring(
      Path directory, Map<String, String> valuesBySeries, List<String> expectedAlerts)
      throws IOException, InterruptedException {
    var inputSeries =
        valuesBySeries.entrySet().stream()
            .map(entry -> Map.of("series", entry.getKey(), "values", entry.getValue()))
            .toList();
    var expectedSamples =
        expectedAlerts.stream()
            .map(
                name ->
                    Map.<String, Object>of(
                        "labels", "{alertname='Ecstream" + name + "'}", "value", 1))
            .toList();
    Map<String, Object> query =
        Map.of(
            "expr",
            "group by (alertname) (ALERTS{alertstate='firing'})",
            "eval_time",
            "70m",
            "exp_samples",
            expectedSamples);
    Map<String, Object> test =
        Map.of("interval", "1m", "input_series", inputSeries, "promql_expr_test", List.of(query));
    Path testFile = Files.createTempFile(directory, "alerts", ".json");
    new ObjectMapper()
        .writeValue(
            testFile.toFile(),
            Map.of("rule_files", List.of(RULE_FILE.toString()), "tests", List.of(test)));

    Process promtool =
        new ProcessBuilder(
                Executables.assumeInstalled("promtool").getPath(),
                "test",
                "rules",
                testFile.toString())
            .redirectErrorStream(true)
            .start();
    String output = new String(promtool.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(promtool.waitFor()).as(output).isZero();
  }
}
