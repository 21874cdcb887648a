package io.ecstream.cli.kafka;

import io.ecstream.cli.ConfigOption;
import io.ecstream.kafka.ImportCursors;
import io.ecstream.kafka.StartPosition;
import io.ecstream.launcher.ClientConfigs;
import java.io.IOException;
import org.apache.kafka.clients.admin.Admin;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** {@code ecstream kafka}. */
@Command(
    name = "kafka",
    description = "Import events from Kafka, export results and join late labels, exactly once.",
    subcommands = {ImportCommand.class, ExportCommand.class, JoinCommand.class},
    synopsisSubcommandLabel = "COMMAND")
public final class KafkaCommand {
  @Spec private CommandSpec spec;

  @Command(
      name = "offsets",
      description = "Print the next offset of an import in each partition, as --from takes them.")
  void printOffsets(
      @Mixin ConfigOption configOption,
      @Mixin KafkaOptions kafkaOptions,
      @Mixin ProducerIdOption producerIdOption)
      throws IOException, InterruptedException {
    try (kafkaOptions;
        Admin admin = kafkaOptions.createClients().createAdmin();
        ImportCursors cursors =
            new ImportCursors(
                ClientConfigs.create(configOption.readConfig()),
                admin,
                kafkaOptions.topic,
                producerIdOption.getProducerId(kafkaOptions.topic))) {
      spec.commandLine().getOut().println(StartPosition.formatOffsets(cursors.fetchNextOffsets()));
    }
  }
}
