package io.ecstream.cli.subscription;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.ecstream.cli.ConfigOption;
import io.ecstream.cli.ControlCharacters;
import io.ecstream.cli.StandardOutput;
import io.ecstream.client.AdminClient;
import io.ecstream.config.SubscriptionRequests;
import io.ecstream.launcher.ClientConfigs;
import io.ecstream.protocol.v1.CreateSubscriptionRequest;
import io.ecstream.protocol.v1.ListSubscriptionsResponse;
import io.ecstream.protocol.v1.Shard;
import io.ecstream.protocol.v1.Subscription;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code ecstream subscription}. */
@Command(
    name = "subscription",
    description = "List, create, divide and delete subscriptions.",
    synopsisSubcommandLabel = "COMMAND")
public final class SubscriptionCommand {
  private static final int MAX_PRINTED_FILTER_ENTRIES = 3;

  @Spec private CommandSpec spec;

  @Command(name = "list", description = "Print each subscription's position and lag.")
  void listSubscriptions(
      @Mixin ConfigOption configOption,
      @Option(names = "--json", description = "Print JSON.") boolean printsJson)
      throws IOException, InterruptedException {
    try (AdminClient admin = new AdminClient(ClientConfigs.create(configOption.readConfig()))) {
      ListSubscriptionsResponse response = admin.listSubscriptions();
      StandardOutput.writeText(
          printsJson ? formatJson(response) : formatTable(response.getSubscriptionsList()));
    }
  }

  @Command(
      name = "create",
      description = {
        "Create a subscription, unless it exists.",
        "It retains every result until it has consumed it, which counts toward the backlog."
      })
  void createSubscription(
      @Mixin ConfigOption configOption,
      @Option(
              names = "--at-end",
              description = "Start after the last event. Default: at the first retained offset.")
          boolean startsAtEnd,
      @Option(
              names = "--stream",
              paramLabel = "STREAM",
              description = "Deliver the results of STREAM. Repeatable. Default: every stream.")
          @Nullable List<String> streams,
      @Option(
              names = "--stream-prefix",
              paramLabel = "TEXT",
              description = "Deliver the results of streams that start with TEXT. Repeatable.")
          @Nullable List<String> prefixes,
      @Option(
              names = "--unlabelled-only",
              description =
                  "Omit the results of labelled events, so that a late label gives no second result.")
          boolean isUnlabelledOnly,
      @Option(
              names = "--max-lag",
              paramLabel = "N",
              defaultValue = "0",
              description =
                  "Expire when more than N offsets behind, instead of filling the backlog. Default: no limit.")
          long maxLag,
      @Option(
              names = "--shards",
              paramLabel = "N",
              description =
                  "Divide the streams among N shards, at most 256, each with its own reader and position.")
          @Nullable Integer shardCount,
      @Parameters(paramLabel = "NAME", description = "The name, of 1 to 256 bytes.") String name)
      throws IOException, InterruptedException {
    CreateSubscriptionRequest.Builder request =
        CreateSubscriptionRequest.newBuilder()
            .setName(name)
            .setStartAtEnd(startsAtEnd)
            .setMaxLag(maxLag);
    if (shardCount != null) {
      request.setShardCount(SubscriptionRequests.validateShardCount(shardCount));
    }
    if (streams != null) {
      request.getFilterBuilder().addAllNames(streams);
    }
    if (prefixes != null) {
      request.getFilterBuilder().addAllPrefixes(prefixes);
    }
    if (isUnlabelledOnly) {
      request.getFilterBuilder().setUnlabelledOnly(true);
    }
    try (AdminClient admin = openAdminClient(configOption)) {
      StandardOutput.writeText(formatTable(List.of(admin.createSubscription(request.build()))));
    }
  }

  @Command(
      name = "divide",
      description = {
        "Give a subscription shards, each at its position.",
        "This stops its readers, and cannot be undone."
      })
  void divideSubscription(
      @Mixin ConfigOption configOption,
      @Option(
              names = "--shards",
              paramLabel = "N",
              required = true,
              description = "The number of shards, at most 256.")
          int shardCount,
      @Parameters(paramLabel = "NAME", description = "The subscription.") String name)
      throws IOException, InterruptedException {
    SubscriptionRequests.validateShardCount(shardCount);
    try (AdminClient admin = new AdminClient(ClientConfigs.create(configOption.readConfig()))) {
      StandardOutput.writeText(formatTable(List.of(admin.divideSubscription(name, shardCount))));
    }
  }

  @Command(
      name = "delete",
      description = "Delete a subscription, and release the results that only it retained.")
  void deleteSubscription(
      @Mixin ConfigOption configOption,
      @Parameters(paramLabel = "NAME", description = "The subscription.") String name)
      throws InterruptedException {
    try (AdminClient admin = openAdminClient(configOption)) {
      admin.deleteSubscription(name);
    }
    spec.commandLine().getErr().println("Deleted subscription '" + name + "'.");
  }

  private static AdminClient openAdminClient(ConfigOption configOption) {
    return new AdminClient(ClientConfigs.createAdmin(configOption.readConfig()));
  }

  private static String formatTable(List<Subscription> subscriptions) {
    int nameWidth =
        subscriptions.stream()
            .mapToInt(
                s ->
                    Math.max(
                        ControlCharacters.escapeText(s.getName()).length(),
                        s.getShardsCount() == 0
                            ? 0
                            : formatShardName(s.getShardsCount() - 1).length()))
            .reduce(4, Math::max);
    String rowFormat = "%-" + nameWidth + "s  %14s  %14s%s\n";
    StringBuilder table = new StringBuilder(rowFormat.formatted("NAME", "POSITION", "LAG", ""));
    for (Subscription subscription : subscriptions) {
      table.append(
          rowFormat.formatted(
              ControlCharacters.escapeText(subscription.getName()),
              subscription.getPosition(),
              subscription.getIsExpired() ? "expired" : Long.toString(subscription.getLag()),
              formatLastCommit(subscription.getPosition(), subscription.getSkippedCount())
                  + ControlCharacters.escapeText(formatOptions(subscription))));
      for (int index = 0; index < subscription.getShardsCount(); index++) {
        Shard shard = subscription.getShards(index);
        table.append(
            rowFormat.formatted(
                formatShardName(index),
                shard.getPosition(),
                subscription.getIsExpired() ? "expired" : Long.toString(shard.getLag()),
                formatLastCommit(shard.getPosition(), shard.getSkippedCount())));
      }
    }
    return table.toString();
  }

  private static String formatLastCommit(long position, long skippedCount) {
    return skippedCount == 0 ? "" : "  last commit: " + (position - skippedCount);
  }

  private static String formatShardName(int index) {
    return "  shard " + index;
  }

  private static String formatOptions(Subscription subscription) {
    return formatEntries("streams", subscription.getFilter().getNamesList())
        + formatEntries("prefixes", subscription.getFilter().getPrefixesList())
        + (subscription.getFilter().getUnlabelledOnly() ? "  unlabelled only" : "")
        + (subscription.getMaxLag() == 0 ? "" : "  max lag: " + subscription.getMaxLag());
  }

  private static String formatEntries(String label, List<String> entries) {
    int printedCount = Math.min(entries.size(), MAX_PRINTED_FILTER_ENTRIES);
    return entries.isEmpty()
        ? ""
        : "  %s: '%s'%s"
            .formatted(
                label,
                String.join("', '", entries.subList(0, printedCount)),
                printedCount < entries.size()
                    ? " and " + (entries.size() - printedCount) + " more"
                    : "");
  }

  private static String formatJson(ListSubscriptionsResponse response) {
    ObjectNode document =
        JsonNodeFactory.instance
            .objectNode()
            .put("retained_offset", response.getRetainedOffset())
            .put("next_offset", response.getNextOffset())
            .put("backlog_bytes", response.getBacklogBytes());
    ArrayNode entries = document.putArray("subscriptions");
    for (Subscription subscription : response.getSubscriptionsList()) {
      ObjectNode entry =
          entries
              .addObject()
              .put("name", subscription.getName())
              .put("position", subscription.getPosition())
              .put("lag", subscription.getLag());
      if (subscription.getSkippedCount() > 0) {
        entry.put("last_commit", subscription.getPosition() - subscription.getSkippedCount());
      }
      if (subscription.hasFilter()) {
        subscription.getFilter().getNamesList().forEach(entry.putArray("streams")::add);
        subscription.getFilter().getPrefixesList().forEach(entry.putArray("stream_prefixes")::add);
        entry.put("unlabelled_only", subscription.getFilter().getUnlabelledOnly());
      }
      for (Shard shard : subscription.getShardsList()) {
        ObjectNode shardEntry =
            entry
                .withArrayProperty("shards")
                .addObject()
                .put("position", shard.getPosition())
                .put("lag", shard.getLag());
        if (shard.getSkippedCount() > 0) {
          shardEntry.put("last_commit", shard.getPosition() - shard.getSkippedCount());
        }
      }
      if (subscription.getMaxLag() > 0) {
        entry
            .put("max_lag", subscription.getMaxLag())
            .put("is_expired", subscription.getIsExpired());
      }
    }
    return ControlCharacters.escapeJson(document.toPrettyString()) + "\n";
  }
}
