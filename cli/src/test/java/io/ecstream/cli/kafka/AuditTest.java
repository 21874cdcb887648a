package io.ecstream.cli.kafka;

import static io.ecstream.cli.CommandResult.runSuccessfully;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;

/** The audit of docs/reference/kafka.md. It needs a cluster whose results start at offset 0. */
class AuditTest extends KafkaFixture {
  @Test
  void verifiesEveryPredictionOfATopicWithoutLabelledResults() throws Exception {
    String config = cluster.getConfigOption();
    String labelledTopic = inputTopic + "-labelled";
    createTopic(labelledTopic);
    producer.send(new ProducerRecord<>(inputTopic, 0, "kiel", null)).get();
    producer.send(new ProducerRecord<>(inputTopic, 1, "kiel", "invalid")).get();
    for (int round = 0; round < 2; round++) {
      for (int id = 10 * round; id < 10 * round + 10; id++) {
        String fields =
            "\"event_id\": \"S,%d\", \"X\": %s, \"y\": %s"
                .formatted(id, 1.125 + id, id % 3 == 0 ? null : "\"7e-1\"");
        producer
            .send(new ProducerRecord<>(inputTopic, id % 3, "=depot " + id % 3, "{" + fields + "}"))
            .get();
        String labelled =
            "{\"stream\": \"kiel\", \"label\": %d, \"sample_weight\": 2, %s}"
                .formatted(id % 2, fields);
        producer.send(new ProducerRecord<>(labelledTopic, id % 2, null, labelled)).get();
      }
      runSuccessfully(listArguments("import", labelledTopic, "--until-end"));
      runSuccessfully(listImportArguments("--until-end", "--skip-invalid"));
    }
    sendEvent(2, 99); // The import has not committed it.
    runSuccessfully(listArguments("export", outputTopic, "--unlabelled-only", "--count=40"));
    Path results = directory.resolve("results.csv");
    for (String count : List.of("--count=15", "--count=40")) {
      runSuccessfully("consume", config, "--output-directory", directory.resolve("results"), count);
    }
    String concatenation = "awk 'NR == 1 || FNR > 1' $(ls -v results/*.csv) > results.csv";
    assertThat(
            new ProcessBuilder("sh", "-c", concatenation)
                .directory(directory.toFile())
                .start()
                .waitFor())
        .isZero();

    Path audit = directory.resolve("audit");
    assertThat(
            runSuccessfully(listArguments("events", inputTopic, "--output-directory=" + audit))
                .errors())
        .contains("20 events written; 2 tombstones and invalid records skipped");
    runSuccessfully(listArguments("events", labelledTopic, "--output-directory=" + audit));
    Path job =
        Files.writeString(
            directory.resolve("first.yaml"),
            runSuccessfully("job", "show", config, "--epoch=0").output());
    List<Object> arguments = new ArrayList<>(List.of("replay", "--job", job, "--results", results));
    try (Stream<Path> files = Files.list(audit)) {
      files.sorted().forEach(file -> arguments.add("--input=" + file));
    }
    runSuccessfully(arguments.toArray());

    String archive = Files.readString(results);
    assertThat(readValues(listPartitions(outputTopic)))
        .hasSize(20)
        .allSatisfy(
            result -> {
              assertThat(result.get("model_version").asLong()).isPositive();
              assertThat(archive)
                  .contains("%s,,%s".formatted(result.get("event_id"), result.get("probability")));
            });
  }
}
