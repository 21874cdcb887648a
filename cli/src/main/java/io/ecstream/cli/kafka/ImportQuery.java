package io.ecstream.cli.kafka;

import io.ecstream.cli.ConfigOption;
import io.ecstream.client.ClientConfig;
import io.ecstream.kafka.BrokerPoller;
import io.ecstream.kafka.KafkaClients;
import io.ecstream.kafka.importer.ImportCursors;
import io.ecstream.kafka.loss.TopicInspector;
import io.ecstream.launcher.ClientConfigs;
import java.io.IOException;
import org.apache.kafka.clients.admin.Admin;
import picocli.CommandLine.Mixin;

/** The mixin of the commands that read the stored offsets of an import. */
final class ImportQuery {
  interface Action {
    void runAction(KafkaClients kafka, ClientConfig cluster, ImportCursors cursors)
        throws IOException, InterruptedException;
  }

  @Mixin private ConfigOption configOption;
  @Mixin private KafkaOptions kafkaOptions;
  @Mixin private ProducerIdOption producerIdOption;

  String getTopic() {
    return kafkaOptions.topic;
  }

  void runWithCursors(Action action) throws IOException, InterruptedException {
    try (var _ = kafkaOptions) {
      KafkaClients kafka = kafkaOptions.createClients();
      ClientConfig cluster = ClientConfigs.create(configOption.readConfig());
      try (Admin admin = kafka.createAdmin();
          BrokerPoller poller = new BrokerPoller(kafka);
          ImportCursors cursors =
              new ImportCursors(
                  cluster,
                  TopicInspector.openVerified(admin, poller, getTopic()),
                  producerIdOption.getProducerId(getTopic()))) {
        action.runAction(kafka, cluster, cursors);
      }
    }
  }
}
