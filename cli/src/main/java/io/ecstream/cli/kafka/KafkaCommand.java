package io.ecstream.cli.kafka;

import io.ecstream.kafka.importer.StartPosition;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** {@code ecstream kafka}. */
@Command(
    name = "kafka",
    description = "Import events from Kafka, export results and join late labels, exactly once.",
    subcommands = {
      ImportCommand.class,
      ExportCommand.class,
      JoinCommand.class,
      EventsCommand.class
    },
    synopsisSubcommandLabel = "COMMAND")
public final class KafkaCommand {
  @Spec private CommandSpec spec;

  @Command(
      name = "offsets",
      description = "Print the next offset of an import in each partition, as --from takes them.")
  void printOffsets(@Mixin ImportQuery query) throws IOException, InterruptedException {
    query.runWithCursors(
        (_, _, cursors) ->
            spec.commandLine()
                .getOut()
                .println(StartPosition.formatOffsets(cursors.fetchNextOffsets())));
  }
}
