package io.ecstream.server.status;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.MultiGauge;
import io.micrometer.core.instrument.Tags;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;

/** A gauge with one series per name. A scrape reads each series in constant time. */
final class NamedGauges {
  private final MultiGauge gauge;
  private final String tagKey;
  private volatile Map<String, Double> valuesByName = Map.of();

  NamedGauges(MeterRegistry registry, String metricName, String tagKey, String description) {
    gauge = MultiGauge.builder(metricName).description(description).register(registry);
    this.tagKey = tagKey;
  }

  /** Adds and removes series, so that each of {@code items} has one. */
  <T> void replaceSeries(List<T> items, Function<T, String> name, ToDoubleFunction<T> value) {
    Set<String> previousNames = valuesByName.keySet();
    valuesByName = items.stream().collect(Collectors.toMap(name, value::applyAsDouble));
    if (!valuesByName.keySet().equals(previousNames)) {
      gauge.register(
          valuesByName.keySet().stream().<MultiGauge.Row<?>>map(this::createRow).toList());
    }
  }

  private MultiGauge.Row<?> createRow(String name) {
    return MultiGauge.Row.of(
        Tags.of(tagKey, name), () -> valuesByName.getOrDefault(name, Double.NaN));
  }
}
