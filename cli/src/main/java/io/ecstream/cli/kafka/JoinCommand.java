package io.ecstream.cli.kafka;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.ecstream.cli.ConfigOption;
import io.ecstream.cli.DurationConverter;
import io.ecstream.cli.NumberConverters;
import io.ecstream.client.ProducerInspector;
import io.ecstream.kafka.JobTracker;
import io.ecstream.kafka.join.JoinCounter;
import io.ecstream.kafka.join.JoinCounters;
import io.ecstream.kafka.join.JoinListener;
import io.ecstream.kafka.join.JoinOptions;
import io.ecstream.kafka.join.LabelJoin;
import io.ecstream.launcher.ClientConfigs;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code ecstream kafka join}. */
@Command(
    name = "join",
    description = {
      "Keep scored events for a window, and write each to --topic when its label arrives.",
      "An id names one event and one label. Repeated scans have a common label_id field.",
      "Killed and run again, it continues with no gap or repeat. Several processes share the work."
    })
final class JoinCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private ConfigOption configOption;
  @Mixin private KafkaOptions kafkaOptions;
  @Mixin private RecordOptions recordOptions;
  @Mixin private ThreadOption threadOption;
  @Mixin private MonitoringOption monitoringOption;
  @Mixin private UncleanElectionOption electionOption;

  @Option(
      names = "--events-topic",
      required = true,
      paramLabel = "NAME",
      description = "The topic that kafka import reads.")
  private String eventsTopic;

  @Option(
      names = "--results-topic",
      required = true,
      paramLabel = "NAME",
      description = "The topic that kafka export writes.")
  private String resultsTopic;

  @Option(
      names = "--labels-topic",
      required = true,
      paramLabel = "NAME",
      description = "JSON records with a label, and an event's id or a label_id.")
  private String labelsTopic;

  @Option(
      names = "--window",
      required = true,
      paramLabel = "DURATION",
      converter = DurationConverter.class,
      description = "How long an event waits for its label, such as 30s, 90m, 48h or 7d.")
  private Duration window;

  @Option(
      names = "--state-directory",
      required = true,
      paramLabel = "DIR",
      description =
          "This process's working copy of the state, which each start restores from Kafka.")
  private Path stateDirectory;

  @Option(
      names = "--share",
      paramLabel = "F",
      description = "The share of ids to keep, by their hash. Default: 1.")
  private double keptShare = 1;

  @Option(
      names = "--match-streams",
      description = "Each stream has its own ids, and each label has a stream field.")
  private boolean matchesStreams;

  @Option(
      names = "--ids-span-streams",
      description =
          "Give one label to the events that release 0.4.0 or 0.3.0 stored with one id in several streams.")
  private boolean idsSpanStreams;

  @Option(
      names = "--partitions",
      converter = NumberConverters.PartitionCount.class,
      paramLabel = "N",
      description = "The partitions of the state, fixed at the first start. Default: 8.")
  private int partitionCount = 8;

  @Option(
      names = "--application-id",
      paramLabel = "ID",
      description =
          "Names the consumer group and the internal topics. Default: ecstream-join-TOPIC.")
  private @Nullable String applicationId;

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (ProducerInspector inspector =
        new ProducerInspector(ClientConfigs.create(configOption.readConfig()))) {
      runJoin(inspector);
    }
    return 0;
  }

  private void runJoin(ProducerInspector inspector) throws IOException, InterruptedException {
    PrintWriter errors = spec.commandLine().getErr();
    JobTracker jobs =
        new JobTracker(
            inspector, recordOptions::createFormat, text -> errors.println("warning: " + text));
    JoinOptions options =
        new JoinOptions(
            new JoinOptions.Topics(eventsTopic, resultsTopic, labelsTopic, kafkaOptions.topic),
            window,
            keptShare,
            partitionCount,
            matchesStreams,
            idsSpanStreams,
            recordOptions.skipsInvalidRecords(),
            recordOptions.skipsDeleted,
            electionOption.allowsUncleanElection);
    LabelJoin join =
        new LabelJoin(
            kafkaOptions.createClients(),
            Objects.requireNonNullElse(applicationId, "ecstream-join-" + kafkaOptions.topic),
            stateDirectory,
            threadOption.getJoinThreadCount());
    PrometheusMeterRegistry registry = MonitoringOption.createRegistry("join", kafkaOptions.topic);
    registerCounters(registry, join.getCounters());
    JoinListener listener =
        new PrintingListener(
            spec.commandLine().getOut(),
            spec.commandLine().getErr(),
            MonitoringOption.registerInvalidRecords(registry));
    ConnectorMonitor.Probe probe =
        () -> {
          inspector.fetchLatestJob(); // The join reads no input without this answer.
          return join.fetchProgress();
        };
    try (var _ = kafkaOptions;
        var _ = monitoringOption.startMonitor(registry, probe)) {
      kafkaOptions.runConnector(
          errors, () -> join.joinLabels(jobs, options, recordOptions.deadLetterTopic, listener));
    }
  }

  /** They are gauges, because a partition takes its counts along to another process. */
  private static void registerCounters(MeterRegistry registry, JoinCounters counters) {
    Gauge.builder("ecstream.kafka.shards", () -> counters.getTotals().partitionCount())
        .description("The partitions of the join's state in this process")
        .register(registry);
    for (JoinCounter counter : JoinCounter.values()) {
      Gauge.builder(
              "ecstream.kafka.join." + counter.name().toLowerCase(Locale.ROOT),
              () -> counters.getTotals().counts().getOrDefault(counter, 0L))
          .description("A counter of the join, summed over the partitions of this process")
          .register(registry);
    }
  }

  private record PrintingListener(PrintWriter output, PrintWriter errors, Counter invalidRecords)
      implements JoinListener {
    @Override
    public void onInvalidRecord(String problem) {
      invalidRecords.increment();
      onSkip(problem);
    }

    @Override
    public void onCounters(JoinCounters.Totals totals) {
      ObjectNode line =
          JsonNodeFactory.instance.objectNode().put("partitions", totals.partitionCount());
      totals
          .counts()
          .forEach((counter, count) -> line.put(counter.name().toLowerCase(Locale.ROOT), count));
      output.println(line);
    }

    @Override
    public void onSkip(String problem) {
      errors.println("skipped: " + problem);
    }
  }
}
