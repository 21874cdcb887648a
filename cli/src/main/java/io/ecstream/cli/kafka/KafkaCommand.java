package io.ecstream.cli.kafka;

import io.ecstream.cli.ConfigOption;
import io.ecstream.cli.ProgressReporter;
import io.ecstream.client.ProducerInspector;
import io.ecstream.kafka.ImportOptions;
import io.ecstream.kafka.KafkaImporter;
import io.ecstream.launcher.ClientConfigs;
import io.ecstream.protocol.v1.JobDescription;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code ecstream kafka}. */
@Command(
    name = "kafka",
    description = "Import events from Kafka, export results and join late labels, exactly once.",
    subcommands = {ExportCommand.class, JoinCommand.class},
    synopsisSubcommandLabel = "COMMAND")
public final class KafkaCommand {
  @Spec private CommandSpec spec;

  @Command(
      name = "import",
      description = {
        "Send the JSON records of a topic as events.",
        "Killed and run again, it continues after the committed events."
      })
  void importTopic(
      @Mixin ConfigOption configOption,
      @Mixin KafkaOptions kafkaOptions,
      @Option(
              names = "--producer-id",
              paramLabel = "ID",
              description = "Holds the partitions' offsets in the cluster. Default: kafka-TOPIC.")
          @Nullable String producerId,
      @Option(names = "--until-end", description = "Exit after the records present at the start.")
          boolean stopsAtEnd,
      @Mixin RecordOptions recordOptions,
      @Mixin ThreadOption threadOption)
      throws IOException, InterruptedException {
    ImportOptions options =
        new ImportOptions(
            kafkaOptions.topic,
            producerId != null ? producerId : "kafka-" + kafkaOptions.topic,
            stopsAtEnd,
            recordOptions.skipsInvalid,
            recordOptions.skipsDeleted,
            recordOptions::createFormat,
            threadOption.getThreadCount());
    PrintWriter errors = spec.commandLine().getErr();
    try (ProgressReporter progress = new ProgressReporter(errors, "events acknowledged")) {
      KafkaImporter.importTopic(
          kafkaOptions.createClients(),
          ClientConfigs.create(configOption.readConfig()),
          options,
          new PrintingListener(progress, errors),
          producer -> progress.setProblemSupplier(() -> producer.getStatus().problem()));
      progress.printSummary();
    }
  }

  static List<JobDescription> fetchJobs(ConfigOption configOption) throws InterruptedException {
    try (ProducerInspector inspector =
        new ProducerInspector(ClientConfigs.create(configOption.readConfig()))) {
      return inspector.fetchJobs();
    }
  }
}
