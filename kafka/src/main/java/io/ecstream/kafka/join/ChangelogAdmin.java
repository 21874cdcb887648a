package io.ecstream.kafka.join;

import com.google.common.collect.Maps;
import io.ecstream.kafka.KafkaClients;
import io.ecstream.kafka.MarkerCheckingProducer;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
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

/**
 * The client from which Kafka Streams gets the offsets up to which it restores the stores. A former
 * leader that cannot reach Kafka's controller still lists its outdated end offset, but cannot
 * acknowledge a write. So each end offset comes from the acknowledgement of a tombstone.
 */
public final class ChangelogAdmin extends ForwardingAdmin {
  private final Producer<byte[], byte[]> producer;

  public ChangelogAdmin(Map<String, Object> settings, KafkaClients kafka) {
    super(settings);
    this.producer = kafka.createProducer();
  }

  /** Kafka Streams calls this overload only to estimate the lags of an assignment. */
  @Override
  public ListOffsetsResult listOffsets(Map<TopicPartition, OffsetSpec> partitions) {
    return super.listOffsets(partitions, new ListOffsetsOptions());
  }

  /** Kafka Streams calls this before it restores {@code changelogs}, and retries a failure. */
  @Override
  public ListOffsetsResult listOffsets(
      Map<TopicPartition, OffsetSpec> changelogs, ListOffsetsOptions options) {
    return new ListOffsetsResult(Maps.toMap(changelogs.keySet(), this::requestEndOffset));
  }

  @Override
  public void close(Duration timeout) {
    try {
      producer.close(Duration.ZERO);
    } finally {
      super.close(timeout);
    }
  }

  private KafkaFuture<ListOffsetsResultInfo> requestEndOffset(TopicPartition changelog) {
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
