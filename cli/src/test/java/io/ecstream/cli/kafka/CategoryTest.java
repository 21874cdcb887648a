package io.ecstream.cli.kafka;

import static io.ecstream.cli.CommandResult.runSuccessfully;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.ecstream.cli.SmallCluster;
import io.ecstream.config.JobFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Records with a text column. */
class CategoryTest extends JoinFixture {
  @BeforeEach
  void addCategories() throws IOException {
    updateJob(
        """
        features: [{name: x}, {name: y, offset: 5, scale: 2}, {name: gate, categories: [A, 7]}]
        initial_model: {weights: [0, 0, 1, 2]}
        """);
  }

  @AfterEach
  void removeCategories() throws IOException {
    updateJob(JobFile.format(SmallCluster.JOB));
  }

  @Test
  void importsTheCategoryOfEachRecord() throws Exception {
    for (String gate : new String[] {"null", "'a'", "7", "'B'"}) {
      sendRecord(inputTopic, 0, "kiel", "{'event_id':1,'x':0,'y':5,'gate':%s}".formatted(gate));
    }
    runSuccessfully(listImportArguments("--until-end"));

    double[] margins =
        exportRemainingResults().stream()
            .mapToDouble(result -> result.get("probability").asDouble())
            .map(probability -> Math.log(probability / (1 - probability)))
            .toArray();
    double base = margins[0];
    assertThat(margins)
        .containsExactly(new double[] {base, base + 1, base + 2, base}, within(1e-9));
  }

  @Test
  void warnsOfUnknownCategories() throws Exception {
    for (int index = 0; index < 1000; index++) {
      sendRecord(inputTopic, 0, "kiel", "{'event_id':1,'x':0,'y':5,'gate':'B'}");
    }

    assertThat(runSuccessfully(listImportArguments("--until-end")).errors())
        .contains("100% of the last 1,000 values of 'gate' are none of the job's categories");
    assertThat(exportRemainingResults()).hasSize(1000);
  }

  @Test
  void joinsALabelWithTheTextOfItsEvent() throws Exception {
    sendRecord(inputTopic, 0, "kiel", "{'event_id':1,'x':null,'y':null,'gate':'A'}");
    sendResult("kiel", 1, 0.25);
    sendLabel(0, "kiel", 1, 1);

    try (var _ = startJoin()) {
      assertThat(waitForOutput(1)).containsExactly("1 none 1 0.25");
    }
    assertThat(readValues(listPartitions(labelledTopic)).getFirst().get("gate").asText())
        .isEqualTo("A");
  }

  @Test
  void importsAndJoinsHashedColumns() throws Exception {
    updateJob(JobFile.format(SmallCluster.JOB));
    updateJob(
        """
        features: [{name: x}, {name: y, offset: 5, scale: 2}, {name: stream, hashed: true},
          {name: dock, hashed: true}]
        optimizer: {type: adaptive}
        """);
    sendRecord(inputTopic, 0, "kiel", "{'event_id':1,'x':null,'y':null,'dock':'7'}");
    sendResult("kiel", 1, 0.25);
    sendLabel(0, "kiel", 1, 1);
    try (var _ = startJoin()) {
      assertThat(waitForOutput(1)).containsExactly("1 none 1 0.25");
    }
    assertThat(readValues(listPartitions(labelledTopic)).getFirst().get("dock").asText())
        .isEqualTo("7");

    sendRecord(inputTopic, 0, "kiel", "{'event_id':2,'label':1,'x':0,'y':5,'dock':'7'}");
    runSuccessfully(listImportArguments("--until-end"));
    for (String dock : new String[] {"null", "'B'", "'7'", "7", "7.0"}) {
      sendRecord(inputTopic, 0, "kiel", "{'event_id':3,'x':0,'y':5,'dock':%s}".formatted(dock));
    }
    sendRecord(inputTopic, 0, "ulm", "{'event_id':3,'x':0,'y':5,'dock':null}");
    runSuccessfully(listImportArguments("--until-end"));

    Path results = directory.resolve("hashed.csv");
    long endOffset = cluster.countEvents();
    runSuccessfully(
        "consume", cluster.getConfigOption(), "--output", results, "--count", endOffset);
    List<Double> probabilities =
        Files.readAllLines(results).stream()
            .skip(1)
            .map(line -> Double.valueOf(line.split(",", -1)[6]))
            .toList()
            .reversed()
            .subList(0, 6)
            .reversed();
    assertThat(probabilities.get(1))
        .isEqualTo(probabilities.get(0))
        .isGreaterThan(probabilities.get(5));
    assertThat(probabilities.subList(2, 5)).containsOnly(probabilities.get(2));
    assertThat(probabilities.get(2)).isGreaterThan(probabilities.get(0));
  }

  private void updateJob(String job) throws IOException {
    Path file = Files.writeString(directory.resolve("categories.yaml"), job);
    runSuccessfully("job", "update", cluster.getConfigOption(), file);
  }
}
