package io.ecstream.config;

import java.util.Map;
import java.util.Optional;

/** The entries of {@code parent}, a mapping in a YAML file. */
record YamlMapping(YamlValue parent, Map<String, YamlValue> entries) {

  YamlValue getRequired(String key) {
    return getOptional(key).orElseThrow(() -> parent.createError("missing key '" + key + "'"));
  }

  Optional<YamlValue> getOptional(String key) {
    return Optional.ofNullable(entries.get(key));
  }

  double getDouble(String key, double defaultValue) {
    return getOptional(key).map(YamlValue::asFiniteDouble).orElse(defaultValue);
  }
}
