package io.ecstream.config;

import java.util.Map;
import org.yaml.snakeyaml.DumperOptions;
import org.yaml.snakeyaml.DumperOptions.ScalarStyle;
import org.yaml.snakeyaml.Yaml;
import org.yaml.snakeyaml.nodes.Node;
import org.yaml.snakeyaml.nodes.Tag;
import org.yaml.snakeyaml.representer.Representer;

/** Formats maps, lists and scalars as YAML, with each innermost collection on one line. */
final class YamlFormatter extends Representer {

  private YamlFormatter(DumperOptions options) {
    super(options);
    representers.put(Double.class, value -> representScalar(Tag.FLOAT, formatDouble(value)));
  }

  static String format(Map<String, Object> document) {
    DumperOptions options = new DumperOptions();
    options.setSplitLines(false);
    options.setIndicatorIndent(2);
    options.setIndentWithIndicator(true);
    options.setDereferenceAliases(true);
    options.setNonPrintableStyle(DumperOptions.NonPrintableStyle.ESCAPE);
    return new Yaml(new YamlFormatter(options), options).dump(document);
  }

  /** SnakeYAML writes U+0085 unescaped in any other style, and reads it as a line break. */
  @Override
  protected Node representScalar(Tag tag, String value, ScalarStyle style) {
    return super.representScalar(
        tag, value, value.contains("\u0085") ? ScalarStyle.DOUBLE_QUOTED : style);
  }

  /** YAML 1.1 parsers take an exponent without a sign for text. */
  private static String formatDouble(Object value) {
    return value.toString().replace("E-", "e-").replace("E", "e+");
  }
}
