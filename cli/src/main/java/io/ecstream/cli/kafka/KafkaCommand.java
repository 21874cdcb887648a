package io.ecstream.cli.kafka;

import io.ecstream.cli.ConfigOption;
import io.ecstream.cli.ProgressReporter;
import io.ecstream.client.Producer;
import io.ecstream.client.ProducerInspector;
import io.ecstream.client.ProducerOptions;
import io.ecstream.kafka.ImportOptions;
import io.ecstream.kafka.KafkaClients;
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
    KafkaClients kafka = kafkaOptions.createClients();
    String id = producerId != null ? producerId : "kafka-" + kafkaOptions.topic;
    PrintWriter errors = spec.commandLine().getErr();
    List<JobDescription> jobs = fetchJobs(configOption);
    try (Producer producer =
            Producer.open(
                ClientConfigs.create(configOption.readConfig()),
                id,
                ProducerOptions.DEFAULTS.withJobEpoch(jobs.getLast().getJobEpoch()));
        ProgressReporter progress = new ProgressReporter(errors, "events acknowledged")) {
      ImportOptions options =
          new ImportOptions(
              kafkaOptions.topic,
              stopsAtEnd,
              recordOptions.skipsInvalid,
              recordOptions.skipsDeleted,
              recordOptions.createFormat(jobs),
              threadOption.getThreadCount());
      progress.setProblemSupplier(() -> producer.getStatus().problem());
      KafkaImporter.importTopic(kafka, producer, options, new PrintingListener(progress, errors));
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
