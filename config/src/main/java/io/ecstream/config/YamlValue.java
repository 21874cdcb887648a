package io.ecstream.config;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.Reader;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.yaml.snakeyaml.LoaderOptions;
import org.yaml.snakeyaml.composer.Composer;
import org.yaml.snakeyaml.error.Mark;
import org.yaml.snakeyaml.error.MarkedYAMLException;
import org.yaml.snakeyaml.error.YAMLException;
import org.yaml.snakeyaml.nodes.MappingNode;
import org.yaml.snakeyaml.nodes.Node;
import org.yaml.snakeyaml.nodes.NodeTuple;
import org.yaml.snakeyaml.nodes.ScalarNode;
import org.yaml.snakeyaml.nodes.SequenceNode;
import org.yaml.snakeyaml.parser.ParserImpl;
import org.yaml.snakeyaml.reader.StreamReader;
import org.yaml.snakeyaml.reader.UnicodeReader;
import org.yaml.snakeyaml.resolver.Resolver;

/**
 * A value in a YAML file, with typed accessors whose errors name the file, line and key.
 *
 * <p>The accessor decides a scalar's type, so a feature named {@code no} is text and {@code 2e-4}
 * is a number, although YAML 1.1 resolves them differently.
 *
 * @param keyPath the keys from the root, such as {@code features[2].scale}; empty for the root
 */
record YamlValue(Path file, String keyPath, Node node) {
  private static final int MAX_FILE_CODE_POINTS = 64 << 20;

  private interface StreamOpener {
    InputStream openStream() throws IOException;
  }

  static YamlValue read(Path file) {
    return parseStream(file, () -> Files.newInputStream(file));
  }

  /** Errors give {@code name} instead of a file name. */
  static YamlValue parseText(String name, String text) {
    return parseStream(
        Path.of(name), () -> new ByteArrayInputStream(text.getBytes(StandardCharsets.UTF_8)));
  }

  private static YamlValue parseStream(Path file, StreamOpener opener) {
    LoaderOptions options = new LoaderOptions();
    options.setCodePointLimit(MAX_FILE_CODE_POINTS);
    try (Reader reader = new UnicodeReader(opener.openStream())) {
      ParserImpl parser = new ParserImpl(new StreamReader(reader), options);
      Node root = new Composer(parser, new Resolver(), options).getSingleNode();
      if (root == null) {
        throw new ConfigException(file + ": the file is empty");
      }
      return new YamlValue(file, "", root);
    } catch (NoSuchFileException e) {
      throw new ConfigException(file + ": no such file or directory", e);
    } catch (MarkedYAMLException e) {
      throw new ConfigException(
          formatLocation(file, e.getProblemMark()) + "invalid YAML: " + e.getProblem(), e);
    } catch (IOException | YAMLException e) {
      throw new ConfigException(file + ": cannot be read as YAML: " + e.getMessage(), e);
    }
  }

  /** Returns this value as a mapping that may have only {@code allowedKeys}. */
  YamlMapping asMapping(List<String> allowedKeys) {
    if (!(node instanceof MappingNode mapping)) {
      throw createError("expected a mapping with the keys " + String.join(", ", allowedKeys));
    }
    Map<String, YamlValue> entries = new LinkedHashMap<>();
    for (NodeTuple tuple : mapping.getValue()) {
      YamlValue keyValue = new YamlValue(file, keyPath, tuple.getKeyNode());
      String key = keyValue.asText();
      if (!allowedKeys.contains(key)) {
        throw keyValue.createError(
            "unknown key '" + key + "'; expected one of " + String.join(", ", allowedKeys));
      }
      String childPath = keyPath.isEmpty() ? key : keyPath + "." + key;
      if (entries.put(key, new YamlValue(file, childPath, tuple.getValueNode())) != null) {
        throw keyValue.createError("duplicate key '" + key + "'");
      }
    }
    return new YamlMapping(this, entries);
  }

  boolean isMapping() {
    return node instanceof MappingNode;
  }

  List<YamlValue> asList() {
    if (!(node instanceof SequenceNode sequence)) {
      throw createError("expected a list");
    }
    List<YamlValue> elements = new ArrayList<>();
    for (Node element : sequence.getValue()) {
      elements.add(new YamlValue(file, keyPath + "[" + elements.size() + "]", element));
    }
    return elements;
  }

  String asText() {
    if (!(node instanceof ScalarNode scalar) || scalar.getValue().isEmpty()) {
      throw createError("expected a single, non-empty value");
    }
    return scalar.getValue();
  }

  double asFiniteDouble() {
    String text = asText();
    try {
      // BigDecimal accepts only decimal notation; parseDouble keeps the sign of zero.
      if (Double.isFinite(new BigDecimal(text).doubleValue())) {
        return Double.parseDouble(text);
      }
    } catch (NumberFormatException e) {
      throw createError("expected a finite number, found '" + text + "'");
    }
    throw createError(text + " is outside the float64 range");
  }

  int asInt() {
    try {
      return Integer.parseInt(asText());
    } catch (NumberFormatException e) {
      throw createError("expected a 32-bit integer, found '" + asText() + "'");
    }
  }

  long asLong() {
    try {
      return Long.parseLong(asText());
    } catch (NumberFormatException e) {
      throw createError("expected a 64-bit integer, found '" + asText() + "'");
    }
  }

  boolean asBoolean() {
    return switch (asText()) {
      case "true" -> true;
      case "false" -> false;
      default -> throw createError("expected true or false, found '" + asText() + "'");
    };
  }

  <E extends Enum<E>> E asEnum(Class<E> type) {
    return callWithLocation(() -> EnumNames.parse(type, asText()));
  }

  /** Resolves this value against the directory of the file. */
  Path asPath() {
    return callWithLocation(() -> file.toAbsolutePath().resolveSibling(asText()).normalize());
  }

  /** Calls {@code factory}, adding this value's location to an argument error from it. */
  <T> T callWithLocation(Supplier<T> factory) {
    try {
      return factory.get();
    } catch (ConfigException e) {
      throw e;
    } catch (IllegalArgumentException e) {
      throw createError(String.valueOf(e.getMessage()));
    }
  }

  ConfigException createError(String problem) {
    String location = formatLocation(file, node.getStartMark());
    return new ConfigException(location + (keyPath.isEmpty() ? "" : keyPath + ": ") + problem);
  }

  private static String formatLocation(Path file, Mark mark) {
    return file + ", line " + (mark.getLine() + 1) + ": ";
  }
}
