package io.ecstream.cli.producer;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.ecstream.cli.ConfigOption;
import io.ecstream.cli.ControlCharacters;
import io.ecstream.cli.StandardOutput;
import io.ecstream.client.AdminClient;
import io.ecstream.client.ClientConfig;
import io.ecstream.client.ClientException;
import io.ecstream.client.Producer;
import io.ecstream.launcher.ClientConfigs;
import io.ecstream.protocol.v1.ListProducersResponse;
import io.ecstream.protocol.v1.ProducerDescription;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code ecstream producer}. */
@Command(
    name = "producer",
    description = "List and delete producer ids.",
    synopsisSubcommandLabel = "COMMAND")
public final class ProducerCommand {
  @Spec private CommandSpec spec;

  @Command(name = "list", description = "Print each producer id and its committed sequence.")
  void listProducers(
      @Mixin ConfigOption configOption,
      @Option(
              names = "--prefix",
              paramLabel = "TEXT",
              defaultValue = "",
              description = "List only the ids that start with TEXT.")
          String prefix,
      @Option(names = "--json", description = "Print JSON.") boolean printsJson)
      throws IOException, InterruptedException {
    try (AdminClient admin = configOption.createAdminClient()) {
      ListProducersResponse response = admin.listProducers(prefix);
      StandardOutput.writeText(
          printsJson ? formatJson(response) : formatTable(response.getProducersList()));
      spec.commandLine()
          .getErr()
          .printf(
              Locale.ROOT,
              "Producer ids use %,d of %,d bytes.%n",
              response.getUsedBytes(),
              response.getMaxBytes());
    }
  }

  @Command(
      name = "delete",
      description = {
        "Delete producer ids with their committed sequences and cursors.",
        "Their events stay committed. An instance that still runs fails at its next request, and"
            + " opening a deleted id fails."
      })
  void deleteProducers(
      @Mixin ConfigOption configOption,
      @Option(
              names = "--prefix",
              paramLabel = "TEXT",
              description = "Delete every id that starts with TEXT.")
          @Nullable String prefix,
      @Option(
              names = "--allow-reuse",
              description =
                  "Let the ids, even ones deleted earlier, be opened again at sequence 0. Input"
                      + " that is then sent again is committed again.")
          boolean allowsReuse,
      @Parameters(paramLabel = "ID", arity = "0..*", description = "The producer ids.")
          @Nullable List<String> producerIds)
      throws InterruptedException {
    if ((prefix == null) == (producerIds == null) || "".equals(prefix)) {
      throw new ParameterException(
          spec.subcommands().get("delete"), "pass either producer ids or a nonempty --prefix");
    }
    try (AdminClient admin = configOption.createAdminClient()) {
      List<ProducerDescription> producers = new ArrayList<>();
      if (prefix != null) {
        producers.addAll(admin.listProducers(prefix).getProducersList());
      } else {
        for (String producerId : new LinkedHashSet<>(producerIds)) {
          producers.add(describeKnownProducer(admin, producerId));
        }
      }
      try {
        admin.deleteProducers(producers, allowsReuse);
      } catch (ClientException e) {
        deleteRunningProducers(
            admin, ClientConfigs.createAdmin(configOption.readConfig()), producers, allowsReuse);
      }
      spec.commandLine().getErr().println("Deleted producer ids: " + producers.size() + ".");
    }
  }

  /**
   * A deletion applies only at the sequence that it names, which a running instance keeps raising.
   * So each remaining id is first opened, which fences that instance.
   */
  private static void deleteRunningProducers(
      AdminClient admin,
      ClientConfig config,
      List<ProducerDescription> producers,
      boolean allowsReuse)
      throws InterruptedException {
    for (ProducerDescription producer : producers) {
      ProducerDescription current = admin.describeProducer(producer.getProducerId());
      if (current.getState() == ProducerDescription.State.STATE_EXISTING) {
        Producer.open(config, producer.getProducerId()).close();
        current = admin.describeProducer(producer.getProducerId());
      }
      if (current.getState() != ProducerDescription.State.STATE_UNUSED) {
        admin.deleteProducers(List.of(current), allowsReuse);
      }
    }
  }

  private static ProducerDescription describeKnownProducer(AdminClient admin, String producerId)
      throws InterruptedException {
    ProducerDescription producer = admin.describeProducer(producerId);
    if (producer.getState() == ProducerDescription.State.STATE_UNUSED) {
      throw new IllegalArgumentException(
          "producer id '%s' does not exist, so nothing was deleted; see 'ecstream producer list'"
              .formatted(producerId));
    }
    return producer;
  }

  private static String formatTable(List<ProducerDescription> producers) {
    int idWidth =
        producers.stream()
            .mapToInt(producer -> ControlCharacters.escapeText(producer.getProducerId()).length())
            .reduce(2, Math::max);
    String rowFormat = "%-" + idWidth + "s  %18s  %12s\n";
    StringBuilder table =
        new StringBuilder(rowFormat.formatted("ID", "COMMITTED_SEQUENCE", "CURSOR_BYTES"));
    for (ProducerDescription producer : producers) {
      table.append(
          rowFormat.formatted(
              ControlCharacters.escapeText(producer.getProducerId()),
              producer.getCommittedSequence(),
              producer.getCursorBytes()));
    }
    return table.toString();
  }

  private static String formatJson(ListProducersResponse response) {
    ObjectNode document =
        JsonNodeFactory.instance
            .objectNode()
            .put("used_bytes", response.getUsedBytes())
            .put("max_bytes", response.getMaxBytes())
            .put("deleted_count", response.getDeletedCount());
    ArrayNode entries = document.putArray("producers");
    for (ProducerDescription producer : response.getProducersList()) {
      entries
          .addObject()
          .put("id", producer.getProducerId())
          .put("committed_sequence", producer.getCommittedSequence())
          .put("cursor_bytes", producer.getCursorBytes());
    }
    return ControlCharacters.escapeJson(document.toPrettyString()) + "\n";
  }
}
