package io.ecstream.cli;

import io.ecstream.cli.bench.BenchCommand;
import io.ecstream.cli.bench.ChaosCommand;
import io.ecstream.cli.bench.DemoCommand;
import io.ecstream.cli.cluster.ClusterCommand;
import io.ecstream.cli.cluster.CreateCachesCommand;
import io.ecstream.cli.cluster.NodeCommand;
import io.ecstream.cli.consume.ConsumeCommand;
import io.ecstream.cli.job.JobCommand;
import io.ecstream.cli.kafka.KafkaCommand;
import io.ecstream.cli.model.ModelCommand;
import io.ecstream.cli.produce.ProduceCommand;
import io.ecstream.cli.producer.ProducerCommand;
import io.ecstream.cli.replay.ReplayCommand;
import io.ecstream.cli.run.RunCommand;
import io.ecstream.cli.subscription.SubscriptionCommand;
import io.ecstream.config.DnsCache;
import io.ecstream.launcher.CodeParameters;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.IVersionProvider;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/**
 * The {@code ecstream} command. A subcommand reports a failure by throwing an exception whose
 * message is meant for the user; see {@link FailureReporter}. Subcommands inherit {@code --help}.
 */
@Command(
    name = "ecstream",
    description = "Erasure-coded stream processor for online machine learning.",
    versionProvider = Main.VersionProvider.class,
    synopsisSubcommandLabel = "COMMAND")
public final class Main {
  /** In the order of the help text. */
  private static final List<Class<?>> SUBCOMMANDS =
      List.of(
          DemoCommand.class,
          RunCommand.class,
          JobCommand.class,
          ClusterCommand.class,
          NodeCommand.class,
          CreateCachesCommand.class,
          ProduceCommand.class,
          ConsumeCommand.class,
          SubscriptionCommand.class,
          ProducerCommand.class,
          ModelCommand.class,
          ReplayCommand.class,
          BenchCommand.class,
          KafkaCommand.class,
          ChaosCommand.class);

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Print this help and exit.")
  boolean isHelpRequested;

  @Option(names = "--version", versionHelp = true, description = "Print the version and exit.")
  boolean isVersionRequested;

  @Option(
      names = "--stack-trace",
      scope = ScopeType.INHERIT,
      description = "Print the stack trace of a failure.")
  boolean printsStackTrace;

  public static void main(String[] arguments) {
    MemoryFailure.installHandler();
    DnsCache.limitTimeToLive();
    CompletableFuture<Void> preloading = ClientPreloader.startPreloading(List.of(arguments));
    CommandLine commandLine = createCommandLine(selectSubcommands(List.of(arguments)));
    preloading.join();
    System.exit(commandLine.execute(arguments));
  }

  /** Returns the parser with every subcommand and the error handling. */
  public static CommandLine createCommandLine() {
    return createCommandLine(SUBCOMMANDS);
  }

  /** Omits the subcommands that {@code arguments} cannot reach, because each takes time to load. */
  private static List<Class<?>> selectSubcommands(List<String> arguments) {
    if (arguments.equals(List.of("--version"))) {
      return List.of();
    }
    for (Class<?> subcommand : SUBCOMMANDS) {
      if (arguments.indexOf(subcommand.getAnnotation(Command.class).name()) == 0) {
        return List.of(subcommand);
      }
    }
    return SUBCOMMANDS;
  }

  private static CommandLine createCommandLine(List<Class<?>> subcommands) {
    Main root = new Main();
    FailureReporter reporter = new FailureReporter(() -> root.printsStackTrace);
    CommandLine commandLine = new CommandLine(root);
    subcommands.forEach(commandLine::addSubcommand);
    return commandLine
        .registerConverter(CodeParameters.class, Main::parseCode)
        .registerConverter(double.class, NumberConverters::parseDouble)
        .registerConverter(Double.class, NumberConverters::parseDouble)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setExpandAtFiles(false)
        .setUsageHelpWidth(100)
        .setParameterExceptionHandler(reporter)
        .setExecutionExceptionHandler(reporter);
  }

  private static CodeParameters parseCode(String text) {
    try {
      return CodeParameters.parse(text);
    } catch (IllegalArgumentException e) {
      throw new CommandLine.TypeConversionException(e.getMessage());
    }
  }

  static final class VersionProvider implements IVersionProvider {
    @Override
    public String[] getVersion() {
      return new String[] {"ecstream " + Main.class.getPackage().getImplementationVersion()};
    }
  }
}
