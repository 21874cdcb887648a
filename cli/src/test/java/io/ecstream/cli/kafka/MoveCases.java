package io.ecstream.cli.kafka;

import static io.ecstream.cli.CommandResult.runSuccessfully;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.ecstream.cli.JavaProcess;
import io.ecstream.cli.SmallCluster;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The steps of docs/kafka.md that move the Kafka path to a new cluster. */
abstract class MoveCases extends KafkaFixture {
  private static final String SUBSCRIPTION_OPTION = "--subscription=moved";

  @RegisterExtension final SmallCluster newCluster = new SmallCluster();

  @Test
  void movesToANewClusterWithAPredictionForEveryEvent() throws Exception {
    Path log = directory.resolve("move.log");
    EventLoad load = new EventLoad(this);
    try (load;
        var oldImport = JavaProcess.startCommand(log, listImportArguments());
        var _ = JavaProcess.startCommand(log, listExportArguments())) {
      await().atMost(TIMEOUT).until(() -> cluster.getPosition(outputTopic) > firstOffset + 1000);
      runSuccessfully("subscription", "create", newCluster.getConfigOption(), "moved");
      runSuccessfully(listNewArguments("export", outputTopic, SUBSCRIPTION_OPTION, "--reconcile"));
      try (var _ =
          JavaProcess.startCommand(
              log, listNewArguments("export", outputTopic, SUBSCRIPTION_OPTION))) {
        String offsets = runSuccessfully(listArguments("offsets", inputTopic)).output().strip();
        long earlierCount =
            Stream.of(offsets.split(","))
                .mapToLong(entry -> Long.parseLong(entry.substring(2)))
                .sum();
        try (var _ =
            JavaProcess.startCommand(
                log, listNewArguments("import", inputTopic, "--from=" + offsets))) {
          await().atMost(TIMEOUT).until(() -> newCluster.getPosition("moved") > 0);
          oldImport.close();
          long stoppedCount = load.getRecordCount();
          await().atMost(TIMEOUT).until(() -> load.getRecordCount() > stoppedCount + 1000);
          load.close();
          await()
              .atMost(TIMEOUT)
              .until(() -> newCluster.getPosition("moved") == load.getRecordCount() - earlierCount);
          await()
              .atMost(TIMEOUT)
              .until(() -> cluster.getPosition(outputTopic) == cluster.countEvents());
        }
      }
    }

    List<JsonNode> results = readValues(listPartitions(outputTopic));
    assertThat(listEventIds(results).stream().distinct().sorted().toList())
        .isEqualTo(LongStream.range(0, load.getRecordCount()).boxed().toList());
    assertThat((long) results.size())
        .isEqualTo(cluster.countEvents() - firstOffset + newCluster.countEvents());
  }

  private Object[] listNewArguments(String command, String topic, String... options) {
    return Stream.of(listArguments(command, topic, options))
        .map(
            argument ->
                argument.equals(cluster.getConfigOption())
                    ? newCluster.getConfigOption()
                    : argument)
        .toArray();
  }
}
