package io.ecstream.cli.kafka;

import io.ecstream.cli.ConfigOption;
import io.ecstream.cli.ProgressReporter;
import io.ecstream.config.ClusterConfig;
import io.ecstream.kafka.KafkaClients;
import io.ecstream.kafka.export.ExportOptions;
import io.ecstream.kafka.export.KafkaExporter;
import io.ecstream.launcher.ClientConfigs;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code ecstream kafka export}. */
@Command(
    name = "export",
    description = {
      "Write results to a topic as JSON records, in transactions.",
      "Killed and run again, it continues with no gap or repeat for read_committed consumers.",
      "Several processes share the streams, and take over those of one that fails."
    })
final class ExportCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private ConfigOption configOption;
  @Mixin private KafkaOptions kafkaOptions;
  @Mixin private MonitoringOption monitoringOption;

  @Option(
      names = "--subscription",
      paramLabel = "NAME",
      description =
          "The subscription to read and advance. Default: export:TOPIC, which the first start creates.")
  private @Nullable String subscription;

  @Option(
      names = "--unlabelled-only",
      description =
          "Omit the results of labelled events. The first start creates export:TOPIC with this option.")
  private boolean isUnlabelledOnly;

  @Mixin private ExportActionOptions actionOptions;
  @Mixin private UncleanElectionOption electionOption;

  @Override
  public Integer call() throws IOException, InterruptedException {
    ExportOptions options =
        new ExportOptions(
            kafkaOptions.topic,
            Objects.requireNonNullElse(
                subscription, ExportOptions.formatOwnSubscription(kafkaOptions.topic)),
            isUnlabelledOnly,
            electionOption.allowsUncleanElection,
            actionOptions.createAction());
    ClusterConfig config = configOption.readConfig();
    PrintWriter errors = spec.commandLine().getErr();
    PrometheusMeterRegistry registry =
        MonitoringOption.createRegistry("export", kafkaOptions.topic);
    AtomicReference<KafkaExporter> current = new AtomicReference<>();
    try (var _ = kafkaOptions;
        ProgressReporter progress = new ProgressReporter(errors, "results exported");
        var _ =
            monitoringOption.startMonitor(
                registry, () -> Objects.requireNonNull(current.get()).fetchProgress())) {
      KafkaClients kafka = kafkaOptions.createClients();
      ReportingListener listener = new ReportingListener(progress, errors, registry);
      kafkaOptions.runConnector(
          errors,
          () -> {
            try (KafkaExporter exporter =
                new KafkaExporter(
                    kafka,
                    ClientConfigs.create(config),
                    () -> ClientConfigs.createAdmin(config),
                    options,
                    listener)) {
              current.set(exporter);
              exporter.runAction();
            }
          });
      switch (options.action()) {
        case ExportOptions.Export _, ExportOptions.Reconcile _ -> progress.printSummary();
        case ExportOptions.Migrate _, ExportOptions.Move _ ->
            errors.printf(
                "subscription '%s' is bound to topic '%s'; start the export with --subscription %1$s%n",
                options.subscription(), options.topic());
      }
    }
    return 0;
  }
}
