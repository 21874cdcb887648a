package io.ecstream.cli.produce;

import io.ecstream.cli.ConfigOption;
import io.ecstream.cli.csv.CsvOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "produce",
    description = {
      "Send the events of a CSV, exactly once.",
      "Retries refusals and failovers, and exits 0 once every event is acknowledged. Run again on"
          + " the same path or content, it resumes after the committed events, and fails if one of them has changed. It refuses a row whose stream and event_id another input has."
    })
public final class ProduceCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private ConfigOption configOption;
  @Mixin private CsvOptions csvOptions;
  @Mixin private SendOptions sendOptions;

  @Option(names = "--rate", paramLabel = "N", description = "Events per second. Default: no limit.")
  private double eventsPerSecond = Double.POSITIVE_INFINITY;

  @Option(
      names = "--producer-id",
      paramLabel = "ID",
      description =
          "The name of this input in the cluster. Default: the one that sent its path or first event, or a new one. With this option, the input is not compared with other inputs.")
  private @Nullable String producerId;

  @Parameters(
      paramLabel = "INPUT",
      description = "A CSV, plain or compressed; - is standard input.")
  private Path inputFile;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (!(eventsPerSecond > 0)) {
      throw new ParameterException(
          spec.commandLine(), "--rate must be positive, found " + eventsPerSecond);
    }
    new CsvSender(
            configOption.readConfig(),
            csvOptions,
            sendOptions,
            eventsPerSecond,
            spec.commandLine().getErr())
        .sendFile(inputFile, producerId);
    return 0;
  }
}
