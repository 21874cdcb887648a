package io.ecstream.config;

import io.ecstream.protocol.StreamShards;
import io.ecstream.protocol.v1.CreateSubscriptionRequest;
import io.ecstream.protocol.v1.StreamFilter;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** The limits on the options of a subscription, and their form in {@code cluster.yaml}. */
public final class SubscriptionRequests {
  /** For the filters of all subscriptions together. */
  public static final long MAX_FILTER_BYTES = 2 << 20;

  private static final int MAX_ENTRY_COUNT = 4096;
  private static final int MAX_ENTRY_BYTES = 1024;
  private static final int ENTRY_OVERHEAD_BYTES = 32;
  private static final List<String> KEYS =
      List.of("name", "streams", "stream_prefixes", "unlabelled_only", "max_lag", "shards");

  private SubscriptionRequests() {}

  /** Throws IllegalArgumentException unless {@code request} is within the limits of the API. */
  public static void validateRequest(CreateSubscriptionRequest request) {
    Names.validateName("name", request.getName());
    if (request.hasFilter()) {
      validateFilter(request.getFilter());
    }
    if (request.getMaxLag() < 0) {
      throw new IllegalArgumentException(
          "max_lag must be 0 to 2^63 - 1, found " + request.getMaxLag());
    }
    if (request.getShardCount() != 0) {
      validateShardCount(request.getShardCount());
    }
  }

  /** Returns {@code shardCount}, or throws IllegalArgumentException if it is out of range. */
  public static int validateShardCount(long shardCount) {
    if (shardCount < 1 || shardCount > StreamShards.MAX_SHARD_COUNT) {
      throw new IllegalArgumentException(
          "the number of shards must be 1 to %d, found %d"
              .formatted(StreamShards.MAX_SHARD_COUNT, shardCount));
    }
    return (int) shardCount;
  }

  /** Returns the number of names and prefixes. With 0, {@code filter} matches every stream. */
  public static int countEntries(StreamFilter filter) {
    return filter.getNamesCount() + filter.getPrefixesCount();
  }

  /** Returns what {@code filter} counts toward {@link #MAX_FILTER_BYTES}, once per shard. */
  public static long computeCharge(StreamFilter filter) {
    return filter.getSerializedSize() + (long) ENTRY_OVERHEAD_BYTES * countEntries(filter);
  }

  /** Parses a name, or a mapping with a name and options. */
  static CreateSubscriptionRequest parseEntry(YamlValue value) {
    CreateSubscriptionRequest.Builder request = CreateSubscriptionRequest.newBuilder();
    if (!value.isMapping()) {
      return request.setName(value.asText()).build();
    }
    YamlMapping entry = value.asMapping(KEYS);
    request
        .setName(entry.getRequired("name").asText())
        .setMaxLag(entry.getOptional("max_lag").map(YamlValue::asLong).orElse(0L));
    StreamFilter filter =
        StreamFilter.newBuilder()
            .addAllNames(parseTexts(entry, "streams"))
            .addAllPrefixes(parseTexts(entry, "stream_prefixes"))
            .setUnlabelledOnly(
                entry.getOptional("unlabelled_only").map(YamlValue::asBoolean).orElse(false))
            .build();
    if (!filter.equals(StreamFilter.getDefaultInstance())) {
      request.setFilter(filter);
    }
    Optional<Long> shardCount = entry.getOptional("shards").map(YamlValue::asLong);
    return value.callWithLocation(
        () -> {
          shardCount.ifPresent(count -> request.setShardCount(validateShardCount(count)));
          validateRequest(request.build());
          return request.build();
        });
  }

  static boolean hasOptions(CreateSubscriptionRequest request) {
    return request.hasFilter() || request.getMaxLag() != 0 || request.getShardCount() != 0;
  }

  static Map<String, Object> toEntry(CreateSubscriptionRequest request) {
    Map<String, Object> entry = new LinkedHashMap<>();
    entry.put("name", request.getName());
    entry.put("streams", List.copyOf(request.getFilter().getNamesList()));
    entry.put("stream_prefixes", List.copyOf(request.getFilter().getPrefixesList()));
    entry.put("unlabelled_only", request.getFilter().getUnlabelledOnly());
    entry.put("max_lag", request.getMaxLag());
    entry.put("shards", (long) request.getShardCount());
    entry.values().removeAll(List.of(List.of(), false, 0L));
    return entry;
  }

  private static List<String> parseTexts(YamlMapping entry, String key) {
    YamlValue list = entry.getOptional(key).orElse(null);
    if (list != null && list.asList().isEmpty()) {
      throw list.createError("the list is empty; omit it to read every stream");
    }
    return list == null ? List.of() : list.asList().stream().map(YamlValue::asText).toList();
  }

  private static void validateFilter(StreamFilter filter) {
    int entryCount = countEntries(filter);
    if ((entryCount == 0 && !filter.getUnlabelledOnly()) || entryCount > MAX_ENTRY_COUNT) {
      throw new IllegalArgumentException(
          "filter has %d names and prefixes; it must have 1 to %d"
              .formatted(entryCount, MAX_ENTRY_COUNT));
    }
    if (filter.getPrefixesList().contains("")) {
      throw new IllegalArgumentException(
          "filter has an empty prefix; omit the filter to read every stream");
    }
    int maxEntryBytes =
        Stream.concat(filter.getNamesList().stream(), filter.getPrefixesList().stream())
            .mapToInt(entry -> entry.getBytes(StandardCharsets.UTF_8).length)
            .reduce(0, Math::max);
    if (maxEntryBytes > MAX_ENTRY_BYTES) {
      throw new IllegalArgumentException(
          "filter has a name or prefix of %d bytes; the limit is %d"
              .formatted(maxEntryBytes, MAX_ENTRY_BYTES));
    }
  }
}
