package io.ecstream.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ecstream.kafka.format.ResultJson;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.Headers;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.jspecify.annotations.Nullable;

/**
 * The cluster and the subscription whose offsets a {@link PositionRecord} has. They are stored as
 * headers, which earlier releases ignore and do not write.
 *
 * @param unmarkedEndOffset a result without {@link #CLUSTER_HEADER}, which an earlier release
 *     wrote, belongs to another cluster if it has this offset or a higher one
 */
record PositionOwner(String clusterId, String subscription, long unmarkedEndOffset) {
  /** Each exported result has this header too. */
  static final String CLUSTER_HEADER = "ecstream.cluster";

  private static final String SUBSCRIPTION_HEADER = "ecstream.subscription";
  private static final String UNMARKED_END_HEADER = "ecstream.unmarked-end";

  /** Returns null for a record of an earlier release. */
  static @Nullable PositionOwner decodeHeaders(Headers headers) {
    String clusterId = findHeader(headers, CLUSTER_HEADER);
    String subscription = findHeader(headers, SUBSCRIPTION_HEADER);
    String unmarkedEnd = findHeader(headers, UNMARKED_END_HEADER);
    return clusterId == null || subscription == null || unmarkedEnd == null
        ? null
        : new PositionOwner(clusterId, subscription, Long.parseLong(unmarkedEnd));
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
        createHeader(CLUSTER_HEADER, clusterId),
        createHeader(SUBSCRIPTION_HEADER, subscription),
        createHeader(UNMARKED_END_HEADER, Long.toString(unmarkedEndOffset)));
  }

  /** Returns whether the value of {@code record} is a result that this cluster scored. */
  boolean isOwnResult(ConsumerRecord<byte[], byte[]> record) {
    return ResultJson.isResult(record.value())
        && isOwnResult(record.headers(), ResultJson.decodeOffset(record.value()));
  }

  /** Returns whether this cluster scored the exported result at {@code offset}. */
  boolean isOwnResult(Headers headers, long offset) {
    String resultClusterId = findHeader(headers, CLUSTER_HEADER);
    return resultClusterId == null ? offset < unmarkedEndOffset : resultClusterId.equals(clusterId);
  }
}
