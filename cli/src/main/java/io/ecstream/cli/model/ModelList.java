package io.ecstream.cli.model;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.ecstream.config.EnumNames;
import io.ecstream.protocol.v1.ModelSummary;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.function.UnaryOperator;

/** Formats the kept model versions. */
final class ModelList {
  private static final List<String> KEYS =
      List.of("version", "time", "next_batch", "next_offset", "job_epoch", "frozen", "reason");

  private ModelList() {}

  static String formatJson(List<ModelSummary> models) {
    ObjectNode document = JsonNodeFactory.instance.objectNode();
    document.putArray("models").addAll(models.stream().map(ModelList::createEntry).toList());
    return document.toPrettyString() + "\n";
  }

  static String formatTable(List<ModelSummary> models) {
    StringBuilder table = new StringBuilder(formatRow(key -> key.toUpperCase(Locale.ROOT)));
    for (ModelSummary model : models) {
      ObjectNode entry = createEntry(model);
      table.append(formatRow(key -> entry.get(key).asText("-")));
    }
    return table.toString();
  }

  private static String formatRow(UnaryOperator<String> valuesByKey) {
    return "%12s  %-24s  %12s  %14s  %9s  %-6s  %s\n"
        .formatted(KEYS.stream().map(valuesByKey).toArray());
  }

  private static ObjectNode createEntry(ModelSummary model) {
    long timeMillis = model.getTimeMillis();
    return JsonNodeFactory.instance
        .objectNode()
        .put("version", model.getModelVersion())
        .put("time", timeMillis == 0 ? null : Instant.ofEpochMilli(timeMillis).toString())
        .put("next_batch", model.getNextBatch())
        .put("next_offset", model.getNextOffset())
        .put("job_epoch", model.getJobEpoch())
        .put("frozen", model.getIsFrozen())
        .put("reason", describeReason(model));
  }

  private static String describeReason(ModelSummary model) {
    String change =
        EnumNames.format(model.getChangeKind()).replace("change_kind_", "").replace('_', ' ');
    return switch (model.getReason()) {
      case REASON_BEFORE_CHANGE -> "before " + change;
      case REASON_AFTER_CHANGE -> change + " at batch " + (model.getNextBatch() - 1);
      default -> EnumNames.format(model.getReason()).replace("reason_", "");
    };
  }
}
