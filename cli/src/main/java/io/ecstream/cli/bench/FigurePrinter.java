package io.ecstream.cli.bench;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import java.io.PrintWriter;
import java.util.List;

/** Prints the outcome of a run. */
final class FigurePrinter {
  private static final ObjectMapper MAPPER =
      new ObjectMapper().setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE);

  private FigurePrinter() {}

  /** Prints one JSON object on one line. An infinite latency is the string "Infinity". */
  static void printJson(PrintWriter output, Object figures) throws JsonProcessingException {
    output.println(MAPPER.writeValueAsString(figures));
    output.flush();
  }

  /** Prints one line per figure, with the names of nested figures joined by dots. */
  static void printText(PrintWriter output, Object figures) {
    printNode(output, "", MAPPER.valueToTree(figures));
    output.flush();
  }

  /** Throws if there is a violation, so that the command exits with a failure. */
  static void requireNoViolation(List<String> violations, long seed) {
    if (!violations.isEmpty()) {
      throw new IllegalStateException(
          "the run with --seed " + seed + " violated:\n  " + String.join("\n  ", violations));
    }
  }

  private static void printNode(PrintWriter output, String name, JsonNode node) {
    if (node.isObject()) {
      String prefix = name.isEmpty() ? "" : name + ".";
      node.forEachEntry((key, value) -> printNode(output, prefix + key, value));
    } else {
      output.printf("%-48s %s%n", name, node.asText());
    }
  }
}
