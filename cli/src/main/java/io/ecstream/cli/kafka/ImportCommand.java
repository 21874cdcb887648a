package io.ecstream.cli.kafka;

import io.ecstream.cli.ConfigOption;
import io.ecstream.cli.ProgressReporter;
import io.ecstream.client.ClientConfig;
import io.ecstream.config.ClusterConfigFile;
import io.ecstream.kafka.KafkaClients;
import io.ecstream.kafka.importer.ImportOptions;
import io.ecstream.kafka.importer.KafkaImporter;
import io.ecstream.kafka.importer.StartPosition;
import io.ecstream.launcher.ClientConfigs;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;
import picocli.CommandLine.TypeConversionException;

/** {@code ecstream kafka import}. */
@Command(
    name = "import",
    description = {
      "Send the JSON records of a topic as events.",
      "Killed and run again, it continues after the committed events. Several processes share the work."
    })
final class ImportCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private ConfigOption configOption;
  @Mixin private KafkaOptions kafkaOptions;
  @Mixin private ProducerIdOption producerIdOption;

  @Option(
      names = "--from",
      paramLabel = "START",
      converter = StartConverter.class,
      description =
          "Where an unused producer id starts: earliest (the default), latest, a time such as 2027-01-08T13:00:00Z, or the output of 'kafka offsets'.")
  private StartPosition start = StartPosition.EARLIEST;

  @Option(
      names = "--move-from",
      paramLabel = "FILE",
      description =
          "The configuration of the previous cluster. Stops its import permanently, and continues at its offsets.")
  private @Nullable Path previousConfig;

  @Option(names = "--until-end", description = "Exit after the records present at the start.")
  private boolean stopsAtEnd;

  @Mixin private RecordOptions recordOptions;
  @Mixin private UncleanElectionOption electionOption;
  @Mixin private ThreadOption threadOption;
  @Mixin private MonitoringOption monitoringOption;

  @Override
  public Integer call() throws IOException, InterruptedException {
    ImportOptions options =
        new ImportOptions(
            kafkaOptions.topic,
            producerIdOption.getProducerId(kafkaOptions.topic),
            start,
            readPreviousCluster(),
            recordOptions.deadLetterTopic,
            stopsAtEnd,
            recordOptions.skipsInvalidRecords(),
            recordOptions.skipsDeleted,
            electionOption.allowsUncleanElection,
            recordOptions::createFormat,
            threadOption.getImportThreadCount());
    PrintWriter errors = spec.commandLine().getErr();
    PrometheusMeterRegistry registry = MonitoringOption.createRegistry("import", options.topic());
    AtomicReference<KafkaImporter> current = new AtomicReference<>();
    try (var _ = kafkaOptions;
        ProgressReporter progress = new ProgressReporter(errors, "events acknowledged");
        var _ =
            monitoringOption.startMonitor(
                registry, () -> Objects.requireNonNull(current.get()).fetchProgress())) {
      KafkaClients kafka = kafkaOptions.createClients();
      ClientConfig cluster = ClientConfigs.create(configOption.readConfig());
      ReportingListener listener = new ReportingListener(progress, errors, registry);
      kafkaOptions.runConnector(
          errors,
          () -> {
            try (KafkaImporter importer = new KafkaImporter(kafka, cluster, options, listener)) {
              current.set(importer);
              progress.setProblemSupplier(importer::getProblem);
              importer.importTopic();
            }
          });
      progress.printSummary();
    }
    return 0;
  }

  private @Nullable ClientConfig readPreviousCluster() {
    if (previousConfig == null) {
      return null;
    }
    if (spec.commandLine().getParseResult().hasMatchedOption("--from")) {
      throw new ParameterException(spec.commandLine(), "--move-from sets the offsets; omit --from");
    }
    return ClientConfigs.create(ClusterConfigFile.read(ConfigOption.resolveFile(previousConfig)));
  }

  static final class StartConverter implements ITypeConverter<StartPosition> {
    @Override
    public StartPosition convert(String text) {
      try {
        return StartPosition.parseText(text);
      } catch (IllegalArgumentException e) {
        throw new TypeConversionException(e.getMessage());
      }
    }
  }
}
