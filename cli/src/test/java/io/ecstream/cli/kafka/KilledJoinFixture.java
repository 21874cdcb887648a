package io.ecstream.cli.kafka;

import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.nio.file.Files;
import java.util.List;
import org.apache.kafka.clients.admin.TransactionListing;

/**
 * Kills a join whose output is on the second broker, and starts another. With another state
 * directory, the second process has other transactional ids.
 */
abstract class KilledJoinFixture extends SecondBrokerFixture {
  /** Returns the transactional ids of the join, which has written one uncommitted event. */
  List<String> killJoinBeforeCommit() throws Exception {
    // The kill must precede the commit.
    Files.writeString(
        propertiesFile, "commit.interval.ms=3000\ntransaction.timeout.ms=120000\n", APPEND);
    try (var _ = startJoin();
        var uncommitted = createConsumer("read_uncommitted")) {
      waitForCounter("partitions", 1);
      for (String topic : admin.listTopics().names().get()) {
        if (topic.startsWith(applicationId)) {
          moveTopic(topic, 1);
        }
      }
      moveTopic(labelledTopic, 2);
      sendScoredEvent(0, "kiel", 1, 0.5);
      sendLabel(0, null, 1, 1);
      await()
          .atMost(TIMEOUT)
          .until(
              () ->
                  uncommitted.endOffsets(listPartitions(labelledTopic)).values().stream()
                      .anyMatch(offset -> offset > 0));
    }
    // This call fails if the client still has the address of an earlier second broker.
    return await()
        .atMost(TIMEOUT)
        .ignoreExceptions()
        .until(() -> admin.listTransactions().all().get(), _ -> true)
        .stream()
        .map(TransactionListing::transactionalId)
        .filter(id -> id.startsWith(applicationId))
        .toList();
  }

  void assertEventIsJoinedOnce(String stateName, String... options) throws Exception {
    try (var join = startJoinWithState(stateName, "1h", options)) {
      waitForCounter("labelled_events", 1);
      waitForTransactionMarkers(listPartitions(labelledTopic));
      stopJoin(join);
    }

    // A hanging transaction blocks the read.
    await().untilAsserted(() -> assertThat(readValues(listPartitions(labelledTopic))).hasSize(1));
  }
}
