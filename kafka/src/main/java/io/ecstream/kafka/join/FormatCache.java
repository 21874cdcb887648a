package io.ecstream.kafka.join;

import io.ecstream.kafka.format.EventFormat;
import java.util.function.Function;
import java.util.function.Supplier;

/** A value that depends on the format of the latest job. For one thread. */
final class FormatCache<T> {
  private final Supplier<EventFormat> latestFormat;
  private final Function<EventFormat, T> createValue;
  private EventFormat format;
  private T value;

  FormatCache(Supplier<EventFormat> latestFormat, Function<EventFormat, T> createValue) {
    this.latestFormat = latestFormat;
    this.createValue = createValue;
    this.format = latestFormat.get();
    this.value = createValue.apply(format);
  }

  T getValue() {
    EventFormat latest = latestFormat.get();
    if (!latest.equals(format)) {
      format = latest;
      value = createValue.apply(latest);
    }
    return value;
  }
}
