package io.ecstream.kafka.export;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.Optional;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.Headers;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.jspecify.annotations.Nullable;

/** The cluster and the subscription whose offsets a {@link PositionRecord} has, as its headers. */
record PositionOwner(String clusterId, String subscription) {
  /** Each exported result has this header too. */
  static final String CLUSTER_HEADER = "ecstream.cluster";

  private static final String SUBSCRIPTION_HEADER = "ecstream.subscription";

  /** Returns null for a record that needs a {@link PositionMigration}. */
  static @Nullable PositionOwner decodeHeaders(Headers headers) {
    String clusterId = findHeader(headers, CLUSTER_HEADER);
    String subscription = findHeader(headers, SUBSCRIPTION_HEADER);
    return clusterId == null || subscription == null
        ? null
        : new PositionOwner(clusterId, subscription);
  }

  static @Nullable String findHeader(Headers headers, String key) {
    Header header = headers.lastHeader(key);
    return header == null || header.value() == null ? null : new String(header.value(), UTF_8);
  }

  static Header createHeader(String key, String value) {
    return new RecordHeader(key, value.getBytes(UTF_8));
  }

  List<Header> encodeHeaders() {
    return List.of(
        createHeader(CLUSTER_HEADER, clusterId), createHeader(SUBSCRIPTION_HEADER, subscription));
  }

  /** Returns whether this cluster scored an exported result, or empty if that names no cluster. */
  Optional<Boolean> isOwnResult(Headers headers) {
    return Optional.ofNullable(findHeader(headers, CLUSTER_HEADER)).map(clusterId::equals);
  }
}
