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
  private volatile Map<Tags, Double> valuesByTags = Map.of();

  NamedGauges(MeterRegistry registry, String metricName, String tagKey, String description) {
    gauge = MultiGauge.builder(metricName).description(description).register(registry);
    this.tagKey = tagKey;
  }

  /** Adds and removes series, so that each of {@code items} has one. */
  <T> void replaceSeries(List<T> items, Function<T, String> name, ToDoubleFunction<T> value) {
    replaceSeries(items, name, _ -> Tags.empty(), value);
  }

  /** Like {@link #replaceSeries(List, Function, ToDoubleFunction)}, with further tags. */
  <T> void replaceSeries(
      List<T> items, Function<T, String> name, Function<T, Tags> tags, ToDoubleFunction<T> value) {
    Set<Tags> previousTags = valuesByTags.keySet();
    valuesByTags =
        items.stream()
            .collect(
                Collectors.toMap(
                    item -> tags.apply(item).and(tagKey, name.apply(item)), value::applyAsDouble));
    if (!valuesByTags.keySet().equals(previousTags)) {
      gauge.register(
          valuesByTags.keySet().stream().<MultiGauge.Row<?>>map(this::createRow).toList());
    }
  }

  private MultiGauge.Row<?> createRow(Tags tags) {
    return MultiGauge.Row.of(tags, () -> valuesByTags.getOrDefault(tags, Double.NaN));
  }
}
