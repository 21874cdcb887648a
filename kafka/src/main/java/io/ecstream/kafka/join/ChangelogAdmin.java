package io.ecstream.kafka.join;

import com.google.common.collect.Maps;
import io.ecstream.kafka.KafkaClients;
import io.ecstream.kafka.transaction.MarkerCheckingProducer;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.clients.admin.ForwardingAdmin;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.ListOffsetsResult;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.internals.KafkaFutureImpl;
import org.apache.kafka.common.metrics.KafkaMetric;

/**
 * The client from which Kafka Streams gets the offsets up to which it restores the stores. A former
 * leader that cannot reach Kafka's controller still lists its outdated end offset, but cannot
 * acknowledge a write. So each end offset comes from the acknowledgement of a tombstone.
 */
public final class ChangelogAdmin extends ForwardingAdmin {
  private final KafkaClients kafka;
  private final Set<Producer<byte[], byte[]>> producers;

  public ChangelogAdmin(Map<String, Object> settings, KafkaClients kafka) {
    this(settings, kafka, ConcurrentHashMap.newKeySet());
  }

  /** {@code producers} gets each open producer, so that another thread can abort its writes. */
  ChangelogAdmin(
      Map<String, Object> settings, KafkaClients kafka, Set<Producer<byte[], byte[]>> producers) {
    super(settings);
    this.kafka = kafka;
    this.producers = producers;
  }

  /** Kafka Streams calls this overload only to estimate the lags of an assignment. */
  @Override
  public ListOffsetsResult listOffsets(Map<TopicPartition, OffsetSpec> partitions) {
    return super.listOffsets(partitions, new ListOffsetsOptions());
  }

  /**
   * Kafka Streams calls this before it restores {@code changelogs}, waits for the result, and
   * retries a failure. Each call has its own producer, since an earlier one can have the metadata
   * of a former leader.
   */
  @Override
  public ListOffsetsResult listOffsets(
      Map<TopicPartition, OffsetSpec> changelogs, ListOffsetsOptions options) {
    Producer<byte[], byte[]> producer = kafka.createProducer();
    producers.add(producer);
    try (producer) {
      return new ListOffsetsResult(
          Maps.toMap(changelogs.keySet(), changelog -> requestEndOffset(producer, changelog)));
    } finally {
      producers.remove(producer);
    }
  }

  /** The superclass throws, and Kafka Streams would log an error for each of its metrics. */
  @Override
  public void registerMetricForSubscription(KafkaMetric metric) {}

  @Override
  public void unregisterMetricFromSubscription(KafkaMetric metric) {}

  private static KafkaFuture<ListOffsetsResultInfo> requestEndOffset(
      Producer<byte[], byte[]> producer, TopicPartition changelog) {
    KafkaFutureImpl<ListOffsetsResultInfo> end = new KafkaFutureImpl<>();
    var _ =
        producer.send(
            MarkerCheckingProducer.createTombstone(changelog),
            (metadata, failure) -> {
              if (failure == null && metadata.hasOffset()) {
                end.complete(
                    new ListOffsetsResultInfo(
                        metadata.offset() + 1, metadata.timestamp(), Optional.empty()));
              } else {
                end.completeExceptionally(
                    new KafkaException("no offset was acknowledged in " + changelog, failure));
              }
            });
    return end;
  }
}
